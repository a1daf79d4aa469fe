package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Remedy;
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
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SkippedWindowTest {
    private static final Output<String, Long> STARTS = Output.appends("starts", Codecs.STRING, Codecs.LONG);

    private final Scenario scenario = Scenario.ofFleet(2);
    private final World world = World.create(new Dice(1).fork());
    private final Cluster cluster = new Cluster(world, scenario, _ -> job());
    private final List<Long> starts = new ArrayList<>();

    @Test
    void skippingTheTimersOfSomeSlidingWindowsKeepsTheOthers() {
        Trace.silence();
        cluster.kafka().observe((partition, _, record) -> {
            if (partition.topic().equals(STARTS.topic())) {
                starts.add(Codecs.LONG.decode(record.value(), 0, Long.BYTES));
            }
        });
        cluster.start();
        Operator operator = new Operator(world, scenario, cluster, Optional::empty);
        operator.client().command(new Command.Rescale(1), _ -> {});
        runSeconds(5);
        send(45);
        send(1_000);

        for (int skips = 0; skips < 2; skips++) {
            runSeconds(10);
            operator.client().remedy(new Remedy.SkipRecord(blockedSite(operator), false, false), true, _ -> {});
        }
        runSeconds(10);

        assertThat(starts).containsExactly(20L, 30L, 40L);
    }

    /** Five windows hold each event, and the code after them throws for the first two. */
    private static Job job() {
        Pipeline pipeline = new Pipeline();
        pipeline.from(Job.reading("in", Codecs.STRING, Codecs.LONG)
                        .eventTime(EventTime.of(Long::longValue, Duration.ZERO).lateTo("late")))
                .byKey()
                .window(Windows.sliding(Duration.ofMillis(50), Duration.ofMillis(10)))
                .aggregate("w", Aggregate.count())
                .map(window -> {
                    if (window.startMillis() < 20) {
                        throw new IllegalStateException("not this one");
                    }
                    return window.startMillis();
                })
                .to(STARTS);
        return pipeline.job();
    }

    private CallSite blockedSite(Operator operator) {
        List<Result<JobStatus>> answers = new ArrayList<>();
        operator.client().status(answers::add);
        runSeconds(1);
        List<CallSite> sites = ((Result.Ok<JobStatus>) answers.getFirst())
                .value().ranges().stream()
                        .flatMap(range -> range.blockedOn().stream())
                        .toList();
        assertThat(sites).as("the windows that block").hasSize(1);
        return sites.getFirst();
    }

    private void send(long millis) {
        Entry record = new Entry(Codecs.STRING.encode("ann"), Codecs.LONG.encode(millis), List.of());
        cluster.kafka()
                .partitions("in")
                .get(scenario.partitionOf("ann"))
                .produce(List.of(record), world.timeline().wallMillis(), 0);
    }

    private void runSeconds(int seconds) {
        world.timeline().runFor(seconds * Timeline.SECONDS);
    }
}
