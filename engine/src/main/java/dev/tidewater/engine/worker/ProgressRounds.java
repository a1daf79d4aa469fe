package dev.tidewater.engine.worker;

import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.time.ProgressClock;
import dev.tidewater.engine.time.SourceTime;
import dev.tidewater.engine.worker.input.FollowerWatch;
import dev.tidewater.engine.worker.join.ConfirmedEnds;
import dev.tidewater.engine.worker.join.Joins;
import dev.tidewater.engine.worker.task.RangeTask;
import dev.tidewater.engine.worker.task.TaskContext;
import dev.tidewater.engine.worker.ticks.ClockFollower;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Decides when a term's ranges confirm the ends of their partitions for the joins. A round ends in marks to every partition of
 * the topics on the way. So unless some worker wants those, rounds are rare, and most of them send none.
 * The same rounds move the input clocks for which a later stage's timers wait.
 * Lookups in broadcast tables need only the rare ones, which show whether an event was read promptly.
 *
 * <p>That worker tells the leader, which tells the others. The wish lasts longer each time that it is renewed, so a lone record
 * costs two rounds, and a busy job a few messages a second. It is only a hint: a term that does not hear from a leader makes every round.
 */
final class ProgressRounds {
    private static final int MIN_ROUNDS_PER_WISH = 2;
    private static final long MAX_WISH_NANOS = Duration.ofSeconds(1).toNanos();

    /** A round frees only the records that were read longer before it than the nodes' clocks may differ. */
    private static final long CLOCK_STEP_NANOS =
            Duration.ofMillis(ProgressClock.TOLERANCE_MILLIS + 1).toNanos();

    /** Often enough for a lone record to count as read promptly. */
    private static final long IDLE_ROUND_NANOS =
            Duration.ofMillis(SourceTime.PROMPT_MILLIS * 2 / 3).toNanos();

    private static final int TIMEOUTS_PER_IDLE_MARKS = 2;

    private final TaskContext context;
    private final Joins joins;
    private final Loop loop;
    private final Collection<RangeTask> ranges;
    private final ControllerLink link;
    private final JobIdleness idleness;
    private final ClockFollower follower;
    private final BooleanSupplier isGrowthUnwatched = this::isGrowthUnwatched;
    private final Map<String, FollowerWatch> replication = new HashMap<>();
    private long nextFollowNanos = Long.MIN_VALUE;
    private long wishNanos;
    private long announcedNanos;
    private long wantedUntilNanos;
    private boolean isRoundOwed;
    private long lastRoundNanos;
    private long lastWantedNanos;
    private long nextRoundNanos = Long.MAX_VALUE;

    ProgressRounds(
            TaskContext context,
            Collection<RangeTask> ranges,
            ControllerLink link,
            JobIdleness idleness,
            ClockFollower follower) {
        this.follower = follower;
        this.idleness = idleness;
        this.context = context;
        this.joins = context.stages().joins();
        this.loop = context.termContext().ports().loop();
        this.ranges = ranges;
        this.link = link;
        this.lastRoundNanos = loop.nanos();
        this.lastWantedNanos = lastRoundNanos;
        this.wantedUntilNanos = lastRoundNanos;
    }

    /** Is called once the ranges have had their turns. */
    void step() {
        if (!joins.areAligned()
                && !joins.timesLookups()
                && !context.inputClocks().areSent()) {
            return;
        }
        long now = loop.nanos();
        long pauseNanos = context.committer().roundNanos();
        if (joins.takeWish()) {
            announce(now, pauseNanos);
            // Rounds then fall into step with this term's reads.
            pauseNanos /= 2;
        } else if (isIdle(now)) {
            pauseNanos = IDLE_ROUND_NANOS;
        }
        isRoundOwed = !isIdle(now);
        followTicksIfUntold(now);
        context.stages()
                .order()
                .standIn()
                .tickWhile(isGrowthUnwatched, context.inputs().layout());
        scheduleRound(Math.max(now + CLOCK_STEP_NANOS, lastRoundNanos + pauseNanos), now);
    }

