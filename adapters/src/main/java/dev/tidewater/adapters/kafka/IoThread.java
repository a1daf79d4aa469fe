package dev.tidewater.adapters.kafka;

import dev.tidewater.adapters.runtime.EventLoop;
import java.util.function.LongSupplier;
import java.util.Optional;
import dev.tidewater.engine.port.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * The thread that talks to Kafka, and the two crossings between it and the engine's loop. During an {@link IoLoan} the loop stands in
 * for it, and is then what this package calls the I/O thread.
 */
final class IoThread implements AutoCloseable {
    /** Compressing more would take longer than one of the engine's steps. */
    private static final int MOST_LENT_WRITE_BYTES = 256 << 10;

    private final Executor loop;
    private final Timers timers;
    private final Connections connections;
    private final Runnable dispatch;
    private final LongSupplier unsentBytes;
    private final Optional<IoLoan> loan;
    private final Thread thread = Thread.ofPlatform().name("kafka-io").daemon().unstarted(this::run);
    private final Queue<Runnable> inbox = new ConcurrentLinkedQueue<>();
    private final List<Runnable> staged = new ArrayList<>();
    private final List<Runnable> answers = new ArrayList<>();
    private volatile boolean closed;

    /** @param dispatch turns the calls that have gathered into requests; it runs before every sleep */
    IoThread(Executor loop, Timers timers, Connections connections, LongSupplier unsentBytes, Runnable dispatch) {
        this.loop = loop;
        this.timers = timers;
        this.connections = connections;
        this.dispatch = dispatch;
        this.unsentBytes = unsentBytes;
        this.loan = loop instanceof EventLoop engine && !connections.logsIn() && !Boolean.getBoolean("noloan")
                ? Optional.of(new IoLoan(engine, thread, new LentWork()))
                : Optional.empty();
    }

    void start() {
        thread.start();
    }

    void submit(Runnable call) {
        if (!closed) {
            inbox.add(call);
            if (loan.isEmpty() || !loan.get().isWithCaller()) {
                connections.wakeUp();
            }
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
        loan.ifPresent(IoLoan::end);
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
                runCalls();
                dispatch.run();
                connections.advance(true);
                postAnswers();
                connections.poll(Long.MAX_VALUE);
                postAnswers();
                loan.ifPresent(IoLoan::lendIfCalm);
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

    private void runCalls() {
        for (Runnable call = inbox.poll(); call != null; call = inbox.poll()) {
            call.run();
        }
        timers.runDue();
    }

    private void postAnswers() {
        if (!answers.isEmpty()) {
            loop.execute(drain(answers));
        }
    }

    private final class LentWork implements IoLoan.Work {
        @Override
        public boolean sendIfQuick() {
            runCalls();
            if (unsentBytes.getAsLong() > MOST_LENT_WRITE_BYTES) {
                return false;
            }
            dispatch.run();
            connections.advance(false);
            postAnswers();
            return !connections.needsDial();
        }

        @Override
        public boolean hasCalls() {
            return !inbox.isEmpty();
        }

        @Override
        public void receive(long mostMillis) {
            connections.poll(mostMillis);
            postAnswers();
        }

        @Override
        public void wakeUp() {
            connections.wakeUp();
        }
    }

    private static Runnable drain(List<Runnable> actions) {
        List<Runnable> taken = List.copyOf(actions);
        actions.clear();
        return () -> taken.forEach(Runnable::run);
    }
}
