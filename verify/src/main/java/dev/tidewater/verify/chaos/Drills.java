package dev.tidewater.verify.chaos;

import static java.util.stream.Collectors.toSet;

import dev.tidewater.verify.chaos.check.HealthCheck;
import dev.tidewater.verify.chaos.clients.Routine;
import dev.tidewater.verify.chaos.clients.Status;
import dev.tidewater.verify.chaos.cluster.Operation;
import dev.tidewater.verify.chaos.cluster.Repair;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Operations that come alone and under load, and that the job must get through with no operator. */
record Drills(Operator operator) {
    /** Some sweeps of the collector, and too short for merges to have replaced every run anyway. */
    private static final Duration TO_MEND_THE_STORE = Duration.ofSeconds(20);

    private static final Duration TO_SLOW_DOWN = Duration.ofSeconds(10);
    private static final Duration TO_JOIN = Duration.ofSeconds(20);
    private static final Duration UNDER_A_QUOTA = Duration.ofSeconds(20);

    private static final int BURDENS = 3;

    /** How many records, at least, must go all the way through the job while a follower is slow. */
    private static final int MIN_SLOW_RECORDS = 200;

    /** Says whether the job runs after each. */
    boolean run() throws IOException {
        return operator.drill(Operation.DEPOSED_BROKER, this::deposedBroker)
                && operator.drill(Operation.SLOW_FOLLOWER, this::slowFollower)
                && operator.drill(Operation.QUOTA, this::quota)
                && operator.drill(Operation.WRONG_STORE, this::wrongStore)
                && operator.drill(Operation.FROZEN_STORE, this::frozenStore)
                && operator.drill(Operation.LOST_OBJECTS, this::lostObjects)
                && operator.drill(Operation.DEPOSED_AT_A_CUT, this::deposedAtACut)
                && operator.drill(Operation.DEPOSED_JOURNAL, this::deposedJournal)
                && operator.drill(Operation.QUOTA_IN_A_FAILOVER, this::quotaInAFailover);
    }

    /** A savepoint can miss only what was written to the new leaders, and what a later stage has yet to read. */
    private boolean deposedAtACut() throws IOException {
        operator.operations().during(Operation.DEPOSED_AT_A_CUT, () -> {
            requireResults("a deposed broker");
            for (int i = 0; i < BURDENS; i++) {
                operator.workload().burdenALaterStage();
                operator.operations().askForSavepoints(Duration.ofSeconds(4));
            }
        });
        return true;
    }

    private boolean deposedJournal() throws IOException {
        operator.operations().during(Operation.DEPOSED_JOURNAL, () -> requireResults("a deposed broker"));
        return true;
    }

    private boolean quotaInAFailover() throws IOException {
        int before = operator.cluster().fences().size();
        operator.operations().during(Operation.QUOTA_IN_A_FAILOVER, () -> {
            operator.awaitUnhealthy("the quota", "kafka-throttled", "throttled", "producer_byte_rate");
            Routine.sleep(TO_SLOW_DOWN.toMillis());
            operator.cluster()
                    .restartWorker(operator.setting()
                            .api()
                            .latest()
                            .orElseThrow()
                            .workers()
                            .getFirst()
                            .id());
            Routine.sleep(UNDER_A_QUOTA.toMillis());
        });
        if (!operator.recovery().test("once the quota is lifted")) {
            return false;
        }
        List<String> fences = operator.cluster().fences().stream().skip(before).toList();
        operator.require("under a quota only the worker that was killed is fenced", fences.size() == 1, fences);
        return true;
    }

    /** A storm seldom lets a savepoint be cut, and this is aimed at them. */
    private boolean deposedBroker() throws IOException {
        operator.operations().make(Operation.DEPOSED_BROKER);
        return true;
    }

    private boolean slowFollower() throws IOException {
        operator.operations().during(Operation.SLOW_FOLLOWER, () -> requireResults("a slow follower"));
        if (operator.operations().areBatchesSmall()) {
            if (!operator.recovery().test("before the worst slow follower")) {
                return false;
            }
            operator.operations().behindTheWorstFollower(() -> requireResults("a slow follower"));
        }
        return true;
    }

    private void requireResults(String trouble) {
        Routine.sleep(TO_SLOW_DOWN.toMillis());
        long before = inputRead();
        operator.await(
                "input comes in spite of " + trouble,
                () -> inputRead() - before >= MIN_SLOW_RECORDS
                        ? Optional.empty()
                        : Optional.of(
                                "under " + MIN_SLOW_RECORDS + " records have, so the drill would prove too little"));
        operator.await(
                "results come in spite of " + trouble, operator.workload().backlog());
    }

    private boolean quota() throws IOException {
        Set<Long> before = terms();
        operator.operations().during(Operation.QUOTA, () -> Routine.sleep(UNDER_A_QUOTA.toMillis()));
        if (!operator.recovery().test("once the quota is lifted")) {
            return false;
        }
        Set<Long> after = terms();
        operator.require(
                "a quota gets no worker fenced", after.containsAll(before), "terms " + before + " became " + after);
        return true;
    }

    private boolean wrongStore() throws IOException {
        Repair dismissal = operator.cluster().startWorkerWithWrongStore();
        Optional<String> absent = new Goals(TO_JOIN, operator.setting().recorder())
                .await(() -> operator.setting()
                                .api()
                                .status()
                                .filter(status -> status.has("stranger1"))
                                .isPresent()
                        ? Optional.empty()
                        : Optional.of("it has not joined"));
        dismissal.run();
        operator.require("a worker with the wrong store is not admitted", absent.isPresent(), "it is in the status");
        return true;
    }

    /** For so long that {@link HealthCheck} has something to judge. */
    private boolean frozenStore() throws IOException {
        Repair thaw = operator.cluster().freezeStore();
        operator.awaitUnhealthy("a frozen store", "store-unavailable|state-unavailable|ranges-stalled", "store");
        Routine.sleep(HealthCheck.MAX_STALL.plusSeconds(10).toMillis());
        thaw.run();
        return true;
    }

    /** The workers first fetch new copies, since a storm may have flipped a bit in what would be the last one. */
    private boolean lostObjects() throws IOException {
        operator.restartFromNothing();
        if (!operator.recovery().test("with new copies of its runs")) {
            return false;
        }
        operator.await(
                "the store has its lost runs again",
                TO_MEND_THE_STORE,
                operator.cluster().loseRuns());
        operator.restartFromNothing();
        return true;
    }

    private long inputRead() {
        Workload workload = operator.workload();
        return workload.follower().positions(workload.inputs()).values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    private Set<Long> terms() {
        return operator.setting().api().latest().orElseThrow().workers().stream()
                .map(Status.Worker::term)
                .collect(toSet());
    }
}
