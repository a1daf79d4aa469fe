package dev.tidewater.verify.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Header;
import dev.tidewater.api.Job;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.verify.sim.jobs.Spellings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A re-keyed stage holds a record that comes just after a change of a broadcast table. Its function then refuses that record, or throws. */
class HeldDeadLettersTest extends StagedPrices {
    private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Codecs.LONG);

    private long sentMillis;

    HeldDeadLettersTest() {
        super(Job.reading(INPUT, Spellings.ANY_CASE, Codecs.STRING)
                .keeping(COUNT)
                .readingBroadcast(PRICES)
                .writing(COUNTS)
                .deadLetters(REJECTS)
                .process((key, value, context) -> {
                    switch (value) {
                        case "bad" -> throw new BadRecordException("it is bad");
                        case "poison" -> throw new IllegalStateException("a bug");
                        default ->
                            context.emit(
                                    COUNTS, key, priceOf(context.rows(PRICES).get("key")));
                    }
                }));
    }

    @Test
    void aRefusedRecordsLetterIsTheSendersRecord() {
        sendAfterAChange("bad");

        assertThat(letters()).containsExactly(letterOf("bad", "it is bad"));
    }

    @Test
    void theStatusNamesARecordThatThrowsAndItsSkipGivesTheSameLetter() {
        sendAfterAChange("poison");
        CallSite site = operator.status().orElseThrow().workers().stream()
                .flatMap(worker -> worker.ranges().stream())
                .flatMap(range -> range.blockedOn().stream())
                .findAny()
                .orElseThrow();
        assertThat(site.isTimer()).as("whether the record was held").isTrue();
        assertThat(problems())
                .anyMatch(text -> text.contains("the record that was sent to partition 0 at offset 1"))
                .noneMatch(text -> text.contains("Timer["));

        order(new Remedy.SkipRecord(site, true, false));
        use("key");
        pass(20);

        assertThat(letters()).containsExactly(letterOf("poison", "an operator skipped it"));
        assertHealthyWith(2L);
    }

    private void sendAfterAChange(String value) {
        produce(ROWS, 2, 0);
        sentMillis = world.timeline().wallMillis() - 7;
        Entry record =
                new Entry(Codecs.STRING.encode("KeY"), Codecs.STRING.encode(value), List.of(new Header("trace", "t1")));
        only(INPUT).produce(List.of(record), sentMillis, 0);
        pass(5);
    }

    private String letterOf(String value, String reason) {
        return "KeY|%s|trace=t1|reason=%s|partition=0|offset=1|record-timestamp=%d"
                .formatted(value, reason, sentMillis);
    }

    private List<String> letters() {
        List<String> letters = new ArrayList<>();
        only(REJECTS).showRecords((_, letter) -> {
            List<String> parts =
                    new ArrayList<>(List.of(new String(letter.key(), UTF_8), new String(letter.value(), UTF_8)));
            letter.headers().stream()
                    .filter(header -> !header.name().startsWith("tidewater"))
                    .forEach(header -> parts.add(header.name() + "=" + new String(header.bytes(), UTF_8)));
            letters.add(String.join("|", parts));
        });
        return letters;
    }
}
