package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.controller.storage.ControlCopies;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.wire.FeatureLevels;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Trace;
import dev.tidewater.verify.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Assertions;

/** One worker counts the records of one partition by key, and publishes each count. Nothing happens but what a test does. */
abstract class StagedCounts {
    static final String INPUT = "in";
    static final String REJECTS = "rejects";
    static final Output<String, Long> COUNTS = Output.appends("counts", Codecs.STRING, Codecs.LONG);
    static final int BLOB_BYTES = 5_000;

    private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Codecs.LONG);
    private static final ValueSpec<byte[]> BLOB = new ValueSpec<>("blob", Codecs.BYTES);

    final Scenario scenario;
    final World world = World.create(new Dice(1).fork());
    final Cluster cluster;
    final Operator operator;

    StagedCounts() {
        this(counting());
    }

    StagedCounts(Settings settings) {
        this(counting(), settings);
    }

    StagedCounts(Job job) {
        this(job, Settings.DEFAULTS);
    }

    StagedCounts(Job job, Settings settings) {
        scenario = Scenario.ofFleet(1, settings);
        cluster = new Cluster(world, scenario, _ -> job);
        operator = new Operator(world, scenario, cluster, Optional::empty);
    }

    /** The value "bad" is rejected, and "fill" and "clear" set and delete a blob instead of counting. */
    private static Job counting() {
        return Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .keeping(COUNT, BLOB)
                .writing(COUNTS)
                .deadLetters(REJECTS)
                .process((key, value, context) -> {
                    switch (value) {
                        case "bad" -> throw new BadRecordException("it is bad");
                        case "fill" -> context.state(BLOB).set(blobOf(key));
                        case "clear" -> context.state(BLOB).clear();
                        default -> {
                            long count = context.state(COUNT).orElse(0L) + 1;
                            context.state(COUNT).set(count);
                            context.emit(COUNTS, key, count);
                        }
                    }
                });
    }

    private static byte[] blobOf(String key) {
        byte[] blob = new byte[BLOB_BYTES];
        new Random(key.hashCode()).nextBytes(blob);
        return blob;
    }

    void startOneWorker() {
        Trace.silence();
        cluster.controllers().forEach(cluster::boot);
        cluster.ensureWorkers(1);
        operator.watch();
        rescaleToOne();
    }

    /** Controllers of a build that knows only level 0 create the job, which processes nothing. They then make way for this build. */
    void createAtLevelZero(Runnable meanwhile) {
        Trace.silence();
        cluster.installTidewater(_ -> new FeatureLevels(0, 0));
        cluster.controllers().forEach(cluster::boot);
        pass(15);
        List<Result<JobStatus>> status = new ArrayList<>();
        operator.client().status(status::add);
        pass(1);
        assertThat(((Result.Ok<JobStatus>) status.getFirst())
                        .value()
                        .features()
                        .orElseThrow()
                        .level())
                .isZero();
        meanwhile.run();
        cluster.controllers().forEach(Machine::kill);
        pass(1);
        cluster.installTidewater(_ -> FeatureLevels.OF_THIS_BUILD);
    }

    /** Starts the job, and has it publish the counts 1 and 2. */
    void startAndCountTwo() {
        startOneWorker();
        count(2);
        assertThat(counts()).isEqualTo(upTo(2));
        assertThat(problems()).isEmpty();
    }

    void rescaleToOne() {
        pass(15);
        operator.client().command(new Command.Rescale(1), _ -> {});
        pass(10);
    }

    /** Sends records of one key, a second apart. */
    void count(int records) {
        for (int i = 0; i < records; i++) {
            send("key", "count");
            pass(1);
        }
    }

    void send(String key, String value) {
        Entry record = new Entry(Codecs.STRING.encode(key), Codecs.STRING.encode(value), List.of());
        cluster.kafka()
                .partitions(INPUT)
                .get(scenario.partitionOf(key, cluster.kafka().partitions(INPUT).size()))
                .produce(List.of(record), world.timeline().wallMillis(), 0);
    }

    /** All that the output has ever taken and not lost, whatever retention has deleted. */
    List<Long> counts() {
        List<Long> counts = new ArrayList<>();
        only(COUNTS.topic())
                .showRecords((_, record) -> counts.add(Codecs.LONG.decode(record.value(), 0, record.value().length)));
        return counts;
    }

    static List<Long> upTo(long last) {
        return LongStream.rangeClosed(1, last).boxed().toList();
    }

    List<String> problems() {
        return operator.status()
                .map(job -> job.problems().stream().map(Problem::text).toList())
                .orElse(List.of("no controller gives a status"));
    }

    /** For a loss that the job cannot make good: it must at least not call itself healthy. */
    void assertRightOrUnhealthy(long last) {
        if (problems().isEmpty()) {
            assertThat(counts().toString())
                    .as("the counts of a healthy job")
                    .isEqualTo(upTo(last).toString());
        }
    }

    /** For a fault that should cost only time. */
    void assertRight(long last) {
        assertThat(counts()).as("the counts, with the problems %s", problems()).isEqualTo(upTo(last));
    }

    RemedyAnswer order(Remedy remedy) {
        List<Result<RemedyAnswer>> answers = new ArrayList<>();
        operator.client().remedy(remedy, true, answers::add);
        pass(10);
        return ((Result.Ok<RemedyAnswer>) answers.getFirst()).value();
    }

    /** Takes a savepoint, stops every machine, and leaves nothing else of the job but its results. */
    SavepointId saveAndLoseTheJob() {
        operator.client().save("", _ -> {});
        pass(30);
        List<Result<Response.Saves>> saves = new ArrayList<>();
        operator.client().saves(new Request.DescribeSaves(), saves::add);
        pass(1);
        SavepointId savepoint = ((Result.Ok<Response.Saves>) saves.getFirst())
                .value().latest().stream().findFirst().orElseThrow().id();
        cluster.machines().forEach(Machine::losePower);
        pass(60);
        cluster.kafka().empty(Cluster.TOPICS.control());
        cluster.kafka().empty(Cluster.TOPICS.journal());
        cluster.store().names().removeIf(name -> !name.startsWith("savepoint."));
        return savepoint;
    }

    void restore(SavepointId saved, boolean freshInput) {
        cluster.startFrom(new Origin(saved, JobSchema.of(cluster.job(), List.of()), freshInput, Assertions::fail)
                .allowingRepeats());
        cluster.machines().forEach(cluster::boot);
        rescaleToOne();
        pass(10);
    }

    /** Loses the control log, recovers it from its copy, and loses the journal before any worker has run again. */
    void recoverAndLoseTheJournal() {
        cluster.machines().forEach(Machine::kill);
        cluster.kafka().empty(Cluster.TOPICS.control());
        String copy = cluster.store().names().stream()
                .filter(ControlCopies::isCopy)
                .findFirst()
                .orElseThrow();
        cluster.recover(copy.split("\\.", 2)[0]);
        cluster.controllers().forEach(cluster::boot);
        pass(60);

        cluster.controllers().forEach(Machine::kill);
        cluster.kafka().empty(Cluster.TOPICS.journal());
        cluster.machines().forEach(cluster::boot);
        pass(30);
    }

    void goBackAndCountOne() {
        RemedyAnswer answer = order(new Remedy.ReplaceJournal(true));
        assertThat(answer.kind()).as(answer.text()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        pass(30);
        count(1);
        pass(10);
        assertThat(problems()).isEmpty();
    }

    void restart(List<Machine> machines) {
        machines.forEach(Machine::kill);
        machines.forEach(cluster::boot);
    }

    SimPartition only(String topic) {
        return cluster.kafka().partitions(topic).getFirst();
    }

    void pass(long seconds) {
        world.timeline().runFor(seconds * SECONDS);
    }
}
