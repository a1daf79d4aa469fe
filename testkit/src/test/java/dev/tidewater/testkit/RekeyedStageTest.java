package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Header;
import dev.tidewater.api.InputRecord;
import dev.tidewater.api.Job;
import dev.tidewater.api.OnFailure;
import dev.tidewater.api.Output;
import dev.tidewater.api.OutputRecord;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.ProcessFunction;
import dev.tidewater.api.flow.Table;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.codecs.JsonCodec;
import dev.tidewater.engine.keyspace.Keys;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A new job's first stage gives all spellings of a key one state, and shows its code each record as the sender wrote it. */
class RekeyedStageTest {
    record Meter(int site, int unit) {}

    private static final int PARTITIONS = 2;
    private static final Codec<Meter> JSON = JsonCodec.of(Meter.class);
    private static final String OWN = "{\"site\":1,\"unit\":2}";
    private static final String OTHER = spellingIn(1 - partitionOf(OWN, PARTITIONS), PARTITIONS);
    private static final ValueSpec<Long> TOTAL = new ValueSpec<>("total", Codecs.LONG);
    private static final Output<Meter, String> OUT = Output.appends("out", JSON, Codecs.STRING);

    private JobHarness harness;
    private Input<String, Long> readings;

    @ParameterizedTest
    @EnumSource(Disruption.class)
    void spellingsInDifferentPartitionsShareStateThatIsNotDeclaredAndATombstone(Disruption disruption) {
        start(
                () -> reading().takingTombstones().writing(OUT).process((key, value, context) -> {
                    context.state(TOTAL)
                            .set(value == null ? 0 : context.state(TOTAL).orElse(0L) + value);
                    context.emit(OUT, key, "" + context.state(TOTAL).get());
                }),
                disruption);

        readings.send(OWN, 10L).send(OTHER, 10L).send(OTHER, null).send(OWN, 1L);

        assertThat(results()).containsExactly("10", "20", "0", "1");
        assertThat(harness.state("readings", new Meter(1, 2), TOTAL)).isEqualTo(1);
    }

    @Test
    void theFunctionSeesTheSendersRecord() {
        start(() -> reading().writing(OUT).process((key, _, context) -> {
            InputRecord sent = context.inputRecord().orElseThrow();
            context.emit(OUT, key, sent + " at " + context.timestampMillis());
        }));
        List<Header> headers = List.of(new Header("trace", "t"), new Header("empty", (byte[]) null));

        readings.send(OWN, 1L, 5).send(OTHER, 1L, 6).send(OTHER, 1L, 7, headers);

        assertThat(results())
                .last()
                .isEqualTo(new InputRecord("readings", partitionOf(OTHER, PARTITIONS), 1, 7, headers) + " at 7");
    }

    @Test
    void aDeadLetterHasTheSendersBytes() {
        start(() -> reading()
                .deadLetters("rejects")
                .onFailure(OnFailure.DEAD_LETTER)
                .process((_, _, context) -> {
                    throw new IllegalStateException(
                            "it was " + context.state(TOTAL).get());
                }));

        readings.send(OTHER, 7L);

        assertThat(harness.takeRejects("rejects"))
                .map(letter -> letter.key(Codecs.STRING) + "=" + letter.value(Codecs.LONG))
                .containsExactly(OTHER + "=7");
    }

    @Test
    void aRecordThatTheFunctionRefusesMovesNoWatermark() {
        start(() -> timed().deadLetters("rejects").writing(OUT).process((key, value, context) -> {
            if (value < 0) {
                throw new BadRecordException("it is negative");
            }
            add(key, value, context);
        }));

        readings.send(OTHER, -1L, 50_000).send(OTHER, 1L, 1000).send(OWN, 2L, 1000);

        assertThat(results()).containsExactly("1", "3");
        assertThat(harness.takeRejects("rejects")).hasSize(1);
        assertThat(harness.takeRejects("late")).isEmpty();
    }

    @Test
    void aFunctionForLateEventsHasTheKeysState() {
        start(() -> timed().writing(OUT)
                .onLate((key, value, context) -> add(key, 100 * value, context))
                .process(RekeyedStageTest::add));

        readings.send(OWN, 1L, 1000).send(OTHER, 2L, 9000).send(OTHER, 3L, 2000);

        assertThat(results()).containsExactly("1", "3", "303");
        assertThat(harness.takeRejects("late"))
                .map(letter -> letter.key(Codecs.STRING))
                .containsExactly(OTHER);
    }

