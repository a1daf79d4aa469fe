package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Table;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Trace;
import dev.tidewater.verify.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A job shaped like a billing run: state by meter, a join by customer, and then state under two more keys, with windows. Time is virtual, so only waits count. */
class StagesInAGrowTest {
    private static final Output<String, Long> SENT = Output.appends("sent", Codecs.STRING, Codecs.LONG);
    private static final int CUSTOMERS = 500;

    private final Scenario scenario = Scenario.ofFleet(6);
    private final World world = World.create(new Dice(1).fork());
    private final Cluster cluster = new Cluster(world, scenario, _ -> job());
    private LongSummaryStatistics latencies = new LongSummaryStatistics();

    @Test
    void aGrowHoldsUpNoEventForLong() {
        Trace.silence();
        cluster.kafka().observe((partition, _, record) -> {
            if (partition.topic().equals(SENT.topic())) {
                latencies.accept(nowMillis() - Codecs.LONG.decode(record.value(), 0, Long.BYTES));
            }
        });
        cluster.start();
        Operator operator = new Operator(world, scenario, cluster, Optional::empty);
        world.timeline().runFor(2 * Timeline.SECONDS);
        operator.client().command(new Command.Rescale(2), _ -> {});
        world.timeline().runFor(3 * Timeline.SECONDS);
        sendFor(5_000);
        LongSummaryStatistics calm = sendFor(3_000);

        List<Result<?>> verdicts = new ArrayList<>();
        operator.client().command(new Command.Rescale(3), verdicts::add);
        LongSummaryStatistics growing = sendFor(3_000);

        assertThat(verdicts).singleElement().isInstanceOf(Result.Ok.class);
        assertThat(growing.getCount()).isGreaterThan(2_900);
        assertThat(growing.getMax() - calm.getMax()).isLessThan(100);
    }

    private static Job job() {
        Pipeline pipeline = new Pipeline();
        Table<String, Long> customers = pipeline.table(topic("customers"));
        Flow<String, Long> joined = pipeline.from(topic("usage"))
                .byKey()
                .reduce("meter", (_, latest) -> latest)
                .keyBy(sent -> "c" + sent % CUSTOMERS, Codecs.STRING, Codecs.LONG)
                .join("with-customer", customers, (sent, _) -> sent);
        Flow<String, Long> billed = latestBy("invoice", CUSTOMERS, latestBy("price", 5, joined));
        latestBy("region", 8, billed).to(SENT);
        return pipeline.job();
    }

    private static Flow<String, Long> latestBy(String name, int keys, Flow<String, Long> flow) {
        KeyedFlow<String, Long> keyed = flow.keyBy(sent -> "k" + sent % keys, Codecs.STRING, Codecs.LONG);
        Flow<String, Long> latest = keyed.reduce(name, (_, sent) -> sent);
        latest.chained()
                .window(Windows.tumbling(Duration.ofMillis(500)))
                .aggregate(name + "-counts", Aggregate.count());
        return latest;
    }

    private static Stage.Builder<String, Long> topic(String name) {
        return Job.reading(name, Codecs.STRING, Codecs.LONG)
                .eventTime(EventTime.<Long>ofRecords(Duration.ofSeconds(1)).lateTo("late"));
    }

    /** An event each millisecond. Returns the latencies of the results that have come meanwhile. */
    private LongSummaryStatistics sendFor(int millis) {
        latencies = new LongSummaryStatistics();
        for (int i = 0; i < millis; i++) {
            send("usage", "m" + nowMillis() * 7919 % 2_500);
            if (nowMillis() % 21 == 0) {
                send("customers", "c" + nowMillis() % CUSTOMERS);
            }
            world.timeline().runFor(Timeline.MILLIS);
        }
        return latencies;
    }

    private void send(String topic, String key) {
        List<Entry> records = List.of(new Entry(Codecs.STRING.encode(key), Codecs.LONG.encode(nowMillis()), List.of()));
        cluster.kafka().partitions(topic).get(scenario.partitionOf(key)).produce(records, nowMillis(), 0);
    }

    private long nowMillis() {
        return world.timeline().wallMillis();
    }
}
