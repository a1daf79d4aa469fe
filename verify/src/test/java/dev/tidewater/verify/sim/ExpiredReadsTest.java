package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyState;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Scan;
import dev.tidewater.engine.protocol.Selection;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.clients.WholeScan;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Trace;
import dev.tidewater.verify.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ExpiredReadsTest {
    private static final MapSpec<String, Boolean> SEEN = new MapSpec<>("seen", Codecs.STRING, Codecs.BOOLEAN);
    private static final byte[] KEY = Codecs.STRING.encode("ann");

    private final Scenario scenario = Scenario.ofFleet(2);
    private final World world = World.create(new Dice(1).fork());
    private Cluster cluster;
    private Operator operator;

    /** The sweep at 64 s deletes the first entry, and the next is not before 72 s. The second entry ends at 66 s. */
    @ParameterizedTest
    @EnumSource
    void aReadDoesNotShowAnEntryThatHasExpiredAndIsNotYetDeleted(Timer.Domain domain) {
        start(job(domain));
        send("first");
        runSeconds(2);
        send("second");
        runSeconds(66);
        send("third");
        runSeconds(1);

        assertThat(read(Optional.empty())).asString().isEqualTo("[third=true]");

        byte[] start = CellNames.startOf("seen.ttl");
        JobSchema.Formats formats =
                JobSchema.formatsOf(cluster.job().stages().getFirst().states().getFirst());
        for (int limit : List.of(10, 1)) {
            assertThat(namesOf(start, limit, formats)).containsExactly("third");

            Selection cells = new Selection(start, CellNames.endOfState(start), limit, formats);
            WholeScan scan = new WholeScan(operator.client(), new Scan("in", cells, new byte[0]));
            runSeconds(1);
            assertThat(scan.obstacle()).isEmpty();
            assertThat(scan.found().orElseThrow().values())
                    .containsExactly(WholeScan.cellsIn(read(Optional.of(cells))));
        }
    }

    /** The sweep at 320 s deletes the first entry, and the next is not before 360 s. The second entry ends at 325 s. */
    @Test
    void norDoesOneInALaterStageOfAnIdleJob() {
        Pipeline pipeline = new Pipeline();
        pipeline.from(Job.reading("in", Codecs.STRING, Codecs.STRING)
                        .eventTime(EventTime.<String>ofRecords(Duration.ofSeconds(1))
                                .idleAfter(Duration.ofSeconds(1))))
                .keyBy(_ -> "ann", Codecs.STRING, Codecs.STRING)
                .<String>process(
                        "later", (_, value, context, _) -> context.state(SEEN).put(value, true))
                .inStage(stage -> stage.expiring(SEEN, new Ttl(Timer.Domain.EVENT_TIME, Duration.ofSeconds(320)))
                        .answering(ExpiredReadsTest::entries))
                .to(StagedChange.BILLS);
        start(pipeline.job());
        send("first");
        runSeconds(5);
        send("second");
        runSeconds(318);
        assertThat(read(Optional.empty())).asString().isEqualTo("[second=true]");
        runSeconds(7);

        assertThat(read(Optional.empty())).asString().isEqualTo("[]");
    }

    private void start(Job job) {
        Trace.silence();
        cluster = new Cluster(world, scenario, _ -> job);
        cluster.start();
        operator = new Operator(world, scenario, cluster, Optional::empty);
        operator.client().command(new Command.Rescale(1), _ -> {});
        runSeconds(5);
    }

    private static byte[] entries(String key, KeyState state) {
        return Codecs.STRING.encode(state.state(SEEN).entries().toString());
    }

    private List<String> namesOf(byte[] start, int limit, JobSchema.Formats formats) {
        CellReader cells = new CellReader()
                .reset(read(Optional.of(new Selection(start, CellNames.endOfState(start), limit, formats))));
        List<String> names = new ArrayList<>();
        while (cells.next()) {
            assertThat(cells.valueLength()).as("an entry, and not a next").isPositive();
            names.add(Codecs.STRING.decode(cells.name(), start.length, cells.nameLength() - start.length));
        }
        return names;
    }

    private static Job job(Timer.Domain domain) {
        return Job.reading("in", Codecs.STRING, Codecs.STRING)
                .eventTime(EventTime.ofRecords(Duration.ZERO))
                .expiring(SEEN, new Ttl(domain, Duration.ofSeconds(64)))
                .answering(ExpiredReadsTest::entries)
                .process((_, value, context) -> context.state(SEEN).put(value, true));
    }

    private byte[] read(Optional<Selection> cells) {
        List<Result<ReadAnswer>> answers = new ArrayList<>();
        operator.client()
                .read(new Request.Read(cluster.job().stages().getLast().name(), KEY, cells, false), answers::add);
        runSeconds(1);
        return ((Result.Ok<ReadAnswer>) answers.getFirst()).value().view().orElseThrow();
    }

    private void send(String value) {
        Entry record = new Entry(KEY, Codecs.STRING.encode(value), List.of());
        cluster.kafka()
                .partitions("in")
                .get(scenario.partitionOf("ann"))
                .produce(List.of(record), world.timeline().wallMillis(), 0);
    }

    private void runSeconds(int seconds) {
        world.timeline().runFor(seconds * Timeline.SECONDS);
    }
}
