package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Job;
import dev.tidewater.api.Service;
import dev.tidewater.api.ServiceException;
import dev.tidewater.api.Timer;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.protocol.Command;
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
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each event says which count it must find. However often and however early it is run, it must be shown no other. */
class RehearsalTest {
    private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Codecs.LONG);
    private static final Service<String, String> SLOW = Service.of("slow", word -> word);

    private final Scenario scenario = Scenario.ofFleet(1);
    private final World world = World.create(new Dice(1).fork());
    private final Job job = Job.reading("in", Codecs.STRING, Codecs.STRING)
            .deadLetters("rejects")
            .onTimer((_, _, context) -> context.state(COUNT).set(100L))
            .process((_, event, context) -> process(event, context));
    private final Cluster cluster = new Cluster(world, scenario, _ -> job);
    private final List<String> runs = new ArrayList<>();

    @Test
    void laterEventsRunOverTheWritesOfEarlierOnesAndAgainInTheirTurn() {
        runBehindAWaitingCall("add 0", "add 1", "add 2");

        assertThat(runs).containsExactly("add 0", "add 1", "add 2", "add 1", "add 2");
    }

    @Test
    void noneRunsOverTheWritesOfOneThatIsRejected() {
        runBehindAWaitingCall("add 0", "reject 1", "add 1");

        assertThat(runs).containsExactly("add 0", "reject 1", "reject 1", "add 1");
    }

    @Test
    void noneRunsBeforeATimerThatAnEarlierOneSets() {
        runBehindAWaitingCall("add 0", "alarm 1", "add 100");

        assertThat(runs).containsExactly("add 0", "alarm 1", "alarm 1", "add 100");
    }

    @Test
    void oneThatEndedBeforeAnEarlierOneRetiredIsRunAgain() {
        runBehindAWaitingCall("add 0", "note");

        assertThat(runs).containsExactly("note", "add 0", "note");
    }

    @Test
    void noneRunsOverTheWritesOfOneThatOnlyPeeked() {
        runBehindAWaitingCall("add 0", "note", "add 1");

        assertThat(runs).containsExactly("note", "add 0", "note", "add 1");
    }

    private void runBehindAWaitingCall(String... events) {
        Trace.silence();
        cluster.start();
        Operator operator = new Operator(world, scenario, cluster, Optional::empty);
        world.timeline().runFor(5 * Timeline.SECONDS);
        operator.client().command(new Command.Rescale(1), _ -> {});
        // Only a key whose read has waited is rehearsed, so this one's count is to be only on the disk.
        send("key", "begin");
        world.timeline()
                .runFor(scenario.settings().snapshotAge().plusSeconds(10).toNanos());
        cluster.workers().forEach(Machine::kill);
        cluster.workers().forEach(cluster::boot);
        world.timeline().runFor(30 * Timeline.SECONDS);
        send("other", "wait");
        for (String event : events) {
            send("key", event);
        }
        world.timeline().runFor(120 * Timeline.SECONDS);
    }

    private void process(String event, Context context) {
        if (event.equals("wait")) {
            IntStream.range(0, 20).forEach(_ -> takeTime(context));
            return;
        }
        if (event.equals("begin")) {
            context.state(COUNT).set(0L);
            return;
        }
        if (event.equals("note")) {
            // It reads no state, so even a peek runs to its end.
            runs.add(event);
            return;
        }
        String verb = event.substring(0, event.indexOf(' '));
        long count = context.state(COUNT).orElse(0L);
        runs.add(verb + " " + count);
        context.state(COUNT).set(count + 1);
        if (verb.equals("alarm")) {
            context.timers().set(new Timer(Timer.Domain.PROCESSING_TIME, 0, ""));
        } else if (verb.equals("reject")) {
            throw new BadRecordException("it is meant to be");
        }
    }

    private static void takeTime(Context context) {
        try {
            context.call(SLOW, "word");
        } catch (ServiceException _) {
            // A failure takes time too.
        }
    }

    private void send(String key, String event) {
        Entry entry = new Entry(Codecs.STRING.encode(key), Codecs.STRING.encode(event), List.of());
        cluster.kafka()
                .partitions("in")
                .getFirst()
                .produce(List.of(entry), world.timeline().wallMillis(), 0);
    }
}
