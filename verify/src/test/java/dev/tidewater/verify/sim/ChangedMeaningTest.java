package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.engine.controller.starts.InputStarts;
import dev.tidewater.verify.sim.world.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A join as of event time holds an amount in euros, and the next graph counts in cents. An event is its own time and its own amount. */
class ChangedMeaningTest {
    private static final List<String> NEW_WORKERS = List.of("new1", "new2");
    private static final Amounts EUROS = new Amounts('e', Set.of());

    private final StagedChange job = new StagedChange(billing(1, EUROS), billing(1, EUROS));

    @BeforeEach
    void holdAnAmount() {
        job.start(NEW_WORKERS.size());
        job.send("uses", "ann", "7");
        job.world.timeline().runFor(5 * Timeline.SECONDS);
    }

    /** New code that only computes the same amounts in another way looks no different, and must be let in. */
    @Test
    void underTheSameFormatTheNewCodeTakesAHeldRecordAsItIs() {
        job.offer(billing(100, EUROS), List.of(), InputStarts.NONE, NEW_WORKERS);
        job.await("the change", job::hasChanged);

        assertFinalBills("7 cents");
    }

    @Test
    void aNewFormatIsRefusedWhileItCannotReadTheOld() {
        job.offer(billing(100, new Amounts('c', Set.of())), List.of(), InputStarts.NONE, NEW_WORKERS);
        job.await("the refusal", () -> job.operator.status().toString().contains("amounts/e"));

        assertFinalBills("7 euros");
    }

    @Test
    void oneThatReadsTheOldConvertsWhatIsHeld() {
        job.offer(billing(100, new Amounts('c', Set.of(EUROS.format()))), List.of(), InputStarts.NONE, NEW_WORKERS);
        job.await("the change", job::hasChanged);

        assertFinalBills("700 cents");
    }

    private void assertFinalBills(String... bills) {
        for (String topic : List.of("uses", "plans")) {
            IntStream.range(0, 20).forEach(key -> job.send(topic, "last" + key, "900"));
        }
        job.world.timeline().runFor(30 * Timeline.SECONDS);
        assertThat(job.bills).containsExactly(bills);
    }

    private static Job billing(long factor, Amounts codec) {
        Pipeline pipeline = new Pipeline();
        Flow<String, Long> amounts = pipeline.from(timed("uses"))
                .map(Long::parseLong)
                .filter(euros -> euros < 100)
                .map(euros -> factor * euros);
        amounts.byKey(codec)
                .joinAsOf(
                        "billed",
                        pipeline.table(timed("plans")),
                        (amount, _) -> amount + (factor == 1 ? " euros" : " cents"))
                .to(StagedChange.BILLS);
        if (factor != 1) {
            amounts.keyBy(_ -> "all", Codecs.STRING, Codecs.LONG).reduce("added", Long::sum);
        }
        return pipeline.job();
    }

    private static Stage.Builder<String, String> timed(String topic) {
        return Job.reading(topic, Codecs.STRING, Codecs.STRING)
                .eventTime(EventTime.<String>of(Long::parseLong, Duration.ZERO).lateTo("late"));
    }

    /** Writes the first letter of its unit before an amount. */
    private record Amounts(char unit, Set<String> olderFormats) implements Codec<Long> {
        @Override
        public byte[] encode(Long amount) {
            return Codecs.STRING.encode("" + unit + amount);
        }

        @Override
        public Long decode(byte[] bytes, int offset, int length) {
            long amount = Long.parseLong(Codecs.STRING.decode(bytes, offset + 1, length - 1));
            return bytes[offset] == unit ? amount : 100 * amount;
        }

        @Override
        public String format() {
            return "amounts/" + unit;
        }

        @Override
        public Map<String, Long> examples() {
            return Map.of("nothing", 0L);
        }
    }
}
