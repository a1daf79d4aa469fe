package dev.tidewater.verify.sim.twins;

import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.FeatureStatus;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.HashMap;
import java.util.Map;

/**
 * Notes a twin's {@link Gaps}. Any controller that runs watches the inputs, and so do workers that have their ranges, so a gap needs both
 * to be away. It goes by which processes run, and never by what the job has recorded: a job that fails to watch is not excused.
 */
final class Witnesses {
    private static final long POLL_MILLIS = 100;

    /** How long a process may take from its start, or from the end of an outage of Kafka, until it watches. */
    private static final long START_MILLIS = 2_000;

    /** How long it may take until the status shows what a disturbance has done to the workers. */
    private static final long NOTICED_WITHIN_MILLIS = 4_000;

    private record Life(int number, long sinceMillis) {}

    private final Twin twin;
    private final Map<Machine, Life> lives = new HashMap<>();
    private final Map<Machine, Integer> absences = new HashMap<>();
    private int disturbancesOfWorkers;
    private long disturbedUntilMillis;
    private boolean areWorkersSettled;
    private boolean hasLatestLevel;

    /** When some controller last watched. */
    private long controlledMillis;

    Witnesses(Twin twin) {
        this.twin = twin;
    }

    /** Begins when the job exists. */
    void follow() {
        long nowMillis = twin.nowMillis();
        JobStatus status = twin.operator.status().orElse(null);
        if (status != null) {
            areWorkersSettled |= disturbancesOfWorkers == 0
                    && nowMillis > disturbedUntilMillis + NOTICED_WITHIN_MILLIS
                    && status.running()
                    && status.plan().finished()
                    && status.problems().isEmpty();
        }
        boolean hasController = false;
        for (Machine controller : twin.cluster.controllers()) {
            hasController |= hasStarted(controller, nowMillis);
        }
        controlledMillis = hasController ? nowMillis : controlledMillis;
        if (!hasController
                && (!areWorkersSettled || hasInputGrownSince(Math.max(controlledMillis, nowMillis - START_MILLIS)))) {
            twin.history.gaps().add(nowMillis - POLL_MILLIS, nowMillis);
        }
        if (twin.recipe().raisesLevel() && !hasLatestLevel) {
            missedAllSince(nowMillis - POLL_MILLIS);
            // A worker that is paused has yet to hear of the raise.
            hasLatestLevel = status != null
                    && absences.values().stream().allMatch(count -> count == 0)
                    && usesLatestLevel(status.features().orElseThrow(), nowMillis);
        }
        twin.world.timeline().after(POLL_MILLIS * Timeline.MILLIS, this::follow);
    }

    /** Workers watch the new partitions of an input only once they have seen it grow, and have missed the leader. */
    private boolean hasInputGrownSince(long millis) {
        return Script.TOPICS.stream()
                .anyMatch(topic -> twin.history.growthsOf(topic).ceilingKey(millis) != null);
    }

    /** The status shows a level as soon as it is required. Nobody uses it until the moves under way have ended, which needs workers. */
    private boolean usesLatestLevel(FeatureStatus features, long nowMillis) {
        return features.level() == Feature.LATEST_LEVEL
                && (features.waiting().isEmpty() || nowMillis >= twin.history.raisedAndCaughtUpMillis());
    }

    /** Returns what says that the disturbance is over. The workers then count again once they have settled. */
    Runnable unsettleWorkers() {
        areWorkersSettled = false;
        disturbancesOfWorkers++;
        return () -> {
            disturbancesOfWorkers--;
            disturbedUntilMillis = twin.nowMillis();
        };
    }

    /** Returns what says that the machine runs again. A controller that is away may be the leader, whose heir may fence workers. */
    Runnable lose(Machine machine) {
        Runnable over = unsettleWorkers();
        absences.merge(machine, 1, Integer::sum);
        return () -> {
            absences.merge(machine, -1, Integer::sum);
            lives.remove(machine);
            over.run();
        };
    }

    void missedAllSince(long fromMillis) {
        twin.history.gaps().add(fromMillis, twin.nowMillis() + START_MILLIS);
    }

    private boolean hasStarted(Machine machine, long nowMillis) {
        Life life = lives.merge(
                machine, new Life(machine.lives(), nowMillis), (old, now) -> old.number() == now.number() ? old : now);
        return machine.alive()
                && absences.getOrDefault(machine, 0) == 0
                && nowMillis >= life.sinceMillis() + START_MILLIS;
    }
}
