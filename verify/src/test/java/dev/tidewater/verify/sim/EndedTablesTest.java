package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.engine.controller.graph.Orders;
import dev.tidewater.engine.controller.starts.EndOrder;
import dev.tidewater.engine.controller.starts.InputStarts;
import dev.tidewater.engine.controller.starts.StartAt;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.verify.sim.check.Patience;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.ports.SimLoop;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Trace;
import dev.tidewater.verify.sim.world.World;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A job with an end copies a table. Before the job is created, compaction has left a harmless gap there. */
class EndedTablesTest {
    private static final String TABLE = "names";
    private static final String ENDED = "hasEnded=true";
    private static final String BLOCKED = "where --until ends that topic";
    private static final long HOUR_MILLIS = 3_600_000;
    private static final Output<String, String> ROWS = Output.upserts("rows", Codecs.STRING, Codecs.STRING);

    private final World world = World.create(new Dice(1).fork());
    private final Job job = copying();
    private final Cluster cluster = new Cluster(world, Scenario.ofFleet(1), _ -> job);
    private final Client client = cluster.connect(new SimLoop(world, "operator"));
    private final List<String> rows = new ArrayList<>();
    private String status = "";

    EndedTablesTest() {
        Trace.silence();
        send("ann", "replaced");
        send("ann", "ann's");
        send("bob", "bob's");
        compact();
        cluster.kafka().observe((partition, _, entry) -> {
            if (partition.topic().equals(ROWS.topic())) {
                rows.add(new String(Objects.requireNonNull(entry.value()), StandardCharsets.UTF_8));
            }
        });
    }

    @Test
    void aTablePassesAGapIfNothingFollowsItsEnd() {
        create(Map.of());

        assertThat(run()).contains(ENDED);
        assertThat(rows).containsExactlyInAnyOrder("ann's", "bob's");
    }

    @Test
    void aTablePassesAGapIfWhatFollowsItsEndIsTooYoungForCompaction() {
        cluster.kafka().setCompactionLagMillis(HOUR_MILLIS);
        create(Map.of());
        send("bob", "too late");

        assertThat(run()).contains(ENDED);
        assertThat(rows).containsExactlyInAnyOrder("ann's", "bob's");
    }

    @Test
    void aTableStopsAtARowThatWasReplacedBehindItsEnd() {
        create(Map.of());
        send("bob", "too late");
        compact();

        assertThat(run()).contains(BLOCKED).doesNotContain(ENDED);
    }

    @Test
    void aLagThatIsRaisedAfterTheCreationExcusesNoGap() {
        cluster.kafka().setCompactionLagMillis(500);
        create(Map.of());
        send("bob", "too late");
        compact();
        cluster.kafka().setCompactionLagMillis(HOUR_MILLIS);

        assertThat(run()).contains(BLOCKED).doesNotContain(ENDED);
    }

    @Test
    void noLagExcusesAGapBeforeEarlierOffsets() {
        send("bob", "too late");
        compact();
        cluster.kafka().setCompactionLagMillis(HOUR_MILLIS);
        create(Map.of(
                TABLE, new StartAt.Offsets("the file", _ -> List.of(new StartAt.Offset(0, 3, Optional.empty())))));

        assertThat(run()).contains(BLOCKED).doesNotContain(ENDED);
    }

    private static Job copying() {
        Pipeline pipeline = new Pipeline();
        pipeline.table(Job.reading(TABLE, Codecs.STRING, Codecs.STRING)).to(ROWS);
        return pipeline.job();
    }

    private void create(Map<String, StartAt> offsets) {
        EndOrder order = new EndOrder("latest", Optional.empty(), offsets, Optional.of(new StartAt.Latest()));
        Orders orders = new Orders("", 0, List.of(), InputStarts.NONE, Optional.of(order));
        cluster.deployEach(_ -> new Cluster.Build(job, "", _ -> {}, orders), (_, _) -> {});
        cluster.controllers().forEach(cluster::boot);
        awaitStatus(() -> {}, "until=Optional[");
    }

    private String run() {
        cluster.ensureWorkers(1);
        cluster.workers().forEach(cluster::boot);
        awaitStatus(() -> client.command(new Command.Rescale(1), _ -> {}), ENDED, BLOCKED);
        return status;
    }

    private void awaitStatus(Runnable meanwhile, String... either) {
        Patience.forSavepoints(world, cluster).await(String.join(" or ", either), () -> {
            meanwhile.run();
            client.status(result -> status = result.toString());
            return Optional.of(status).filter(_ -> Arrays.stream(either).noneMatch(status::contains));
        });
    }

    private void send(String key, String row) {
        Entry entry = new Entry(Codecs.STRING.encode(key), Codecs.STRING.encode(row), List.of());
        cluster.kafka()
                .partitions(TABLE)
                .getFirst()
                .produce(List.of(entry), world.timeline().wallMillis(), 0);
        world.timeline().runFor(Timeline.SECONDS);
    }

    private void compact() {
        cluster.kafka().partitions(TABLE).getFirst().compactByKey();
    }
}
