package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.engine.controller.graph.Orders;
import dev.tidewater.engine.controller.starts.EndOrder;
import dev.tidewater.engine.controller.starts.InputStarts;
import dev.tidewater.engine.controller.starts.StartAt;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Response;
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
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each of an input's two partitions has a record for each of the seconds 0 to 9 when a job is created that counts them by four seconds. */
class InputEndsTest {
    private static final String INPUT = "numbers";
    private static final String ENDED = "hasEnded=true";
    private static final Output<String, String> COUNTS = Output.appends("counts", Codecs.STRING, Codecs.STRING);

    private final World world = World.create(new Dice(1).fork());
    private final long firstMillis = (world.timeline().wallMillis() / 4_000 - 15) * 4_000;
    private final Job job = counting();
    private final Cluster cluster = new Cluster(world, Scenario.ofFleet(2), _ -> job);
    private final Patience patience = Patience.forSavepoints(world, cluster);
    private final Client client = cluster.connect(new SimLoop(world, "operator"));
    private final List<String> counts = new ArrayList<>();
    private String answer = "";

    InputEndsTest() {
        Trace.silence();
        IntStream.range(0, 10).forEach(this::sendToBoth);
        world.timeline().runFor(Timeline.SECONDS);
        cluster.kafka().observe((partition, _, entry) -> {
            if (partition.topic().equals(COUNTS.topic())) {
                counts.add(new String(Objects.requireNonNull(entry.value()), StandardCharsets.UTF_8));
            }
        });
    }

    @Test
    void offsetsAloneCloseOnlyWhatTheRecordsCloseHoweverLongTheInputIsIdle() {
        Runnable mend = cluster.kafka().takeOffline(COUNTS.topic());
        world.timeline().after(20 * Timeline.SECONDS, mend);

        assertThat(countsUntil(order(Optional.empty(), 10, 7))).containsExactly("0: 8");
    }

    @Test
    void aTimeClosesTheRest() {
        assertThat(countsUntil(order(Optional.of(firstMillis + 12_000), 10, 7)))
                .containsExactly("0: 8", "4: 7", "8: 2");
    }

    @Test
    void aWindowThatReachesPastTheTimeStaysOpen() {
        assertThat(countsUntil(EndOrder.at(firstMillis + 6_000))).containsExactly("0: 8");
    }

    @Test
    void anEndThatCannotBeKeptIsRefused() {
        assertThat(refusalOf(Optional.of(order(Optional.empty(), 3)))).contains("no offset for the partitions [1]");
        assertThat(refusalOf(Optional.of(order(Optional.empty(), 3, 11)))).contains("which runs from 0 to 10");
        assertThat(refusalOf(Optional.of(EndOrder.at(firstMillis + 3_600_000)))).contains("may yet be sent");

        assertThat(countsUntil(EndOrder.at(firstMillis + 4_000))).containsExactly("0: 8");
    }

    @Test
    void theEndIsKeptWithoutTheOptionAndCannotBeChanged() {
        restartWith(Optional.of(EndOrder.at(firstMillis + 12_000)));
        awaitAnswer("until=Optional[", client::status);
        this.<Response.Saves>awaitAnswer("takes no savepoint", then -> client.save("label", then));
        sendToBoth(10);
        assertThat(refusalOf(Optional.of(EndOrder.at(firstMillis + 16_000)))).contains("only a new job takes --until");

        restartWith(Optional.empty());
        runToTheEnd();
        assertThat(counts).containsExactly("0: 8", "4: 8", "8: 4");
    }

    @Test
    void aJobWithoutAnEndCannotBeGivenOne() {
        restartWith(Optional.empty());
        awaitAnswer("until=Optional.empty", client::status);

        assertThat(refusalOf(Optional.of(EndOrder.at(firstMillis)))).contains("this one was created without it");
    }

    private Job counting() {
        Pipeline pipeline = new Pipeline();
        pipeline.from(Job.reading(INPUT, Codecs.STRING, Codecs.LONG)
                        .partitionedBy(Partitioner.NONE)
                        .eventTime(EventTime.<Long>ofRecords(Duration.ZERO)
                                .idleAfter(Duration.ofSeconds(1))
                                .lateTo("late")))
                .keyBy(_ -> "all", Codecs.STRING, Codecs.LONG)
                .window(Windows.tumbling(Duration.ofSeconds(4)))
                .aggregate("count", Aggregate.count())
                .map(window -> (window.startMillis() - firstMillis) / 1_000 + ": " + window.value())
                .to(COUNTS);
        return pipeline.job();
    }

    private static EndOrder order(Optional<Long> millis, long... offsets) {
        StartAt ends = new StartAt.Offsets(
                "the file",
                _ -> IntStream.range(0, offsets.length)
                        .mapToObj(partition -> new StartAt.Offset(partition, offsets[partition], Optional.empty()))
                        .toList());
        return new EndOrder("the file", millis, Map.of(INPUT, ends), Optional.empty());
    }

    private List<String> countsUntil(EndOrder order) {
        restartWith(Optional.of(order));
        runToTheEnd();
        return counts;
    }

    private void runToTheEnd() {
        cluster.ensureWorkers(1);
        cluster.workers().forEach(cluster::boot);
        patience.await("the end", () -> {
            client.command(new Command.Rescale(1), _ -> {});
            client.status(result -> answer = result.toString());
            return answer.contains(ENDED) ? Optional.empty() : Optional.of(answer);
        });
    }

    private String refusalOf(Optional<EndOrder> order) {
        restartWith(order);
        awaitAnswer("Failed[fault=REFUSED", client::status);
        return answer;
    }

    private void restartWith(Optional<EndOrder> order) {
        cluster.machines().forEach(Machine::kill);
        Orders orders = new Orders("", 0, List.of(), InputStarts.NONE, order);
        cluster.deployEach(_ -> new Cluster.Build(job, "", _ -> {}, orders), (_, _) -> {});
        cluster.controllers().forEach(cluster::boot);
        world.timeline().runFor(10 * Timeline.SECONDS);
        answer = "";
    }

    private <T> void awaitAnswer(String awaited, Consumer<Consumer<Result<T>>> question) {
        patience.await(awaited, () -> {
            question.accept(result -> answer = result.toString());
            return answer.contains(awaited) ? Optional.empty() : Optional.of(answer);
        });
    }

    private void sendToBoth(int second) {
        for (int partition = 0; partition < 2; partition++) {
            Entry entry = new Entry(Codecs.STRING.encode("key"), Codecs.LONG.encode((long) second), List.of());
            cluster.kafka().partitions(INPUT).get(partition).produce(List.of(entry), firstMillis + 1_000L * second, 0);
        }
    }
}
