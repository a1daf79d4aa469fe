package dev.tidewater.verify.sim;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Table;
import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.keyspace.PreloadOffsets;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.verify.sim.check.FenceChecker;
import dev.tidewater.verify.sim.check.OwnershipChecker;
import dev.tidewater.verify.sim.check.Patience;
import dev.tidewater.verify.sim.check.TableChecker;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.faults.Nemesis;
import dev.tidewater.verify.sim.jobs.Ledger;
import dev.tidewater.verify.sim.ports.SimKafka;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.TableSituation;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Violation;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One seed's run of a new job that loads a table in the usual storm. The table's topic may have gained partitions, and its lead passes
 * between replicas that have been compacted differently.
 */
final class TableSimulation extends Simulation {
    private static final Logger LOG = LoggerFactory.getLogger(TableSimulation.class);
    private static final String ROWS = "rows";
    private static final String USES = "uses";
    private static final long RETENTION_MILLIS = Duration.ofDays(1).toMillis();

    private final Dice dice;
    private final boolean usesChanges;
    private final int keys;
    private final Cluster cluster;
    private final SimKafka kafka;
    private final TableChecker checker = new TableChecker();
    private final Nemesis nemesis;
    private final Operator operator;
    private final Patience patience;
    private final long slowReadNanos;
    private final double electionChance;
    private int electionsLeft;
    private int versions;
    private boolean created;
    private boolean storming = true;
    private boolean compacted;
    private Optional<String> refusal = Optional.empty();

    TableSimulation(long seed) {
        super(seed);
        dice = world.dice().fork();
        usesChanges = dice.chance(0.3);
        keys = dice.between(40, 400);
        cluster = new Cluster(world, scenario, _ -> job());
        kafka = cluster.kafka();
        nemesis = new Nemesis(world, scenario, cluster);
        operator = new Operator(world, scenario, cluster, nemesis::lastMove);
        patience = Patience.forSavepoints(world, cluster);
        slowReadNanos = dice.spread(20 * Timeline.MILLIS, 500 * Timeline.MILLIS);
        electionChance = dice.pick(List.of(0.05, 0.2, 0.4));
        electionsLeft = usesChanges ? 0 : dice.between(0, 30);
    }

    private Job job() {
        Pipeline pipeline = new Pipeline();
        Table<String, String> table = pipeline.table(topic(ROWS));
        pipeline.from(topic(USES))
                .byKey()
                .join("look-up", table, (use, row) -> use + " " + row.orElse(TableChecker.NO_ROW))
                .to(TableChecker.JOINED);
        if (usesChanges) {
            table.changes()
                    .<String>process("list", (_, row, _, out) -> out.accept(row.orElse(TableChecker.NO_ROW)))
                    .to(TableChecker.CHANGES);
        }
        return pipeline.job();
    }

    private Stage.Builder<String, String> topic(String name) {
        return Job.reading(name, Codecs.STRING, Codecs.STRING).partitionedBy(scenario.partitioner());
    }

    @Override
    void play() {
        LOG.info("seed {}: {} keys, changes {}, {}", seed, keys, usesChanges, scenario);
        watch();
        writeThePast();
        // Only keys with odd numbers change from now on, so each of these has one right answer.
        IntStream.iterate(0, key -> key < keys, key -> key + 2).forEach(key -> use(key, "early"));

        cluster.start();
        // A load is prepared when the job is created, so a level that is raised later would be of no use.
        cluster.unpinFeatureLevel();
        nemesis.start();
        operator.start();
        long calmNanos = timeline().now() + scenario.stormNanos();
        while (timeline().now() < calmNanos) {
            timeline().runFor(scenario.stormNanos() / 100);
            change(dice.below(keys / 2) * 2 + 1, timeline().wallMillis());
            perhapsCutOrJoin();
            followAdviceIfRefused();
        }
        calm();
        patience.await("the early uses", () -> {
            followAdviceIfRefused();
            return checker.missingResult(usesChanges);
        });
        // By now the status is younger than the last change.
        timeline().runFor(5 * Timeline.SECONDS);
        patience.await("the table to catch up", this::findBusyRange);
        IntStream.range(0, keys).forEach(key -> use(key, "last"));
        patience.await("the last uses", () -> checker.missingResult(usesChanges));
    }

