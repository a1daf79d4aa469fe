package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Timer;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Trace;
import dev.tidewater.verify.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A skip of a timer is for that timer alone, and not for a later one with the same key, time and tag. */
class SkippedTimerTest {
    private static final Output<String, String> OUT = Output.appends("out", Codecs.STRING, Codecs.STRING);
    private static final ValueSpec<String> LAST = new ValueSpec<>("last", Codecs.STRING);

    private final Scenario scenario = Scenario.ofFleet(2);
    private final World world = World.create(new Dice(1).fork());
    private final Cluster cluster = new Cluster(world, scenario, _ -> job());
    private final List<String> rung = new ArrayList<>();
    private int deadLetters;
    private Operator operator;

    @Test
    void aSkipIsSpentAlthoughItsOwnerDiesBeforeItCanSaySo() {
        Trace.silence();
        cluster.kafka().observe((partition, _, record) -> {
            if (partition.topic().equals(OUT.topic())) {
                rung.add(Codecs.STRING.decode(record.value(), 0, record.value().length));
            } else if (partition.topic().equals("bad") && ++deadLetters == 1) {
                cluster.workers().forEach(Machine::kill);
            }
        });
        cluster.start();
        operator = new Operator(world, scenario, cluster, Optional::empty);
        operator.client().command(new Command.Rescale(1), _ -> {});
        runSeconds(5);
        send("poison");
        runSeconds(5);
        Remedy skip = new Remedy.SkipRecord(
                status().ranges().stream()
                        .flatMap(range -> range.blockedOn().stream())
                        .findFirst()
                        .orElseThrow(),
                true,
                false);
        operator.client().remedy(skip, true, _ -> {});
        runSeconds(5);
        assertThat(cluster.workers()).noneMatch(Machine::alive);

        send("sound");
        cluster.workers().forEach(cluster::boot);
        runSeconds(20);
        assertThat(rung).containsExactly("sound");
        assertThat(deadLetters).isOne();

        send("poison");
        runSeconds(5);
        operator.client().remedy(skip, true, _ -> {});
        runSeconds(5);
        assertThat(deadLetters)
                .as("a new order, which one that still stood would have swallowed")
                .isEqualTo(2);
    }

    /** Every event sets the same timer, which is due at once. */
    private static Job job() {
        return Job.reading("in", Codecs.STRING, Codecs.STRING)
                .deadLetters("bad")
                .writing(OUT)
                .onTimer((key, _, context) -> {
                    String last = context.state(LAST).orElse("");
                    if (last.equals("poison")) {
                        throw new IllegalStateException("not this one");
                    }
                    context.emit(OUT, key, last);
                })
                .process((_, value, context) -> {
                    context.state(LAST).set(value);
                    context.timers().set(Timer.inProcessingTime(0));
                });
    }

    private JobStatus status() {
        List<Result<JobStatus>> answers = new ArrayList<>();
        operator.client().status(answers::add);
        runSeconds(1);
        return ((Result.Ok<JobStatus>) answers.getFirst()).value();
    }

    private void send(String value) {
        Entry record = new Entry(Codecs.STRING.encode("ann"), Codecs.STRING.encode(value), List.of());
        cluster.kafka()
                .partitions("in")
                .get(scenario.partitionOf("ann"))
                .produce(List.of(record), world.timeline().wallMillis(), 0);
    }

    private void runSeconds(int seconds) {
        world.timeline().runFor(seconds * Timeline.SECONDS);
    }
}
