package dev.tidewater.verify.sim.check;

import dev.tidewater.engine.controller.storage.ControlCopies;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.PartitionIds;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.StoreMarker;
import dev.tidewater.engine.protocol.problem.OutputProblem;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.jobs.Ledger;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Violation;
import dev.tidewater.verify.sim.world.World;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/** P5: when faults stop, everything catches up, every move ends and all garbage is collected, with no operator. */
public final class ProgressChecker {
    /** Several times the longest delay that a fault can leave behind. */
    private static final long PATIENCE_NANOS = 60 * Timeline.SECONDS;

    private static final long LONGEST_STALL_NANOS = 30 * Timeline.SECONDS;

    /** The logged one, and the one before it. */
    private static final int MAX_MARKERS = 2;

    private static final long POLL_NANOS = 100 * Timeline.MILLIS;

    private final Patience patience;
    private final Cluster cluster;
    private final Supplier<Optional<JobStatus>> status;
    private final long cacheBytes;

    /** @param status the latest that an operator has seen */
    public ProgressChecker(World world, Scenario scenario, Cluster cluster, Supplier<Optional<JobStatus>> status) {
        this.patience = new Patience(world, cluster, PATIENCE_NANOS, POLL_NANOS);
        this.cluster = cluster;
        this.status = status;
        this.cacheBytes = scenario.settings().cacheBytes();
    }

    /** Lets time pass until nothing is in the way of a goal. */
    public void await(String goal, Supplier<Optional<String>> obstacle) {
        patience.outwait(obstacle).ifPresent(left -> {
            throw new Violation("P5", "waiting for " + goal + ": " + left + "\n" + status.get());
        });
    }

    /** As {@link #await}, for a job that has work to do. The minute may go on slow work, but not on none. */
    public void awaitWithoutStalls(String goal, Supplier<Optional<String>> obstacle) {
        Timeline timeline = patience.world().timeline();
        Headway headway = new Headway();
        long[] movedNanos = {timeline.now()};
        await(goal, () -> {
            if (status.get().map(Headway.Sample::of).map(headway::advancesWith).orElse(false)
                    || isWaitingOutRequests()) {
                movedNanos[0] = timeline.now();
            }
            Optional<String> left = obstacle.get();
            if (left.isPresent() && timeline.now() - movedNanos[0] > LONGEST_STALL_NANOS) {
                throw new Violation(
                        "P5", "nothing moves while waiting for " + goal + ": " + left.get() + "\n" + status.get());
            }
            return left;
        });
    }

    /** A publisher that takes over from another may have to wait until no earlier request can still arrive. */
    private boolean isWaitingOutRequests() {
        return status.get().stream().anyMatch(job -> job.has(OutputProblem.OUTPUT_RESUMING));
    }

    /** Says how the job differs from one at rest, if it does. */
    public Optional<String> unrest() {
        return status.get().map(this::unrest).orElse(Optional.of("no controller answers"));
    }

    private Optional<String> unrest(JobStatus job) {
        List<RangeStatus> ranges = job.workers().stream()
                .flatMap(worker -> worker.ranges().stream())
                .toList();
        long active = countIn(job, JobStatus.Role.ACTIVE);
        int machines = cluster.workers().size();
        if (!job.running() || !job.plan().finished()) {
            return Optional.of("the plan is not finished");
        }
        if (active + countIn(job, JobStatus.Role.SPARE) != job.workers().size()
                || job.workers().size() != machines) {
            return Optional.of("the job's workers are not the ones that run");
        }
        if (active != Math.min(job.wantedWorkers(), machines)) {
            return Optional.of("the job does not have the workers that it wants and could have");
        }
        if (ranges.stream().mapToLong(range -> range.range().slice().width()).sum()
                != (long) job.partitions() * Keys.HASH_LIMIT) {
            return Optional.of("the ranges do not cover the input");
        }
        if (active == job.wantedWorkers() && !job.problems().isEmpty()) {
            return Optional.of("the job reports a problem");
        }
        PartitionIds ids = PartitionIds.consecutive(List.of(job.partitions()));
        return ranges.stream()
                .filter(range -> !isSound(range) || !hasCaughtUp(range, ids))
                .map(range -> "a range is not at rest: " + range)
                .findFirst();
    }

    private static boolean isSound(RangeStatus range) {
        return range.phase() == RangeStatus.Phase.SETTLED && range.problem().isEmpty();
    }

    private boolean hasCaughtUp(RangeStatus range, PartitionIds ids) {
        List<SimPartition> input = cluster.kafka().partitions(Ledger.INPUT);
        return range.lag() == 0
                && range.bySource().stream()
                        .allMatch(source -> source.offset()
                                == input.get(ids.indexOf(source.partition()))
                                        .extent()
                                        .end());
    }

    private static long countIn(JobStatus job, JobStatus.Role role) {
        return job.workers().stream().filter(worker -> worker.role() == role).count();
    }

    /** Waits until the store and the disks hold just the runs in use, and the journals nothing that counts of what they hold now. */
    public void awaitCollection(FenceChecker fences, Supplier<Set<String>> runsInUse) {
        List<SimPartition> journals = List.copyOf(cluster.kafka().partitions(Cluster.TOPICS.journal()));
        List<Long> ends =
                journals.stream().map(journal -> journal.extent().end()).toList();
        await("collection", () -> {
            for (int i = 0; i < journals.size(); i++) {
                long garbageEnd = Math.min(ends.get(i), fences.endOf(i));
                if (journals.get(i).extent().start() < garbageEnd) {
                    return Optional.of(
                            "journal " + i + " still has " + journals.get(i).extent());
                }
            }
            Set<String> inUse = new TreeSet<>(runsInUse.get());
            Set<String> stored = new TreeSet<>(cluster.store().names());
            stored.stream()
                    .filter(name -> StoreMarker.parse(name).isPresent())
                    .limit(MAX_MARKERS)
                    .toList()
                    .forEach(stored::remove);
            stored.stream().filter(ControlCopies::isCopy).findFirst().ifPresent(stored::remove);
            return inUse.equals(stored)
                    ? leakOnWorkers(inUse)
                    : Optional.of("the store has " + cluster.store().names() + " but the job uses " + inUse);
        });
    }

    private Optional<String> leakOnWorkers(Set<String> runsInUse) {
        for (Machine worker : cluster.workers()) {
            if (!runsInUse.containsAll(worker.disk().list())) {
                return Optional.of(
                        worker + " has the files " + worker.disk().list() + " but the job uses " + runsInUse);
            }
        }
        return status.get().stream()
                .flatMap(job -> job.workers().stream())
                .filter(worker -> worker.counters().cacheBytes() > cacheBytes)
                .map(worker -> worker.info().id() + " is idle, and still over its " + cacheBytes + " bytes of memory")
                .findFirst();
    }
}
