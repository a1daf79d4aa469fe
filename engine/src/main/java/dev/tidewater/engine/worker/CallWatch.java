package dev.tidewater.engine.worker;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.protocol.Admission;
import dev.tidewater.engine.protocol.HungCall;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.RpcEndpoint;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.worker.call.JobFrames;
import dev.tidewater.engine.worker.call.RunningCall;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Speaks for a worker whose engine thread does not come back. It is stepped by another thread, once in each heartbeat interval.
 *
 * <pre>
 * the engine has sent a heartbeat since the last look   nothing to do
 * it has not                                            says Busy, so that the worker is not fenced
 * nor has it left its call, for call-timeout            says TimedOut, until the controller has logged that and evicts it
 * </pre>
 */
public final class CallWatch {
    private static final Logger LOG = LoggerFactory.getLogger(CallWatch.class);

    /** What another thread can see of a term. While the engine makes any progress, no two looks give the same for long. */
    record Glimpse(
            Admission admission, long heartbeats, Optional<RunningCall.Place> call, Optional<Epoch> newestEpoch) {}

    private final Settings settings;
    private final RpcEndpoint exchange;
    private final List<Address> controllers;
    private final String build;
    private final Supplier<Optional<Glimpse>> term;
    private final Supplier<List<StackTraceElement>> stack;
    private final Runnable exit;

    /** For how long, pauses aside, the looks have been the same. */
    private final AtomicLong stillNanos = new AtomicLong();

    private Optional<Glimpse> last = Optional.empty();
    private long lastNanos;
    private Message.@Nullable TimedOut report;

    CallWatch(
            Settings settings,
            RpcEndpoint exchange,
            List<Address> controllers,
            String build,
            Supplier<Optional<Glimpse>> term,
            Supplier<List<StackTraceElement>> stack,
            Runnable exit) {
        this.settings = settings;
        this.exchange = exchange;
        this.controllers = controllers;
        this.build = build;
        this.term = term;
        this.stack = stack;
        this.exit = exit;
    }

    /** @param nowNanos by a clock that leaves out as many of the process's pauses as it can */
    public void look(long nowNanos) {
        Optional<Glimpse> before = last;
        long gapNanos = nowNanos - lastNanos;
        last = term.get();
        lastNanos = nowNanos;
        if (last.isEmpty() || !last.equals(before)) {
            onProgress();
        } else if (gapNanos <= 2 * settings.heartbeatInterval().toNanos()) {
            // A look that comes later shows that this thread was paused, and so the engine's may have been too.
            stillNanos.addAndGet(gapNanos);
        }
        if (last.isPresent()
                && before.isPresent()
                && last.get().heartbeats() == before.get().heartbeats()) {
            Message.Notice notice = noticeFor(last.get());
            controllers.forEach(controller -> exchange.send(controller, notice));
        }
    }

    /** Whether the engine has been seen to move within call-timeout and this much more. May be called on any thread. */
    public boolean hasMovedLately(Duration grace) {
        return term.get().isPresent()
                && stillNanos.get() < settings.callTimeout().plus(grace).toNanos();
    }

    private void onProgress() {
        stillNanos.set(0);
        if (report != null) {
            report = null;
            exchange.eavesdrop(null);
            LOG.warn("The engine's thread has come back after all, but this worker may have been fenced");
        }
    }

    private Message.Notice noticeFor(Glimpse glimpse) {
        if (stillNanos.get() < settings.callTimeout().toNanos()) {
            return new Message.Busy(
                    glimpse.admission().term(), glimpse.admission().nonce());
        }
        if (report == null) {
            report = giveUp(glimpse);
        }
        return report;
    }

    private Message.TimedOut giveUp(Glimpse glimpse) {
        List<StackTraceElement> frames = stack.get();
        Throwable where = new Throwable("it is here");
        where.setStackTrace(frames.toArray(StackTraceElement[]::new));
        LOG.error(
                "The engine's thread has not come back{} within call-timeout. This worker exits once the controller knows",
                glimpse.call()
                        .map(call -> " from the job's code on " + call.site())
                        .orElse(""),
                where);
        Admission admission = glimpse.admission();
        exchange.eavesdrop(message -> {
            if (message instanceof Message.Evicted(long nonce) && nonce == admission.nonce()) {
                exit.run();
            }
        });
        long timeoutMillis = settings.callTimeout().toMillis();
        return new Message.TimedOut(
                admission.term(),
                admission.nonce(),
                exchange.address(),
                glimpse.call()
                        .map(call -> new HungCall(
                                call.site(),
                                build,
                                call.inTimestamp(),
                                timeoutMillis,
                                JobFrames.of(frames),
                                false,
                                false,
                                0,
                                false,
                                admission.nonce(),
                                false)),
                glimpse.newestEpoch(),
                exchange.job());
    }
}
