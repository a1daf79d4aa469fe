package dev.tidewater.engine.controller.log;

import dev.tidewater.engine.journal.FencedAppender;
import dev.tidewater.engine.journal.output.DuplicateMonitor;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.LateCopy;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.problem.KafkaProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's hand on the control log. A decision changes the state in memory at once, so that the next can build on it,
 * but nothing that follows from it may leave the process until it is durable.
 */
public final class ControlLogWriter {
    private static final Logger LOG = LoggerFactory.getLogger(ControlLogWriter.class);
    private static final int COLLECTIONS_PER_RESTATEMENT = 12;
    private static final int MAX_WAITING_EFFECTS = 10_000;

    /** The log takes longer than this to lose its leader, get one that lacks its tail, and take a claim. */
    private static final int TIMEOUTS_OF_LONG_SILENCE = 3;

    private final Ports ports;
    private final Settings settings;
    private final Partition log;
    private final ControlState state;
    private final long generation;
    private final FencedAppender<ControlRecord> appender;
    private Consumer<ControlEvent> beforeEach = event -> {};
    private List<ControlEvent> unsent = new ArrayList<>();
    private List<Runnable> afterUnsent = new ArrayList<>();
    private List<Runnable> afterInFlight = new ArrayList<>();
    private boolean eventsInFlight;
    private long nextNumber = 1;
    private long restatedNanos;
    private long latencyNanos;

    /** Where the log is to start: at this leader's latest restatement, or at 0 until it has made one. */
    private long restatedOffset;

    private boolean mustRestate;
    private boolean alone;
    private List<Partition> unreached = List.of();

    public ControlLogWriter(
            Ports ports, Settings settings, Partition log, ControlState state, long generation, Runnable onFenced) {
        this.ports = ports;
        this.settings = settings;
        this.log = log;
        this.state = state;
        this.generation = generation;
        this.appender = new FencedAppender<>(
                ports, log, ControlRecord.FORMAT, generation + 1, record -> showsClaim(record, generation), onFenced);
        // The record in flight has taken a number already.
        appender.findLastAfter(
                settings.failureTimeout().multipliedBy(TIMEOUTS_OF_LONG_SILENCE),
                record -> record instanceof ControlRecord.Batch batch
                        && batch.generation() == generation
                        && batch.number() == nextNumber - 2);
        appender.allowParts(
                generation,
                state::requiredLevel,
                piece -> new ControlRecord.Part(generation, appender.address(), piece));
        this.restatedNanos = ports.loop().nanos();
        showSignOfLife();
        ports.loop().schedule(keepAliveInterval(), this::watchStart);
    }

    /** The claim itself may lie where the log has lost a record of this leader's, and have been trimmed. */
    private static boolean showsClaim(ControlRecord record, long generation) {
        return record instanceof ControlRecord.Claim
                || (record instanceof ControlRecord.Batch batch && batch.generation() > generation)
                || (record instanceof ControlRecord.Part part && part.writer() > generation);
    }

    /** The listener sees each event just before it is applied. */
    public void beforeEach(Consumer<ControlEvent> listener) {
        beforeEach = listener;
    }

    /** Sets what the standbys are told with each record from now on. */
    public void noteWhetherAlone(boolean hearsNoWorker) {
        alone = hearsNoWorker;
    }

    /** They are also told what failovers wait for that this leader cannot reach. */
    public void noteUnreached(List<Partition> partitions) {
        unreached = partitions;
    }

    /** The events of one turn of the loop go in one record, so they count together or not at all. */
    public void decide(ControlEvent event) {
        beforeEach.accept(event);
        state.apply(event);
        if (event instanceof ControlEvent.Planned planned) {
            planned.moves().forEach(this::requireOneOwner);
        }
        if (unsent.isEmpty()) {
            ports.loop().schedule(0, this::flush);
        }
        unsent.add(event);
    }

    /** A faulty plan must end this leader before it reaches the log, where every later one would believe it. */
    private void requireOneOwner(ControlEvent.Move move) {
        if (state.currentIn(move.range()).count() != 1) {
            throw new IllegalStateException("a plan leaves " + move.range() + " to " + state.ownersOf(move.range()));
        }
    }

    /** Runs an effect once all that has been decided so far is durable. */
    public void whenDurable(Runnable effect) {
        if (!unsent.isEmpty()) {
            afterUnsent.add(effect);
        } else if (eventsInFlight) {
            afterInFlight.add(effect);
        } else {
            effect.run();
        }
    }

    /** Runs an effect once a record appended from now on counts, which shows that nobody else had taken over by now. */
    public void whenConfirmed(Runnable effect) {
        afterUnsent.add(effect);
        ports.loop().schedule(0, this::flush);
    }

    /** Whether so many effects wait for the log that whatever will be asked for again should add no more. */
    public boolean isBacklogged() {
        return afterUnsent.size() + (appender.isBusy() ? afterInFlight.size() : 0) >= MAX_WAITING_EFFECTS;
    }

    public Optional<Problem> problem() {
        return appendProblem().or(() -> throttling().or(this::slowness));
    }

