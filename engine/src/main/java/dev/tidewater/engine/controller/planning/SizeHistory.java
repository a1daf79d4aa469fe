package dev.tidewater.engine.controller.planning;

import dev.tidewater.engine.controller.autoscale.Schedule;
import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlEvent.Sizing;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.time.JobClock;
import java.util.Optional;

/**
 * Whose word on the job's size is the latest: a schedule's entry, or whatever else sized the job. Both are dated in the control log, so
 * a leader makes up for an entry that was missed, never overrules an operator who came after it, and takes back what a wrong clock did.
 */
final class SizeHistory {
    /** Why a plan is made. */
    enum Cause {
        /** It sizes the job even if the size stays. */
        RESCALE,
        SCHEDULE,
        OTHER
    }

    /** By which the clocks of two sound controllers may differ. */
    private static final long MAX_SKEW_MILLIS = 10_000;

    private final ControlState state;
    private final Loop loop;
    private final JobClock clock;

    /** The date of a sizing that lies ahead, and when this leader first saw it. */
    private long doubtedMillis;

    private long doubtedSinceMillis;

    SizeHistory(LeaderContext context) {
        this.state = context.state();
        this.loop = context.ports().loop();
        this.clock = new JobClock(loop, context.ports().log()::nowMillis, () -> true, () -> 0, () -> 0, false);
    }

    /** Only one who has seen the clocks agree can tell which of them jumps. */
    void compareClocks() {
        clock.tick();
    }

    /** It ignores a jump that only this machine's clock makes, or only the brokers'. If the two have never agreed, it is this machine's. */
    long nowMillis() {
        long millis = clock.nowMillis();
        return clock.doubtMillis() == 0 ? millis : loop.wallMillis();
    }

    /** The size that the job should have by a schedule, unless it has been sized since the entry in force. */
    Optional<Integer> dueBy(Schedule schedule) {
        Schedule.Change entry = schedule.latest(nowMillis());
        Optional<Sizing> overruledEarly = state.plan().overruled().filter(_ -> isSizedInTheFuture());
        if (overruledEarly.isPresent()) {
            return overruledEarly.map(it -> entry.atMillis() > it.millis() ? entry.workers() : it.workers());
        }
        return Optional.of(entry.workers()).filter(_ -> entry.atMillis() > sizedMillis());
    }

    /** The plan that follows the present one. */
    ControlEvent.Plan nextPlan(String reason, int wantedBefore, int wanted, Cause cause, long order) {
        ControlEvent.Plan last = state.plan();
        long sizedMillis = last.sizedMillis();
        Optional<Sizing> overruled = last.overruled();
        if (cause == Cause.SCHEDULE) {
            overruled = overruled.or(() -> Optional.of(new Sizing(wantedBefore, sizedMillis())));
            sizedMillis = afterLastSizing(nowMillis());
        } else if (cause == Cause.RESCALE || wanted != wantedBefore) {
            overruled = Optional.empty();
            // Too early a date would let an entry that has passed undo it.
            sizedMillis = afterLastSizing(clock.latestMillis());
        }
        return new ControlEvent.Plan(
                last.number() + 1, reason, loop.wallMillis(), wanted, sizedMillis, order, overruled);
    }

    private long afterLastSizing(long millis) {
        return isSizedInTheFuture() ? millis : Math.max(millis, state.plan().sizedMillis() + 1);
    }

    /** A date that lies ahead says nothing, so that size stands until the next entry. */
    private long sizedMillis() {
        long logged = state.plan().sizedMillis();
        if (!isSizedInTheFuture()) {
            doubtedMillis = 0;
            return logged;
        }
        doubtedSinceMillis = logged == doubtedMillis ? Math.min(doubtedSinceMillis, nowMillis()) : nowMillis();
        doubtedMillis = logged;
        return doubtedSinceMillis;
    }

    /** Either this clock is wrong, or that one was. */
    private boolean isSizedInTheFuture() {
        return state.plan().sizedMillis() > nowMillis() + MAX_SKEW_MILLIS;
    }
}
