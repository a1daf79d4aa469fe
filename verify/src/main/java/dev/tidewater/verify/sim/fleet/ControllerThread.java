package dev.tidewater.verify.sim.fleet;

import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Network;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.verify.sim.ports.SimLoop;
import dev.tidewater.verify.sim.world.Timeline;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The engine's thread of one controller process, with a meter on it. It takes turns as the real event loop does: all the mail that
 * waits, and then a millisecond of the timers that were due. If it is charged, each step takes as much simulated time as it took processor time.
 */
final class ControllerThread {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final long TIMER_TURN_NANOS = Timeline.MILLIS;

    /** While so much waits in the mailbox, the real transport leaves further messages in their sockets. */
    private static final long INBOX_BYTES = 8 << 20;

    private record Mail(Runnable step, int messageBytes) {}

    private final SimLoop loop;
    private final boolean charged;
    private final LongConsumer onStep;
    private final Queue<Mail> sockets = new ArrayDeque<>();
    private final Queue<Mail> mailbox = new ArrayDeque<>();
    private final Queue<Runnable> dueTimers = new ArrayDeque<>();

    /** What the step in hand has sent. The simulator's own handling of it is no work of the controller's. */
    private final List<Runnable> unsent = new ArrayList<>();

    private long mailboxBytes;
    private int mailLeftInTurn;
    private int timersLeftInTurn;
    private long timerNanosInTurn;
    private boolean busy;

    /** @param onStep is told the processor time of each step */
    ControllerThread(SimLoop loop, boolean charged, LongConsumer onStep) {
        this.loop = loop;
        this.charged = charged;
        this.onStep = onStep;
    }

    /** Ports whose timers, answers and messages all pass through this thread. */
    Ports around(Ports ports) {
        Loop timers = Spy.on(Loop.class, ports.loop(), (call, arguments) -> {
            if (call.equals("schedule") && arguments[1] instanceof Runnable timer) {
                arguments[1] = (Runnable) () -> {
                    dueTimers.add(timer);
                    wake();
                };
            }
        });
        return new Ports(
                timers,
                Spy.on(Log.class, ports.log(), this::answerByMail),
                new Transport(ports.network()),
                Spy.on(Tasks.class, ports.tasks(), this::answerByMail),
                ports.disk(),
                ports.store(),
                ports.random(),
                ports.witness());
    }

    @SuppressWarnings("unchecked") // It is given the very answer that the port had for it.
    private void answerByMail(String call, Object[] arguments) {
        if (arguments[arguments.length - 1] instanceof Consumer<?> then) {
            arguments[arguments.length - 1] =
                    (Consumer<Object>) answer -> post(() -> ((Consumer<Object>) then).accept(answer));
        }
    }

    private void post(Runnable step) {
        mailbox.add(new Mail(step, 0));
        wake();
    }

    private void wake() {
        if (!busy) {
            work();
        }
    }

    private void work() {
        busy = true;
        for (readSockets(); !mailbox.isEmpty() || !dueTimers.isEmpty(); readSockets()) {
            long nanos = takeStep();
            if (charged) {
                loop.runAfter(nanos, () -> {
                    send();
                    work();
                });
                return;
            }
            send();
        }
        busy = false;
    }

    private void readSockets() {
        while (!sockets.isEmpty() && mailboxBytes < INBOX_BYTES) {
            mailboxBytes += sockets.element().messageBytes();
            mailbox.add(sockets.remove());
        }
    }

    private long takeStep() {
        if (mailLeftInTurn == 0 && (timersLeftInTurn == 0 || (charged && timerNanosInTurn >= TIMER_TURN_NANOS))) {
            mailLeftInTurn = mailbox.size();
            timersLeftInTurn = dueTimers.size();
            timerNanosInTurn = 0;
        }
        if (mailLeftInTurn > 0) {
            mailLeftInTurn--;
            mailboxBytes -= mailbox.element().messageBytes();
            return time(mailbox.remove().step());
        }
        timersLeftInTurn--;
        long nanos = time(dueTimers.remove());
        timerNanosInTurn += nanos;
        return nanos;
    }

    private long time(Runnable step) {
        long startNanos = THREADS.getCurrentThreadCpuTime();
        step.run();
        long nanos = THREADS.getCurrentThreadCpuTime() - startNanos;
        onStep.accept(nanos);
        return nanos;
    }

    private void send() {
        unsent.forEach(Runnable::run);
        unsent.clear();
    }

    private final class Transport implements Network {
        private final Network network;

        Transport(Network network) {
            this.network = network;
        }

        @Override
        public Address address() {
            return network.address();
        }

        @Override
        public void listen(Listener listener) {
            network.listen(new Listener() {
                @Override
                public void onMessage(byte[] message) {
                    sockets.add(new Mail(() -> listener.onMessage(message), message.length));
                    wake();
                }

                @Override
                public void onDisconnect(Address peer) {
                    post(() -> listener.onDisconnect(peer));
                }
            });
        }

        @Override
        public void connect(Address peer) {
            network.connect(peer);
        }

        @Override
        public void knock(Address peer, Duration timeout, Consumer<Knock> then) {
            network.knock(peer, timeout, answer -> post(() -> then.accept(answer)));
        }

        @Override
        public void send(Address peer, Lane lane, byte[] message) {
            if (busy) {
                unsent.add(() -> network.send(peer, lane, message));
            } else {
                network.send(peer, lane, message);
            }
        }
    }
}
