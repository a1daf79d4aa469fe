package dev.tidewater.engine.port;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Ports that fall silent when the thing using them ends. A fenced term or controller is dropped whole, so none of its
 * parts has to ask whether it is still alive.
 */
public final class Lifetime {
    private final Ports outer;
    private final Ports ports;
    private volatile boolean ended;

    public Lifetime(Ports outer) {
        this.outer = outer;
        this.ports = new Ports(
                new ScopedLoop(),
                new ScopedLog(),
                outer.network(),
                new ScopedTasks(),
                new ScopedDisk(),
                outer.store(),
                outer.random(),
                outer.witness());
    }

    public Ports ports() {
        return ports;
    }

    public void end() {
        ended = true;
    }

    private <T> Consumer<T> whileAlive(Consumer<T> action) {
        return value -> {
            if (!ended) {
                action.accept(value);
            }
        };
    }

    private final class ScopedLoop implements Loop {
        @Override
        public long nanos() {
            return outer.loop().nanos();
        }

        @Override
        public long jobNanos() {
            return outer.loop().jobNanos();
        }

        @Override
        public long idleNanos() {
            return outer.loop().idleNanos();
        }

        @Override
        public long cpuNanos() {
            return outer.loop().cpuNanos();
        }

        @Override
        public long phaseNanos(long periodNanos) {
            return outer.loop().phaseNanos(periodNanos);
        }

        @Override
        public long outsideCpuNanos() {
            return outer.loop().outsideCpuNanos();
        }

        @Override
        public ProcessorTime processorTime() {
            return outer.loop().processorTime();
        }

        @Override
        public Coroutine coroutine(Runnable code) {
            return outer.loop().coroutine(code);
        }

        @Override
        public long wallMillis() {
            return outer.loop().wallMillis();
        }

        @Override
        public void schedule(long delayNanos, Runnable action) {
            outer.loop().schedule(delayNanos, () -> {
                if (!ended) {
                    action.run();
                }
            });
        }
    }

    private final class ScopedTasks implements Tasks {
        @Override
        public void callService(Callable<?> request, Duration timeout, Consumer<ServiceReply> then) {
            outer.tasks().callService(request, timeout, whileAlive(then));
        }

        @Override
        public void callService(Callable<?> request, Duration timeout, Consumer<ServiceReply> then, Runnable onEnded) {
            outer.tasks().callService(request, timeout, whileAlive(then), () -> {
                if (!ended) {
                    onEnded.run();
                }
            });
        }

        @Override
        public void runSideBySide(List<Runnable> reads) throws IOException {
            outer.tasks().runSideBySide(reads);
        }

        @Override
        public void pause(long nanos) throws IOException {
            outer.tasks().pause(nanos);
        }

        @Override
        public <T> void submit(Kind kind, Task<T> task, Consumer<Result<T>> then) {
            outer.tasks().submit(kind, task, whileAlive(then));
        }
    }

    /** Tasks run on after the end, and a file that one of them created then would be nobody's to delete. */
    private final class ScopedDisk implements Disk {
        @Override
        public byte[] read(String name, long position, int length) throws IOException {
            return outer.disk().read(name, position, length);
        }

        @Override
        public void willRead(String name, long position, int length) {
            outer.disk().willRead(name, position, length);
        }

        @Override
        public byte @Nullable [] readIfCached(String name, long position, int length) {
            return outer.disk().readIfCached(name, position, length);
        }

        @Override
        public void write(String name, long position, byte[] bytes, int length) throws IOException {
            if (ended) {
                throw new IOException(name + " belongs to a term that has ended");
            }
            outer.disk().write(name, position, bytes, length);
        }

        @Override
        public void onCopied(String name, long end) throws IOException {
            outer.disk().onCopied(name, end);
        }

        @Override
        public void delete(String name) throws IOException {
            outer.disk().delete(name);
        }

        @Override
        public Optional<Usage> usage() throws IOException {
            return outer.disk().usage();
        }

        @Override
        public List<String> list() throws IOException {
            return outer.disk().list();
        }
    }

    private final class ScopedLog extends ForwardingLog {
        ScopedLog() {
            super(outer.log());
        }

        @Override
        <T> Consumer<T> passing(Consumer<T> then) {
            return whileAlive(then);
        }
    }
}