    /** Whether the record in flight, or the last one, has taken longer than a client waits for an answer. */
    public boolean isSlow() {
        return latency().compareTo(settings.failureTimeout()) > 0;
    }

    private Optional<Problem> appendProblem() {
        return appender.problem()
                .map(why -> appender.isLogLost()
                        ? KafkaProblem.CONTROL_LOG_LOST.of(
                                log,
                                why.text()
                                        + ". If the control log is gone, the job cannot fail over, move or be saved. "
                                        + Standby.WAY_OUT)
                        : why);
    }

    private Duration latency() {
        return Duration.ofNanos(Math.max(latencyNanos, appender.stalledNanos()));
    }

    private Optional<Problem> slowness() {
        return isSlow()
                ? Optional.of(KafkaProblem.KAFKA_SLOW.of(
                        log,
                        "has waited %d ms for Kafka to acknowledge a write to %s, so the job is slow and its status is late; look for a slow or distant broker"
                                .formatted(latency().toMillis(), log)))
                : Optional.empty();
    }

    /** The problem, if it keeps a decision from being durable. */
    public Optional<String> obstacle() {
        return unsent.isEmpty() && !eventsInFlight
                ? Optional.empty()
                : appender.problem().map(Problem::text);
    }

    /** What to tell somebody who cannot wait any longer for a decision to be durable. */
    public String delay() {
        return appendProblem()
                .or(this::throttling)
                .map(Problem::text)
                .orElse("is waiting for Kafka, which is slow to acknowledge writes to " + log);
    }

    private Optional<Problem> throttling() {
        return ports.log()
                .throttling()
                .map(why -> KafkaProblem.KAFKA_THROTTLED.of("controller", "is throttled by Kafka: " + why));
    }

    private void showSignOfLife() {
        if (afterUnsent.isEmpty()) {
            whenConfirmed(() -> {});
        }
        ports.loop().schedule(keepAliveInterval(), this::showSignOfLife);
    }

    private Duration keepAliveInterval() {
        return settings.failureTimeout().dividedBy(4);
    }

    /**
     * If somebody else trims the log, the state is only in this leader's memory until it is restated. A new leader cannot tell
     * its predecessor's trimming from a stranger's, so it restates once.
     */
    private void watchStart() {
        ports.log().estimateExtent(log, result -> {
            if (result instanceof Result.Ok<Log.Extent>(Log.Extent extent) && extent.start() > restatedOffset) {
                // It may be a successor that has trimmed it.
                whenConfirmed(() -> onTrimmedTo(extent.start()));
            }
            ports.loop().schedule(keepAliveInterval(), this::watchStart);
        });
    }

    private void onTrimmedTo(long start) {
        if (start > restatedOffset) {
            if (restatedOffset > 0 || generation == 0) {
                LOG.warn(
                        "Something else has trimmed the control log {}, so the job's state is written there again. It must have no retention limit",
                        log.topic());
            }
            mustRestate = true;
            whenConfirmed(() -> {});
        }
    }

    private void flush() {
        if (appender.isBusy() || (unsent.isEmpty() && afterUnsent.isEmpty())) {
            return;
        }
        long now = ports.loop().nanos();
        boolean restates = unsent.isEmpty()
                && (mustRestate
                        || now - restatedNanos
                                > COLLECTIONS_PER_RESTATEMENT
                                        * settings.collectionInterval().toNanos());
        if (restates) {
            restatedNanos = now;
            mustRestate = false;
            unsent.add(state.restate());
            state.apply(unsent.getFirst());
        }
        List<LateCopy> leftOut = restates ? state.repeats().beyondRestatement() : List.of();
        ControlRecord.Batch batch = new ControlRecord.Batch(
                generation,
                nextNumber++,
                unsent,
                appender.address(),
                alone,
                unreached,
                Optional.of(ports.network().address()).filter(_ -> restates));
        eventsInFlight = !unsent.isEmpty();
        afterInFlight = afterUnsent;
        unsent = new ArrayList<>();
        afterUnsent = new ArrayList<>();
        appender.append(ControlRecord.FORMAT.encodeAt(state.requiredLevel(), batch), offset -> {
            latencyNanos = ports.loop().nanos() - now;
            eventsInFlight = false;
            restatedOffset = restates ? offset : restatedOffset;
            List.copyOf(afterInFlight).forEach(Runnable::run);
            if (restates) {
                trimAfterLogging(leftOut, offset);
            }
            flush();
        });
    }

    /** Until these have been logged again, only the records before the restatement have them. */
    private void trimAfterLogging(List<LateCopy> leftOut, long offset) {
        if (leftOut.isEmpty()) {
            ports.log().trim(log, offset, result -> ports.witness().saw(CoverageMark.CONTROL_LOG_TRIMMED));
            return;
        }
        int count = Math.min(leftOut.size(), DuplicateMonitor.MAX_PER_RECORD);
        decide(new ControlEvent.CopiesAwaited(leftOut.subList(0, count).stream()
                .filter(state.repeats()::isAwaited)
                .toList()));
        whenDurable(() -> trimAfterLogging(leftOut.subList(count, leftOut.size()), offset));
    }
}
