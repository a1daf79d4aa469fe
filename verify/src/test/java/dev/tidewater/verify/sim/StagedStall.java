package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.Verdict;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Trace;
import dev.tidewater.verify.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Two workers and a spare count the keys of four partitions under a steady load. Every count must come out once, and in order. */
abstract class StagedStall {
    static final String INPUT = "in";
    static final String OUTPUT = "counts";
    static final Partition STALLED = new Partition(OUTPUT, 0);
    static final int PARTITIONS = 4;
    static final int COMMIT_BYTES = 4_000;

    private static final int KEYS = 32;
    private static final Output<String, Long> COUNTS = Output.appends(OUTPUT, Codecs.STRING, Codecs.LONG);
    private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Codecs.LONG);

    final Scenario scenario =
            Scenario.ofFleet(PARTITIONS, Sizes.settings(COMMIT_BYTES, Settings.DEFAULTS.cacheBytes(), 200_000));
    final World world = World.create(new Dice(1).fork());
    final Cluster cluster = new Cluster(world, scenario, _ -> counting());
    final Operator operator = new Operator(world, scenario, cluster, Optional::empty);

    private final Map<String, List<Long>> sentNanos = new TreeMap<>();
    private final Map<String, List<Long>> published = new TreeMap<>();
    private long longestWaitOfOthersNanos;
    private boolean sending;

    private static Job counting() {
        return Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .keeping(COUNT)
                .writing(COUNTS)
                .process((key, _, context) -> {
                    long count = context.state(COUNT).orElse(0L) + 1;
                    context.state(COUNT).set(count);
                    context.emit(COUNTS, key, count);
                });
    }

    void startUnderLoad() {
        Trace.silence();
        for (int i = 0; i < KEYS; i++) {
            sentNanos.put("k" + i, new ArrayList<>());
            published.put("k" + i, new ArrayList<>());
        }
        cluster.kafka().observe(this::onRecord);
        cluster.controllers().forEach(cluster::boot);
        cluster.ensureWorkers(3);
        operator.watch();
        pass(10);
        order(new Command.Rescale(2));
        pass(2);
        sending = true;
        sendRounds();
        pass(2);
        longestWaitOfOthersNanos = 0;
    }

    /** Returns what ends it, once its owner has results waiting. */
    Runnable stall() {
        Runnable end = cluster.kafka().stalls().freeze(STALLED);
        pass(1);
        return end;
    }

    /** Among the keys that do not write to the stalled partition, since the load began or this was last asked. */
    long takeLongestWaitOfOthersMillis() {
        long longest = Math.max(longestWaitOfOthersNanos, oldestUnansweredNanos(false));
        longestWaitOfOthersNanos = 0;
        return longest / MILLIS;
    }

    void assertOthersKeepUp() {
        assertThat(oldestUnansweredNanos(false))
                .as("the wait of other partitions, with the problems %s", problems())
                .isLessThan(200 * MILLIS);
    }

    long oldestUnansweredNanos(boolean ofStalled) {
        return keys(ofStalled)
                .filter(key -> lastCountOf(key) < sentNanos.get(key).size())
                .mapToLong(key -> world.timeline().now() - sentNanos.get(key).get(lastCountOf(key)))
                .max()
                .orElse(0);
    }

    void endLoad() {
        sending = false;
        pass(1);
    }

    /** Ends the load. */
    void assertEveryCountOnceAndInOrder() {
        assertThat(countMissingOnceHealthy()).as("missing counts").isZero();
    }

    /** Ends the load, and requires that no count came twice or out of order. */
    long countMissingOnceHealthy() {
        pass(5);
        endLoad();
        pass(30);
        assertThat(problems()).isEmpty();
        published.forEach((key, counts) -> {
            assertThat(counts).as(key).isSorted().doesNotHaveDuplicates();
            assertThat(lastCountOf(key)).as(key).isEqualTo(sentNanos.get(key).size());
        });
        return published.keySet().stream()
                .mapToLong(key -> sentNanos.get(key).size() - published.get(key).size())
                .sum();
    }

    JobStatus status() {
        return operator.status().orElseThrow();
    }

    List<String> problems() {
        return operator.status()
                .map(job -> job.problems().stream().map(Problem::text).toList())
                .orElse(List.of("no controller gives a status"));
    }

    /** Of the keys that write to the stalled partition, or of some of them. */
    Machine owner() {
        String id = status().workers().stream()
                .filter(worker ->
                        worker.ranges().stream().anyMatch(range -> range.range().partition() == STALLED.index()))
                .findFirst()
                .orElseThrow()
                .info()
                .id();
        return cluster.workers().stream()
                .filter(machine -> id.equals(machine.workerId()))
                .findFirst()
                .orElseThrow();
    }

    void order(Command command) {
        List<Result<Verdict>> answers = new ArrayList<>();
        operator.client().command(command, answers::add);
        world.timeline().runUntil(() -> !answers.isEmpty(), 10 * SECONDS);
        assertThat(((Result.Ok<Verdict>) answers.getFirst()).value()).isInstanceOf(Verdict.Planned.class);
    }

    RemedyAnswer confirm(Remedy remedy) {
        List<Result<RemedyAnswer>> answers = new ArrayList<>();
        operator.client().remedy(remedy, true, answers::add);
        world.timeline().runUntil(() -> !answers.isEmpty(), 10 * SECONDS);
        return ((Result.Ok<RemedyAnswer>) answers.getFirst()).value();
    }

    /** Returns the worker that is drained. */
    Machine drainTheOwner() {
        Machine drained = owner();
        order(new Command.Drain(drained.workerId()));
        pass(2);
        return drained;
    }

    void restartTheOwner() {
        restart(List.of(owner()));
        pass(3);
    }

    void restart(List<Machine> machines) {
        machines.forEach(Machine::kill);
        machines.forEach(cluster::boot);
    }

    void assertReached(CoverageMark... marks) {
        assertThat(marks).allMatch(mark -> world.coverage().count(mark) > 0);
    }

    void pass(long seconds) {
        world.timeline().runFor(seconds * SECONDS);
    }

    private Stream<String> keys(boolean ofStalled) {
        return sentNanos.keySet().stream().filter(key -> (scenario.partitionOf(key) == STALLED.index()) == ofStalled);
    }

    private int lastCountOf(String key) {
        return published.get(key).isEmpty() ? 0 : published.get(key).getLast().intValue();
    }

    private void sendRounds() {
        if (sending) {
            sentNanos.forEach((key, times) -> {
                times.add(world.timeline().now());
                Entry record = new Entry(Codecs.STRING.encode(key), new byte[0], List.of());
                cluster.kafka()
                        .partitions(INPUT)
                        .get(scenario.partitionOf(key))
                        .produce(List.of(record), world.timeline().wallMillis(), 0);
            });
            world.timeline().after(40 * MILLIS, this::sendRounds);
        }
    }

    private void onRecord(Partition partition, long offset, Entry record) {
        if (partition.topic().equals(OUTPUT) && record.key() != null) {
            String key = Codecs.STRING.decode(record.key(), 0, record.key().length);
            long count = Codecs.LONG.decode(record.value(), 0, record.value().length);
            published.get(key).add(count);
            if (scenario.partitionOf(key) != STALLED.index()) {
                long waitNanos = world.timeline().now() - sentNanos.get(key).get((int) count - 1);
                longestWaitOfOthersNanos = Math.max(longestWaitOfOthersNanos, waitNanos);
            }
        }
    }
}