    private void watch() {
        // The operator's order to trim what has been read goes to this topic, and so does nothing here.
        kafka.grow(Ledger.INPUT, scenario.partitions());
        FenceChecker fences =
                new FenceChecker(world.coverage(), new OwnershipChecker(world.coverage(), nemesis::onMove));
        fences.listen(this::onDecision);
        kafka.observe(fences);
        kafka.observe(checker);
        cluster.tap(this::hinder);
        cluster.overhearControllers((_, message) -> {
            if (!created && message.toString().contains("--accept-old-rows")) {
                refusal = Optional.of(message.toString());
            }
        });
    }

    private void onDecision(ControlEvent event) {
        created |= event instanceof ControlEvent.Created;
        if (event instanceof ControlEvent.Closed(Checkpoint closing)) {
            if (closing.offset() > PreloadOffsets.FIRST && PreloadOffsets.contains(closing.offset())) {
                world.coverage()
                        .reached(
                                closing.source().leads().isEmpty()
                                        ? TableSituation.RANGE_CLOSED_WITHIN_A_PRELOAD_FILE
                                        : TableSituation.JOINED_RANGE_CLOSED_WITHIN_A_PRELOAD_FILE);
            } else if (closing.offset() > 0 && closing.source().loadEnd() > 0) {
                world.coverage().reached(TableSituation.RANGE_CLOSED_WHILE_LOADING);
            }
        }
    }

    private void writeThePast() {
        kafka.setTombstoneRetentionMillis(RETENTION_MILLIS);
        long millis = timeline().wallMillis() - 10 * RETENTION_MILLIS;
        int growths = dice.pick(List.of(0, 0, 1, 1, 2, 3));
        for (int era = 0; era <= growths; era++) {
            if (era > 0) {
                kafka.grow(ROWS, kafka.partitions(ROWS).size() + dice.between(1, 2));
            }
            for (int left = dice.between(keys / 2, 2 * keys); left > 0; left--) {
                change(dice.below(keys), millis++);
            }
        }
        if (growths > 0) {
            world.coverage().reached(growths == 1 ? TableSituation.GREW_ONCE : TableSituation.GREW_SEVERAL_TIMES);
        }
    }

    private void change(int key, long millis) {
        String row = "v" + versions++
                + "-".repeat(dice.below(Math.min(1000, scenario.settings().commitBytes() / 8)));
        sendRow("k" + key, Optional.of(row).filter(_ -> dice.chance(0.7)), millis);
    }

    private void sendRow(String key, Optional<String> row, long millis) {
        checker.onChange(key, row);
        produce(ROWS, key, row, millis);
    }

    private void use(int key, String name) {
        checker.onUse("k" + key, name);
        produce(USES, "k" + key, Optional.of(name), timeline().wallMillis());
    }

    private void produce(String topic, String key, Optional<String> value, long millis) {
        List<SimPartition> partitions = kafka.partitions(topic);
        Entry entry = new Entry(
                Codecs.STRING.encode(key), value.map(Codecs.STRING::encode).orElse(null), List.of());
        partitions.get(scenario.partitionOf(key, partitions.size())).produce(List.of(entry), millis, 0);
    }

    /** The operator's own orders seldom meet a range of the table while it reads its preload file. */
    private void perhapsCutOrJoin() {
        List<RangeStatus> loading = operator.status().stream()
                .flatMap(status -> status.ranges().stream())
                .filter(range -> PreloadOffsets.contains(range.offset()))
                .toList();
        if (!loading.isEmpty() && dice.chance(0.2)) {
            Range range = dice.pick(loading).range();
            operator.client()
                    .command(
                            range.slice().equals(Slice.ALL)
                                    ? new Command.Split(Optional.of(range.toString()))
                                    : new Command.Merge(Optional.of((long) range.partition())),
                            _ -> {});
        }
    }

