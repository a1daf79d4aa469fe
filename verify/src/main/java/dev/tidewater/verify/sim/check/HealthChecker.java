package dev.tidewater.verify.sim.check;

import dev.tidewater.engine.controller.log.ControlRecord;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.jobs.Ledger;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Violation;
import dev.tidewater.verify.sim.world.World;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The status tells the truth. While a partition has input waiting and the journals show no commit that moves it on, no leader may
 * for long call the job healthy or put that lag at 0. A job to which nothing has happened is never called stalled.
 */
public final class HealthChecker implements SimPartition.Observer {
    /** The longest that the engine waits before it reports a stall, with room for late heartbeats and answers. */
    public static final long LIMIT_NANOS = 15 * Timeline.SECONDS;

    private static final long POLL_NANOS = 500 * Timeline.MILLIS;

    private final Timeline timeline;
    private final Cluster cluster;
    private final OwnershipChecker ownership;
    private final Supplier<Optional<JobStatus>> status;
    private final long[] offsets;

    /** For each partition, when the status last had an excuse for being healthy, and for showing no lag. */
    private final long[] healthExcusedNanos;

    private final long[] lagExcusedNanos;
    private boolean untroubled;

    public HealthChecker(
            World world,
            Scenario scenario,
            Cluster cluster,
            OwnershipChecker ownership,
            Supplier<Optional<JobStatus>> status) {
        this.timeline = world.timeline();
        this.cluster = cluster;
        this.ownership = ownership;
        this.status = status;
        this.offsets = new long[scenario.partitions()];
        this.healthExcusedNanos = new long[offsets.length];
        this.lagExcusedNanos = new long[offsets.length];
    }

    /** @param nothingGoesWrong whether only load and orders are to come, until {@link #expectTrouble} */
    public void start(boolean nothingGoesWrong) {
        untroubled = nothingGoesWrong;
        cluster.kafka().observe(this);
        poll();
    }

    public void expectTrouble() {
        untroubled = false;
    }

    /** A new leader has to watch for a while before it can tell. */
    @Override
    public void onReplicated(Partition partition, long offset, Entry entry) {
        byte[] bytes = entry.value();
        if (partition.topic().equals(Cluster.TOPICS.control())
                && bytes != null
                && ControlRecord.FORMAT.decodeIfOurs(bytes, 0, bytes.length).orElse(null)
                        instanceof ControlRecord.Claim) {
            Arrays.fill(healthExcusedNanos, timeline.now());
        }
    }

    /** For when no input has come for a while. */
    public void requireExactLag() {
        long truth = IntStream.range(0, offsets.length).mapToLong(this::lagOf).sum();
        long shown = RangeStatus.lagOf(status.get().orElseThrow().ranges());
        if (shown != truth) {
            throw new Violation("P5", "the lag is " + truth + ", but the status has " + shown + "\n" + status.get());
        }
    }

    private void poll() {
        Optional<JobStatus> job = status.get().filter(it -> it.wantedWorkers() > 0);
        for (int partition = 0; partition < offsets.length; partition++) {
            check(partition, job);
        }
        if (untroubled && job.stream().flatMap(it -> it.ranges().stream()).anyMatch(RangeStatus::isStalled)) {
            throw new Violation("P5", "nothing is wrong, but the status has a stalled range\n" + job);
        }
        timeline.after(POLL_NANOS, this::poll);
    }

    private void check(int partition, Optional<JobStatus> job) {
        long now = timeline.now();
        long offset = ownership.committedOffset(partition);
        boolean excused = job.isEmpty() || offset != offsets[partition] || lagOf(partition) <= 0;
        offsets[partition] = offset;
        if (excused || !job.get().problems().isEmpty()) {
            healthExcusedNanos[partition] = now;
        }
        if (excused
                || job.get().ranges().stream().anyMatch(it -> it.range().partition() == partition && it.lag() != 0)) {
            lagExcusedNanos[partition] = now;
        }
        if (now - Math.min(healthExcusedNanos[partition], lagExcusedNanos[partition]) > LIMIT_NANOS) {
            String lie = now - healthExcusedNanos[partition] > LIMIT_NANOS ? "is healthy" : "shows no lag";
            throw new Violation(
                    "P5",
                    "partition %d stands at offset %d with input waiting, but the status %s%n%s"
                            .formatted(partition, offset, lie, job));
        }
    }

    private long lagOf(int partition) {
        return cluster.kafka().partitions(Ledger.INPUT).get(partition).extent().end()
                - ownership.committedOffset(partition);
    }
}
