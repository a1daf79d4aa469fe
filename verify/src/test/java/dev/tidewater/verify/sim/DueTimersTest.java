package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Service;
import dev.tidewater.api.Timer;
import dev.tidewater.engine.keyspace.KeyGroups;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.world.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Timers that are due when they are set, beside calls that wait for a service. */
class DueTimersTest extends StagedSilences {
    private static final Service<String, Boolean> SERVICE = Service.of("service", _ -> true);
    private static final long SERVICE_MILLIS = 100;

    /** A new owner reads a key group's timers a page at a time, so its queue of prompt timers stops just before some of them. */
    @Test
    void aTimerThatIsSetAgainJustAfterItFellDueFiresOnce() {
        jobs = _ -> source.get()
                .writing(OUT)
                .onTimer((key, _, context) -> context.emit(OUT, key, "fired"))
                .process((key, dueMillis, context) -> {
                    if (dueMillis != ECHO) {
                        var _ = context.state(DUE).get() != null && context.call(SERVICE, key);
                        context.state(DUE).set(dueMillis);
                        context.timers().set(Timer.inProcessingTime(dueMillis));
                    }
                });
        beginWithASlowService();
        List<String> keys = IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> "meter " + number)
                .filter(key -> scenario.partitionOf(key) == 0)
                .filter(key -> KeyGroups.of(Keys.hash(Codecs.STRING.encode(key))) == 0)
                .limit(60)
                .toList();
        long firstMillis = now() + 30_000;
        keys.forEach(key -> send(key, firstMillis + 500L * keys.indexOf(key)));
        runSeconds(2);
        cluster.workers().forEach(Machine::kill);
        cluster.workers().forEach(cluster::boot);

        for (String key : keys) {
            long dueMillis = firstMillis + 500L * keys.indexOf(key);
            world.timeline().runFor((dueMillis - SERVICE_MILLIS + 5 - now()) * Timeline.MILLIS);
            sendTogether(key, dueMillis, ECHO, ECHO);
        }
        runSeconds(3);

        assertThat(lines).hasSameSizeAs(keys).doesNotHaveDuplicates();
    }

    /** Simulated time stands still in a step, so the call moves the clocks on. */
    @Test
    void aTimerForThePresentFiresBeforeItsKeysNextEventThoughOneInEventTimeWaitsMeanwhile() {
        jobs = _ -> source.get()
                .eventTime(EventTime.of(Long::longValue, Duration.ZERO))
                .writing(OUT)
                .onTimer((key, timer, context) -> {
                    if (timer.domain() == Timer.Domain.EVENT_TIME) {
                        var _ = context.call(SERVICE, key);
                    } else {
                        context.emit(OUT, key, "timer");
                    }
                })
                .process((key, millis, context) -> {
                    context.emit(OUT, key, "event " + millis);
                    if (millis == 20) {
                        cluster.workers().forEach(worker -> worker.loop().setWallSkewMillis(5));
                        context.timers()
                                .set(Timer.inProcessingTime(context.timers().nowMillis()));
                        context.timers().set(Timer.inEventTime(15));
                    }
                });
        beginWithASlowService();
        // No later call has to wait for its key to be loaded.
        send("ann", 10);
        runSeconds(1);

        sendTogether("ann", 20, 30);
        runSeconds(1);

        assertThat(lines).containsExactly("event 10 ann", "event 20 ann", "timer ann", "event 30 ann");
    }

    private void beginWithASlowService() {
        alsoPrepare = each -> new SteadyServices(each).answerAfter(Duration.ofMillis(SERVICE_MILLIS));
        begin();
    }

    private void sendTogether(String key, long... values) {
        List<Entry> batch = LongStream.of(values)
                .mapToObj(value -> new Entry(Codecs.STRING.encode(key), Codecs.LONG.encode(value), List.of()))
                .toList();
        var _ = cluster.kafka().partitions("in").get(scenario.partitionOf(key)).produce(batch, now(), 0);
    }
}
