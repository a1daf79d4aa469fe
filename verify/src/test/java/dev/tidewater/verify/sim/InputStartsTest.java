package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Partitioner;
import dev.tidewater.engine.controller.graph.Orders;
import dev.tidewater.engine.controller.starts.InputStarts;
import dev.tidewater.engine.controller.starts.StartAt;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.verify.sim.check.Patience;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.ports.SimLoop;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Trace;
import dev.tidewater.verify.sim.world.World;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each of an input's two partitions has the records 0 to 9, a second apart, when a job that copies it is created. */
class InputStartsTest {
    private static final String INPUT = "numbers";
    private static final Output<String, String> COPIES = Output.appends("copies", Codecs.STRING, Codecs.STRING);
    private static final Job JOB = Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
            .partitionedBy(Partitioner.NONE)
            .writing(COPIES)
            .process((key, value, context) -> context.emit(COPIES, key, value));

    private final World world = World.create(new Dice(1).fork());
    private final Scenario scenario = Scenario.ofFleet(2);
    private final Cluster cluster = new Cluster(world, scenario, _ -> JOB);
    private final Patience patience = Patience.forSavepoints(world, cluster);
    private final Client client = cluster.connect(new SimLoop(world, "operator"));
    private final long firstMillis = world.timeline().wallMillis() - 60_000;
    private final List<String> copies = new ArrayList<>();
    private String answer = "";

    InputStartsTest() {
        Trace.silence();
        IntStream.range(0, 10).forEach(this::sendToBoth);
        world.timeline().runFor(Timeline.SECONDS);
        cluster.kafka().observe((partition, _, entry) -> {
            if (partition.topic().equals(COPIES.topic())) {
                copies.add(new String(Objects.requireNonNull(entry.value()), StandardCharsets.UTF_8));
            }
        });
    }

    @Test
    void latestTakesOnlyWhatComesLater() {
        assertThat(copiesFrom(new StartAt.Latest())).containsExactly("0:10", "1:10");
    }

    @Test
    void eachPartitionStartsAtItsOwnOffset() {
        assertThat(copiesFrom(offsets(10, 8))).containsExactly("0:10", "1:10", "1:8", "1:9");
    }

    @Test
    void offsetsThatDoNotFitTheTopicAreRefused() {
        assertThat(refusalOf(offsets(3))).contains("no offset for the partitions [1] of topic numbers");
        assertThat(refusalOf(offsets(3, 11))).contains("the offset 11 for numbers-1, which runs from 0 to 10");
        assertThat(refusalOf(offsets(3, 3, 3))).contains("that topic has 2 partitions");
        assertThat(refusalOf(new StartAt.Time(firstMillis + 3_600_000))).contains("yet to come");
        cluster.kafka().partitions(INPUT).getFirst().trim(5);
        assertThat(refusalOf(offsets(3, 3))).contains("The records before that are gone");

        assertThat(copiesFrom(offsets(10, 9))).containsExactly("0:10", "1:10", "1:9");
    }

    private static StartAt offsets(long... offsets) {
        return new StartAt.Offsets(
                "the file",
                _ -> IntStream.range(0, offsets.length)
                        .mapToObj(partition -> new StartAt.Offset(partition, offsets[partition], Optional.empty()))
                        .toList());
    }

    private List<String> copiesFrom(StartAt start) {
        restartWith(start, "Planned");
        sendToBoth(10);
        patience.await(
                "the last records",
                () -> copies.containsAll(List.of("0:10", "1:10"))
                        ? Optional.empty()
                        : Optional.of("there are " + copies));
        return copies.stream().sorted().toList();
    }

    private String refusalOf(StartAt start) {
        restartWith(start, Client.REFUSES);
        return answer;
    }

    private void restartWith(StartAt start, String awaited) {
        cluster.machines().forEach(Machine::kill);
        Orders orders = new Orders("", 0, List.of(), new InputStarts(Map.of(INPUT, start), Optional.empty()));
        cluster.deployEach(_ -> new Cluster.Build(JOB, "", _ -> {}, orders), (_, _) -> {});
        cluster.start();
        cluster.workers().forEach(cluster::boot);
        world.timeline().runFor(10 * Timeline.SECONDS);
        answer = "";
        patience.await(awaited, () -> {
            client.command(new Command.Rescale(1), result -> answer = result.toString());
            return answer.contains(awaited) ? Optional.empty() : Optional.of(answer);
        });
    }

    private void sendToBoth(int number) {
        for (int partition = 0; partition < 2; partition++) {
            Entry entry =
                    new Entry(Codecs.STRING.encode("key"), Codecs.STRING.encode(partition + ":" + number), List.of());
            cluster.kafka().partitions(INPUT).get(partition).produce(List.of(entry), firstMillis + 1_000L * number, 0);
        }
    }
}