    @Test
    void anEventIsLateByItsOwnPartition() {
        start(() -> reading()
                .eventTime(EventTime.ofRecords(Duration.ZERO))
                .writing(OUT)
                .process((key, _, context) ->
                        context.emit(OUT, key, "" + context.timers().isLate(context.timestampMillis()))));

        readings.send(OTHER, 1L, 9000).send(OTHER, 1L, 2000).send(OWN, 1L, 2000);

        assertThat(results()).containsExactly("false", "true", "false");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andIsLateEventSaysSo(boolean allowsLateness) {
        EventTime<Long> time = EventTime.ofRecords(Duration.ZERO);
        start(() -> reading()
                .eventTime(allowsLateness ? time.lateTo("late").allowingLateness(Duration.ofMinutes(1)) : time)
                .writing(OUT)
                .process((key, _, context) -> context.emit(OUT, key, "" + context.isLateEvent())));

        readings.send(OTHER, 1L, 9000).send(OTHER, 1L, 2000).send(OWN, 1L, 2000);

        assertThat(results()).containsExactly("false", "true", "false");
    }

    @Test
    void stateKeepsItsTimeToLive() {
        start(() -> reading()
                .expiring(TOTAL, Ttl.inProcessingTime(Duration.ofSeconds(10)))
                .writing(OUT)
                .process(RekeyedStageTest::add));

        readings.send(OWN, 1L).send(OTHER, 2L);
        assertThat(harness.state("readings", new Meter(1, 2), TOTAL)).isEqualTo(3);
        harness.advance(Duration.ofMinutes(1));
        readings.send(OTHER, 4L);

        assertThat(results()).containsExactly("1", "3", "4");
    }

    @Test
    void aWindowWithUpdatesIsCorrectedByALateRecord() {
        start(() -> {
            Pipeline pipeline = new Pipeline();
            pipeline.from(reading()
                            .eventTime(EventTime.<Long>ofRecords(Duration.ZERO)
                                    .lateTo("late")
                                    .allowingLateness(Duration.ofMinutes(1))))
                    .byKey()
                    .window(Windows.tumbling(Duration.ofSeconds(5)))
                    .withUpdates()
                    .aggregate("sum", Aggregate.sum(value -> value))
                    .filter(window -> window.value() > 0)
                    .map(window -> "" + window.value())
                    .to(OUT);
            return pipeline.job();
        });

        readings.send(OWN, 1L, 1000).send(OTHER, 0L, 9000).send(OTHER, 2L, 2000);
        readings.send(OWN, 0L, 20_000).send(OTHER, 0L, 20_000);

        assertThat(results()).containsExactly("1", "3");
    }

    @Test
    void aWindowHasAllSpellings() {
        start(() -> {
            Pipeline pipeline = new Pipeline();
            pipeline.from(timed())
                    .byKey()
                    .window(Windows.tumbling(Duration.ofSeconds(5)))
                    .aggregate("sum", Aggregate.sum(value -> value))
                    .map(window -> "" + window.value())
                    .to(OUT);
            return pipeline.job();
        });

        readings.send(OWN, 1L, 1000).send(OWN, 0L, 9000).send(OTHER, 2L, 2000).send(OTHER, 0L, 9000);

        assertThat(results()).containsExactly("3");
    }

    @Test
    void aStreamWithStateOfItsOwnWaitsForItsTableAndSeesItsBroadcastRows() {
        BroadcastTable<String, String> units = new BroadcastTable<>("units", Codecs.STRING, Codecs.STRING);
        start(() -> {
            Pipeline pipeline = new Pipeline();
            Table<Meter, String> owners = pipeline.table(Job.reading("owners", JSON, Codecs.STRING));
            pipeline.from(reading())
                    .byKey()
                    .reduce("sum", Long::sum)
                    .join(units, _ -> "unit", (total, unit) -> total + unit.orElse(""))
                    .byKey(Codecs.STRING)
                    .join("owner", owners, (total, owner) -> total + " of " + owner.orElse("nobody"))
                    .to(OUT);
            return pipeline.job();
        });
        Input<String, String> owners = harness.input("owners", Codecs.STRING, Codecs.STRING);
        harness.input("units", Codecs.STRING, Codecs.STRING).send("unit", "Wh");

        harness.atOnce(() -> {
            readings.send(OWN, 1L);
            owners.send(OTHER, "ann");
        });
        readings.send(OTHER, 2L);
        owners.send(OWN, null);
        readings.send(OTHER, 3L);

        assertThat(results()).containsExactly("1Wh of ann", "3Wh of ann", "6Wh of nobody");
    }

    @Test
    void timersInEventTimeKeepTheirPlaceAmongEventsAndAnotherSpellingWaits() {
        start(() -> timed().deadLetters("rejects")
                .onFailure(OnFailure.DEAD_LETTER)
                .writing(OUT)
                .onTimer((key, timer, context) -> context.emit(OUT, key, "timer " + timer.atMillis()))
                .process((_, _, context) -> context.timers().set(Timer.inEventTime(context.timestampMillis() + 10))));

        readings.send(OWN, 1L, 1000).send(OWN, 1L, 2000);

        assertThat(results()).containsExactly("timer 1010");
        assertThatThrownBy(() -> readings.send(OTHER, 1L, 3000))
                .hasMessageContainingAll("--same-key-bytes readings", "inTimeOrder()");
    }

    @Test
    void inTimeOrderSuchAFunctionTakesAnySpelling() {
        ProcessFunction<Meter, Long, String> silence = new ProcessFunction<>() {
            @Override
            public void process(Meter key, Long value, Context context, Consumer<String> out) {
                context.timers().cancel(Timer.inEventTime(context.state(TOTAL).orElse(0L)));
                context.state(TOTAL).set(context.timestampMillis() + 1500);
                context.timers().set(Timer.inEventTime(context.timestampMillis() + 1500));
            }

            @Override
            public void onTimer(Meter key, Timer timer, Context context, Consumer<String> out) {
                out.accept("silent at " + timer.atMillis());
            }
        };
        start(() -> {
            Pipeline pipeline = new Pipeline();
            pipeline.from(timed())
                    .byKey()
                    .inTimeOrder()
                    .process("silence", silence)
                    .toRecords(OUT, OutputRecord::of);
            return pipeline.job();
        });

        readings.send(OWN, 1L, 1000).send(OWN, 1L, 9000).send(OTHER, 1L, 2000).send(OTHER, 1L, 9000);

        assertThat(results()).containsExactly("silent at 3500");
    }

    @Test
    void theCorrectionsOfAWindowThatCannotMergeNeverGoBack() {
        assertThat(correctionsOfTwoSpellings()).hasSize(3).isSorted().endsWith(112L);
    }

    @Test
    void eachOfThemAddsOneRecord() {
        assertThat(correctionsOfTwoSpellings()).containsExactly(11L, 12L, 112L);
    }

    /** Both spellings are late in their own partitions, and a third partition keeps their window open. */
    private List<Long> correctionsOfTwoSpellings() {
        harness = JobHarness.start(
                () -> {
                    Pipeline pipeline = new Pipeline();
                    pipeline.from(reading()
                                    .eventTime(EventTime.<Long>ofRecords(Duration.ZERO)
                                            .allowingLateness(Duration.ofSeconds(10))
                                            .lateTo("late")))
                            .filter(value -> value > 0)
                            .byKey()
                            .window(Windows.tumbling(Duration.ofMillis(100)))
                            .withUpdates()
                            .aggregate("window", Aggregate.of(Codecs.LONG, () -> 0L, Long::sum))
                            .map(update -> "" + update.value())
                            .to(OUT);
                    return pipeline.job();
                },
                Disruption.NONE,
                3);
        readings = harness.input("readings", Codecs.STRING, Codecs.LONG);
        List<String> spellings = IntStream.range(0, 3)
                .mapToObj(partition -> spellingIn(partition, 3))
                .toList();
        readings.send(spellings.get(2), 1L, 10);
        readings.send(spellings.get(0), 0L, 300).send(spellings.get(0), 0L, 300).send(spellings.get(1), 0L, 300);
        readings.send(spellings.get(0), 1L, 20).send(spellings.get(1), 10L, 20).send(spellings.get(0), 100L, 20);
        readings.send(spellings.get(2), 0L, 300);
        return results().stream().skip(1).map(Long::valueOf).toList();
    }

    private void start(Supplier<Job> jobs) {
        start(jobs, Disruption.NONE);
    }

    private void start(Supplier<Job> jobs, Disruption disruption) {
        harness = JobHarness.start(jobs, disruption, PARTITIONS);
        readings = harness.input("readings", Codecs.STRING, Codecs.LONG);
    }

    private List<String> results() {
        return harness.take(OUT).stream().map(Map.Entry::getValue).toList();
    }

    private static void add(Meter key, long value, Context context) {
        context.state(TOTAL).set(context.state(TOTAL).orElse(0L) + value);
        context.emit(OUT, key, "" + context.state(TOTAL).get());
    }

    private static Stage.Builder<Meter, Long> reading() {
        return Job.reading("readings", JSON, Codecs.LONG);
    }

    private static Stage.Builder<Meter, Long> timed() {
        return reading().eventTime(EventTime.<Long>ofRecords(Duration.ZERO).lateTo("late"));
    }

    private static String spellingIn(int partition, int partitions) {
        String spelling = "{\"unit\":2,\"site\":1}";
        while (partitionOf(spelling, partitions) != partition) {
            spelling += " ";
        }
        return spelling;
    }

    private static int partitionOf(String key, int partitions) {
        byte[] bytes = Codecs.STRING.encode(key);
        return Keys.partition(Partitioner.MURMUR2, bytes, 0, bytes.length, partitions);
    }
}