    private void followAdviceIfRefused() {
        if (refusal.isEmpty()) {
            return;
        }
        if (!compacted) {
            throw new Violation("P5", "a table that has never been compacted was refused: " + refusal.get());
        }
        world.coverage().reached(TableSituation.START_REFUSED_FOR_OLD_ROWS);
        IntStream.range(0, keys)
                .forEach(key ->
                        sendRow("k" + key, checker.rowOf("k" + key), timeline().wallMillis()));
        cluster.controllers().forEach(Machine::kill);
        cluster.controllers().forEach(cluster::boot);
        refusal = Optional.empty();
    }

    private void calm() {
        LOG.info("the faults stop");
        storming = false;
        operator.stop();
        nemesis.stop();
        cluster.machines().forEach(machine -> machine.loop().setWallSkewMillis(0));
    }

    private Optional<String> findBusyRange() {
        return operator.status()
                .filter(JobStatus::running)
                .map(status -> status.ranges().stream()
                        .filter(range -> range.lag() != 0)
                        .findAny()
                        .map(RangeStatus::toString))
                .orElse(Optional.of(
                        "the job is not running well: " + operator.status().map(JobStatus::problems)));
    }

    /** Draws the load out, so that the storm meets it, and holds elections between its reads. */
    @SuppressWarnings("unchecked") // The last argument of both methods is their callback.
    private Ports hinder(Machine machine, Ports ports) {
        Function<Object, Consumer<Object>> delayed = then -> result ->
                ports.loop().schedule(storming ? slowReadNanos : 0, () -> ((Consumer<Object>) then).accept(result));
        Log log = proxy(Log.class, (_, method, arguments) -> {
            if (method.getName().equals("readOn")
                    && arguments[0] instanceof Partition read
                    && read.topic().equals(ROWS)) {
                perhapsElect(kafka.partitions(ROWS).get(read.index()), (long) arguments[1], machine);
                arguments[4] = machine.workerId() == null ? arguments[4] : delayed.apply(arguments[4]);
            }
            return method.invoke(ports.log(), arguments);
        });
        Tasks tasks = proxy(Tasks.class, (_, method, arguments) -> {
            if (arguments[0] == Tasks.Kind.REMOTE_READ) {
                Consumer<Object> then = (Consumer<Object>) arguments[2];
                arguments[2] = (Consumer<Object>) result ->
                        (result instanceof Result.Ok<?>(Records _) ? delayed.apply(then) : then).accept(result);
            }
            return method.invoke(ports.tasks(), arguments);
        });
        return new Ports(
                ports.loop(),
                log,
                ports.network(),
                tasks,
                ports.disk(),
                ports.store(),
                ports.random(),
                ports.witness());
    }

    private void perhapsElect(SimPartition partition, long offset, Machine reader) {
        if (!storming
                || electionsLeft == 0
                || offset == 0
                || offset >= partition.extent().end()
                || !dice.chance(electionChance)) {
            return;
        }
        electionsLeft--;
        world.coverage()
                .reached(
                        reader.workerId() == null
                                ? TableSituation.REPLICA_CHANGED_UNDER_THE_CONTROLLER
                                : TableSituation.REPLICA_CHANGED_UNDER_A_WORKER);
        if (dice.chance(0.5)) {
            compacted = true;
            partition.electCleanedReplica(timeline().wallMillis() - RETENTION_MILLIS);
        } else {
            partition.electUncleanedReplica();
        }
    }

    private static <T> T proxy(Class<T> port, InvocationHandler handler) {
        return port.cast(Proxy.newProxyInstance(port.getClassLoader(), new Class<?>[] {port}, handler));
    }
}
