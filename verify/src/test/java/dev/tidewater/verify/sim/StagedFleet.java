package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.ProblemCode;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Trace;
import dev.tidewater.verify.sim.world.World;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Workers count keys under a steady load, and every count's wait is measured. A count that is lost, repeated or out of order fails the test. */
abstract class StagedFleet {
    static final String INPUT = "in";
    static final String HOT_KEY = "k0";

    private static final Output<String, Long> COUNTS = Output.appends("counts", Codecs.STRING, Codecs.LONG);
    private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Codecs.LONG);

    final Scenario scenario;
    final World world = World.create(new Dice(1).fork());
    final Cluster cluster;
    final Operator operator;

    /** They get no event until the load ends, so their counts must be kept for long. */
    final Set<String> quietKeys = new HashSet<>();

    /** Their waits are left out of the longest. */
    final Set<String> untimedKeys = new HashSet<>();

    /** Every other key gets an event in each round. */
    long roundNanos = 100 * MILLIS;

    /** By partition, where each key is to get some other number than one. */
    final Map<Integer, Integer> eventsPerRound = new HashMap<>();

    /** The value of every event. */
    byte[] value = new byte[0];

    /** How long each event keeps its worker busy. */
    long eventNanos;

    /** By partition, where that differs. */
    final Map<Integer, Long> eventNanosOf = new HashMap<>();

    /** While it is set, the function throws. */
    boolean isBroken;

    private final Map<String, Deque<Long>> unansweredNanos = new TreeMap<>();
    private final Map<String, Long> counts = new HashMap<>();
    private long longestWaitNanos;
    private String hotKey = HOT_KEY;
    private int hotEventsPerRound;
    private boolean sending;

    StagedFleet(int partitions, Settings settings) {
        scenario = Scenario.ofFleet(partitions, settings);
        cluster = new Cluster(world, scenario, _ -> counting());
        operator = new Operator(world, scenario, cluster, Optional::empty);
    }

    void startUnderLoad(int workers, int spares) {
        startUnderLoad(workers, spares, scenario.keys());
    }

    void startUnderLoad(int workers, int spares, int keys) {
        Trace.silence();
        IntStream.range(0, keys).forEach(key -> unansweredNanos.put("k" + key, new ArrayDeque<>()));
        cluster.kafka().observe(this::onRecord);
        cluster.controllers().forEach(cluster::boot);
        cluster.ensureWorkers(workers + spares);
        operator.watch();
        pass(10);
        order(new Command.Rescale(workers));
        pass(2);
        sending = true;
        sendRounds();
        pass(5);
        longestWaitNanos = 0;
    }

    void order(Command command) {
        operator.client().command(command, _ -> {});
    }

    /** Returns the new owner as soon as the plan is made. */
    Machine growByOne() {
        List<Machine> before = activeWorkers();
        order(new Command.Rescale(before.size() + 1));
        world.timeline().runUntil(() -> activeWorkers().size() > before.size(), 5 * SECONDS);
        return activeWorkers().stream()
                .filter(machine -> !before.contains(machine))
                .findFirst()
                .orElseThrow();
    }

    /** One key gets more events, and dearer ones, than any worker can process. Returns what ends that. */
    Runnable overloadOneKey() {
        return overload(HOT_KEY);
    }

    Runnable overload(String key) {
        hotKey = key;
        hotEventsPerRound = 400;
        return () -> hotEventsPerRound = 0;
    }

    /** Since the load began or this was last asked, and with the events that still wait. */
    long takeLongestWaitMillis() {
        long oldestNanos = unansweredNanos.entrySet().stream()
                .filter(key -> !untimedKeys.contains(key.getKey()))
                .map(Map.Entry::getValue)
                .filter(times -> !times.isEmpty())
                .mapToLong(times -> world.timeline().now() - times.getFirst())
                .max()
                .orElse(0);
        long longest = Math.max(longestWaitNanos, oldestNanos);
        longestWaitNanos = 0;
        return longest / MILLIS;
    }

    long unanswered() {
        return unansweredNanos.values().stream().mapToLong(Deque::size).sum();
    }

    /** Ends the load. */
    void assertEveryEventIsAnswered() {
        sending = false;
        quietKeys.stream().sorted().forEach(key -> send(key, 1));
        world.timeline().runUntil(() -> unansweredNanos.values().stream().allMatch(Deque::isEmpty), 60 * SECONDS);
        assertThat(unansweredNanos.values())
                .as("with the problems %s", problems())
                .allMatch(Deque::isEmpty);
    }

    JobStatus status() {
        return operator.status().orElseThrow();
    }

    List<Problem> problems() {
        return operator.status().map(JobStatus::problems).orElse(List.of());
    }

    List<Problem> problems(ProblemCode code) {
        return problems().stream().filter(problem -> problem.is(code)).toList();
    }

    /** Allows three seconds for it to be found, and one for the operator to ask. */
    void awaitProblem(ProblemCode code, String words) {
        world.timeline().runUntil(() -> !problems(code).isEmpty(), 4 * SECONDS);
        assertThat(problems(code))
                .as("among %s", problems())
                .anyMatch(problem -> problem.text().contains(words));
    }

    /** It rises whenever a worker that lives has been fenced, since that joins again. */
    long newestTerm() {
        return status().workers().stream()
                .mapToLong(worker -> worker.term().number())
                .max()
                .orElseThrow();
    }

    /** Of workers that were found slow. */
    long fences() {
        return world.coverage().count(CoverageMark.SLOW_WORKER_FENCED);
    }

    List<Machine> activeWorkers() {
        return workersWhere(worker -> worker.role() == JobStatus.Role.ACTIVE);
    }

    Machine ownerOf(String key) {
        return workersWhere(worker -> worker.ranges().stream().anyMatch(range -> scenario.isIn(range.range(), key)))
                .getFirst();
    }

    Map<Range, String> owners() {
        return StagedJob.ownersIn(status());
    }

    /** How much has another owner now, in partitions, by the worker that had it. */
    Map<String, Double> partitionsMovedSince(Map<Range, String> earlier) {
        Map<String, Double> moved = new TreeMap<>();
        owners().forEach((range, owner) -> earlier.forEach((was, formerOwner) -> {
            if (was.overlaps(range) && !formerOwner.equals(owner)) {
                double width = was.slice().intersect(range.slice()).width();
                moved.merge(formerOwner, width / Keys.HASH_LIMIT, Double::sum);
            }
        }));
        return moved;
    }

    Machine leader() {
        return cluster.machineAt(status().controller()).orElseThrow();
    }

    void pass(long seconds) {
        world.timeline().runFor(seconds * SECONDS);
    }

    private List<Machine> workersWhere(Predicate<JobStatus.Worker> condition) {
        return status().workers().stream()
                .filter(condition)
                .flatMap(worker -> cluster.machineAt(worker.info().address()).stream())
                .toList();
    }

    private Job counting() {
        return Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .keeping(COUNT)
                .writing(COUNTS)
                .answering((_, state) ->
                        Codecs.STRING.encode(state.state(COUNT).orElse(0L).toString()))
                .process((key, _, context) -> {
                    if (isBroken) {
                        throw new IllegalStateException("a bug of the job's");
                    }
                    long nanos = hotEventsPerRound > 0 && key.equals(hotKey)
                            ? MILLIS / 2
                            : eventNanosOf.getOrDefault(scenario.partitionOf(key), eventNanos);
                    if (nanos > 0) {
                        cluster.workers().stream()
                                .filter(machine ->
                                        machine.host().equals(world.timeline().speaker()))
                                .forEach(machine -> machine.loop().spend(nanos));
                    }
                    long count = context.state(COUNT).orElse(0L) + 1;
                    context.state(COUNT).set(count);
                    context.emit(COUNTS, key, count);
                });
    }

    private void sendRounds() {
        if (sending) {
            unansweredNanos.keySet().stream()
                    .filter(key -> !quietKeys.contains(key))
                    .forEach(key -> send(
                            key,
                            eventsPerRound.getOrDefault(scenario.partitionOf(key), 1)
                                    + (key.equals(hotKey) ? hotEventsPerRound : 0)));
            world.timeline().after(roundNanos, this::sendRounds);
        }
    }

    /** The records are stamped a day ago, as in a backfill, so nothing can go by their timestamps. */
    void send(String key, int events) {
        if (events == 0) {
            return;
        }
        Objects.requireNonNull(unansweredNanos.get(key))
                .addAll(Collections.nCopies(events, world.timeline().now()));
        Entry record = new Entry(Codecs.STRING.encode(key), value, List.of());
        cluster.kafka()
                .partitions(INPUT)
                .get(scenario.partitionOf(key))
                .produce(
                        Collections.nCopies(events, record),
                        world.timeline().wallMillis() - Duration.ofDays(1).toMillis(),
                        0);
    }

    private void onRecord(Partition partition, long offset, Entry record) {
        if (partition.topic().equals(COUNTS.topic()) && record.key() != null) {
            String key = Codecs.STRING.decode(record.key(), 0, record.key().length);
            long count = Codecs.LONG.decode(record.value(), 0, record.value().length);
            assertThat(count)
                    .as("the count of %s at offset %d", key, offset)
                    .isEqualTo(counts.merge(key, 1L, Long::sum));
            long sentNanos = Objects.requireNonNull(unansweredNanos.get(key)).removeFirst();
            if (!untimedKeys.contains(key)) {
                longestWaitNanos = Math.max(longestWaitNanos, world.timeline().now() - sentNanos);
            }
        }
    }
}