    void onWanted(Message.ProgressWanted wish) {
        joins.clock().observe(wish.clockMillis());
        if (wish.forMillis() > 0) {
            wantedUntilNanos = Math.max(
                    wantedUntilNanos,
                    loop.nanos() + Duration.ofMillis(wish.forMillis()).toNanos());
            isRoundOwed = true;
            step();
        }
    }

    /** The leader tells the time only while some worker wants progress. */
    private void followTicksIfUntold(long now) {
        boolean isTold = now < wantedUntilNanos && link.hearsLeader();
        if (!isTold && now >= nextFollowNanos && joins.areAligned() && joins.has(Feature.TICKS)) {
            nextFollowNanos = now + IDLE_ROUND_NANOS;
            follower.catchUp();
        }
    }

    private boolean isGrowthUnwatched() {
        return !link.hearsLeader()
                && ranges.stream()
                        .anyMatch(range -> range.whileOpen()
                                                .map(open -> open.tables().progress())
                                                .orElse(null)
                                        instanceof ConfirmedEnds ends
                                && ends.watchesAGrowth(context.inputs().layout()));
    }

    private boolean isIdle(long now) {
        return !isRoundOwed && now >= wantedUntilNanos && link.hearsLeader();
    }

    private void announce(long now, long roundNanos) {
        long shortestNanos = MIN_ROUNDS_PER_WISH * Math.max(roundNanos, CLOCK_STEP_NANOS);
        boolean isCovered = wishNanos > 0 && wantedUntilNanos - now > wishNanos / 2;
        if (isCovered && (now - announcedNanos < roundNanos || !joins.clock().hasLeapt())) {
            return;
        }
        announcedNanos = now;
        boolean isRenewal = now - wantedUntilNanos < shortestNanos;
        wishNanos = Math.max(shortestNanos, isRenewal ? Math.min(2 * wishNanos, MAX_WISH_NANOS) : 0);
        wantedUntilNanos = Math.max(wantedUntilNanos, now + wishNanos);
        link.tell(new Message.ProgressWanted(
                context.termContext().instance(),
                context.termContext().exchange().address(),
                joins.clock().nowMillis(),
                Math.max(1, Duration.ofNanos(wishNanos).toMillis())));
    }

    private void scheduleRound(long dueNanos, long now) {
        if (dueNanos < nextRoundNanos) {
            nextRoundNanos = dueNanos;
            loop.schedule(dueNanos - now, () -> {
                if (nextRoundNanos == dueNanos) {
                    makeRound();
                }
            });
        }
    }

    private void heedFollowers(int partition, ConfirmedEnds ends) {
        JobTopology layout = context.inputs().layout();
        int stage = layout.stageOf(partition);
        if (joins.isStreamOfAJoin(stage)) {
            FollowerWatch watch = replication.computeIfAbsent(
                    layout.source(partition).topic(),
                    topic -> new FollowerWatch(
                            loop, context.termContext().ports().log(), topic));
            ends.heed(watch, layout.inputs().get(stage).topicPartitions(), IDLE_ROUND_NANOS);
        }
    }

    private void makeRound() {
        nextRoundNanos = Long.MAX_VALUE;
        lastRoundNanos = loop.nanos();
        long idleMarksNanos = idleness.ofJob().isPresent()
                ? JobIdleness.MARK_INTERVAL.toNanos()
                : TIMEOUTS_PER_IDLE_MARKS
                        * context.termContext().settings().failureTimeout().toNanos();
        boolean isWanted = !isIdle(lastRoundNanos) || lastRoundNanos - lastWantedNanos >= idleMarksNanos;
        if (isWanted) {
            lastWantedNanos = lastRoundNanos;
        }
        boolean movesClocks = !isIdle(lastRoundNanos) && context.inputClocks().areSent();
        isRoundOwed = false;
        for (RangeTask range : ranges) {
            if (movesClocks) {
                range.whileOpen().ifPresent(open -> open.inputTime().onMarksWanted());
            }
            if (range.whileOpen().map(open -> open.tables().progress()).orElse(null) instanceof ConfirmedEnds ends) {
                heedFollowers(range.range().partition(), ends);
                ends.ask(context.termContext().ports(), context.inputs().layout(), isWanted, context.wake());
            }
        }
    }
}
