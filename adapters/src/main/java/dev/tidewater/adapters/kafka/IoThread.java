package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** The thread that talks to Kafka, and the two crossings between it and the engine's loop. */
final class IoThread implements AutoCloseable {
    private final Executor loop;
    private final Timers timers;
    private final Connections connections;
    private final Runnable dispatch;
    private final Thread thread = Thread.ofPlatform().name("kafka-io").daemon().unstarted(this::run);
    private final Queue<Runnable> inbox = new ConcurrentLinkedQueue<>();
    private final List<Runnable> staged = new ArrayList<>();
    private final List<Runnable> answers = new ArrayList<>();
    private volatile boolean closed;

    /** @param dispatch turns the calls that have gathered into requests; it runs before every sleep */
    IoThread(Executor loop, Timers timers, Connections connections, Runnable dispatch) {
        this.loop = loop;
        this.timers = timers;
        this.connections = connections;
        this.dispatch = dispatch;
    }

    void start() {
        thread.start();
    }

    void submit(Runnable call) {
        if (!closed) {
            inbox.add(call);
            connections.wakeUp();
        }
    }

    /** Submits a call when the loop's present step is over, so that the step's calls can share a request. */
    void submitAfterStep(Runnable call) {
        boolean first;
        synchronized (staged) {
            first = staged.isEmpty();
            staged.add(call);
        }
        if (first) {
            loop.execute(this::submitStaged);
        }
    }

    /** Wraps a caller's callback so that, called on this thread, it runs on the loop. */
    <T> Consumer<Result<T>> onLoop(Consumer<Result<T>> then) {
        return result -> answers.add(() -> then.accept(result));
    }

    @Override
    public void close() {
        if (closed) {
            return;
        }
        closed = true;
        connections.wakeUp();
        try {
            thread.join(Connections.TIMEOUT_MILLIS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void submitStaged() {
        synchronized (staged) {
            submit(drain(staged));
        }
    }

    private void run() {
        try (connections) {
            while (!closed) {
                for (Runnable call = inbox.poll(); call != null; call = inbox.poll()) {
                    call.run();
                }
                timers.runDue();
                dispatch.run();
                connections.advance();
                if (!answers.isEmpty()) {
                    loop.execute(drain(answers));
                }
                connections.poll();
            }
        } catch (RuntimeException | Error failure) {
            // Calls would go unanswered from here on, so the node must not outlive this thread.
            if (!closed) {
                loop.execute(() -> {
                    throw new IllegalStateException("The thread that talks to Kafka failed", failure);
                });
            }
        }
    }

    private static Runnable drain(List<Runnable> actions) {
        List<Runnable> taken = List.copyOf(actions);
        actions.clear();
        return () -> taken.forEach(Runnable::run);
    }
}
