package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.engine.controller.graph.Orders;
import dev.tidewater.engine.controller.starts.InputStarts;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.verify.sim.check.Patience;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Trace;
import dev.tidewater.verify.sim.world.World;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A job that copies its uses gains a join with a table, whose topic has long had its rows. */
class AddedJoinTest {
    private static final Output<String, String> BILLS = Output.appends("bills", Codecs.STRING, Codecs.STRING);
    private static final int ROWS = 3_000;

    private final World world = World.create(new Dice(1).fork());
    private final Scenario scenario = Scenario.ofFleet(2);
    private final Cluster cluster = new Cluster(world, scenario, _ -> job(true));
    private final Patience patience = Patience.forSavepoints(world, cluster);
    private final Operator operator = new Operator(world, scenario, cluster, Optional::empty);
    private final List<String> bills = new ArrayList<>();
    private int version = 1;
    private int uses;
    private boolean hasStalled;
    private boolean isSending = true;

    @Test
    void everyUseFromTheChangeOnFindsItsRowThoughTheTableIsSlowToLoad() {
        Trace.silence();
        IntStream.range(0, ROWS).forEach(row -> send("plans", "c" + row, "plan" + row));
        cluster.kafka().observe((partition, _, entry) -> {
            if (partition.topic().equals(BILLS.topic())) {
                bills.add(new String(Objects.requireNonNull(entry.value()), StandardCharsets.UTF_8));
            }
        });
        cluster.overhearControllers((_, message) -> {
            if (!hasStalled
                    && message instanceof Message.Assignment assignment
                    && assignment.layout().graphVersion() > 1) {
                hasStalled = true;
                world.timeline().after(3 * Timeline.SECONDS, cluster.kafka().takeOffline("plans"));
            }
        });
        cluster.deployEach(
                _ -> new Cluster.Build(
                        job(version > 1),
                        "v" + version,
                        _ -> {},
                        new Orders("v" + version, version, List.of(), InputStarts.NONE)),
                (_, _) -> {});
        cluster.start();
        operator.watch();
        await(
                "the workers",
                () -> operator.status().filter(job -> !job.workers().isEmpty()).isPresent());
        operator.client().command(new Command.Rescale(1), _ -> {});
        keepSending();
        await("a bill", () -> !bills.isEmpty());

        version = 2;
        cluster.addWorker("new");
        cluster.controllers().getLast().kill();
        cluster.boot(cluster.controllers().getLast());

        await(
                "the change",
                () -> operator.status().filter(job -> job.stages().size() > 1).isPresent());
        await(
                "joined bills",
                () -> bills.stream().filter(bill -> bill.contains(" ")).count() > 200);
        isSending = false;
        await("every bill", () -> bills.size() >= uses);

        assertThat(hasStalled).isTrue();
        assertThat(bills.stream().map(bill -> bill.split(" ", -1)[0]))
                .doesNotHaveDuplicates()
                .hasSize(uses);
        assertThat(bills).allMatch(bill -> bill.matches("(\\d+)( plan\\1)?"));
    }

    private static Job job(boolean joins) {
        Pipeline pipeline = new Pipeline();
        Flow<String, String> uses = pipeline.from(Job.reading("uses", Codecs.STRING, Codecs.STRING));
        (joins
                        ? uses.byKey()
                                .join(
                                        "with-plan",
                                        pipeline.table(Job.reading("plans", Codecs.STRING, Codecs.STRING)),
                                        (use, plan) -> use + " " + plan.orElse("none"))
                        : uses)
                .to(BILLS);
        return pipeline.job();
    }

    /** From the table's last row backwards, so the first uses need the rows that are read last. */
    private void keepSending() {
        if (isSending) {
            int row = ROWS - ++uses;
            send("uses", "c" + row, String.valueOf(row));
            world.timeline().after(20 * Timeline.MILLIS, this::keepSending);
        }
    }

    private void send(String topic, String key, String value) {
        Entry entry = new Entry(Codecs.STRING.encode(key), Codecs.STRING.encode(value), List.of());
        cluster.kafka()
                .partitions(topic)
                .get(scenario.partitionOf(key))
                .produce(List.of(entry), world.timeline().wallMillis(), 0);
    }

    private void await(String goal, BooleanSupplier reached) {
        patience.await(
                goal,
                () -> reached.getAsBoolean()
                        ? Optional.empty()
                        : Optional.of("the job says " + operator.status().map(JobStatus::problems)));
    }
}
