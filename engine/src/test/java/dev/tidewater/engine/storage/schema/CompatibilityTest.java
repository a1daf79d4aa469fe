package dev.tidewater.engine.storage.schema;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Output;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class CompatibilityTest {
    private static final Codec<Long> V1 = new Named("n/1", Set.of());
    private static final Codec<Long> V1_READING_V2 = new Named("n/1", Set.of("n/2"));
    private static final Codec<Long> V2 = new Named("n/2", Set.of("n/1"));
    private static final Codec<Long> UNNAMED = new Named("", Set.of());

    private record Named(String format, Set<String> olderFormats) implements Codec<Long> {
        @Override
        public byte[] encode(Long value) {
            return Codecs.LONG.encode(value);
        }

        @Override
        public Long decode(byte[] bytes, int offset, int length) {
            return Codecs.LONG.decode(bytes, offset, length);
        }
    }

    @Test
    void codeMustReadEveryFormatEverWrittenAndNotOnlyTheLast() {
        JobSchema third = keeping(new ValueSpec<>("n", new Named("n/3", Set.of("n/2"))));
        JobSchema second = keeping(new ValueSpec<>("n", V2));

        assertThat(obstacle(third, second)).isEmpty();
        assertThat(obstacle(third, keeping(new ValueSpec<>("n", V1)), second)).contains("stored as 'n/1'");
    }

    @Test
    void aCodecThatNamesNoFormatIsLeftToTheTrial() {
        assertThat(obstacle(keeping(new ValueSpec<>("n", UNNAMED)), keeping(new ValueSpec<>("n", V1))))
                .isEmpty();
        assertThat(obstacle(keeping(new ValueSpec<>("n", V1)), keeping(new ValueSpec<>("n", UNNAMED))))
                .isEmpty();
    }

    @Test
    void stateMayBeAddedButIsLeftBehindOnlyOnAnOperatorsWord() {
        JobSchema with = keeping(new ValueSpec<>("n", V1));

        assertThat(obstacle(with, keeping())).isEmpty();
        assertThat(obstacle(keeping(), with)).contains("--abandon-state n");
        assertThat(obstacle(JobSchema.of(stage().process((_, _, _) -> {}), List.of("n")), with))
                .isEmpty();
    }

    @Test
    void aStateKeepsItsKindAndAMapTheBytesOfItsKeys() {
        assertThat(obstacle(keeping(new ListSpec<>("n", V1)), keeping(new ValueSpec<>("n", V1))))
                .contains("stored as a VALUE");
        assertThat(obstacle(keeping(new MapSpec<>("m", V2, V1)), keeping(new MapSpec<>("m", V1, V1))))
                .contains("keys of format 'n/2'");
    }

    @Test
    void whatDecidesWhereAKeyGoesCannotChange() {
        assertThat(obstacle(schemaOf(stage().partitionedBy(Partitioner.CRC32)), keeping()))
                .contains("CRC32", "MURMUR2");
        assertThat(obstacle(schemaOf(stage().named("other")), keeping())).contains("its stages are [other]");
        assertThat(obstacle(schemaOf(stage().onTimer((_, _, _) -> {})), keeping()))
                .contains("with onTimer");
        assertThat(obstacle(schemaOf(Job.reading("in", Codecs.LONG, Codecs.BYTES)), keeping()))
                .contains("keys of format 'long'");
    }

    @Test
    void aStageMayGainTimersInANewJobButNeverLoseThem() {
        JobSchema timed = schemaOf(stage().onTimer((_, _, _) -> {}));

        assertThat(obstacle(timed, keeping())).contains("would be the first with onTimer");
        assertThat(obstacle(timed, keeping().inheritedBy(timed))).isEmpty();
        assertThat(obstacle(keeping(), timed.inheritedBy(keeping()))).contains("without onTimer");
    }

    @Test
    void recordsBetweenStagesChangeFormatInTwoUpgradesSinceOldCodeStillReceivesThem() {
        assertThat(obstacle(sending(V2), sending(V1))).isEmpty();
        assertThat(Compatibility.ofRecords(sending(V1), sending(V2))).isPresent();
        assertThat(Compatibility.ofRecords(sending(V1), sending(V1_READING_V2))).isEmpty();
        assertThat(Compatibility.ofRecords(sending(V1_READING_V2), sending(V2))).isEmpty();
        assertThat(obstacle(sending(V1), sending(V2))).contains("records of format 'n/2'");
    }

    @Test
    void aTimeToLiveMayChangeItsLengthButNotItsClock() {
        Ttl byEvents = Ttl.inEventTime(Duration.ofDays(1));
        Ttl byTheClock = Ttl.inProcessingTime(Duration.ofDays(1));
        List<Function<Ttl, Stage.Builder<String, byte[]>>> kinds = List.of(
                ttl -> timed().expiring(new ValueSpec<>("n", V1), ttl),
                ttl -> timed().expiring(new ListSpec<>("n", V1), ttl),
                ttl -> timed().expiring(new MapSpec<>("n", Codecs.STRING, V1), ttl));

        for (Function<Ttl, Stage.Builder<String, byte[]>> kind : kinds) {
            Function<Ttl, JobSchema> schema = kind.andThen(CompatibilityTest::schemaOf);
            assertThat(obstacle(schema.apply(byTheClock), schema.apply(byEvents)))
                    .contains("expire in processing time, but it is stored with ends in event time");
            assertThat(obstacle(schema.apply(byEvents), schema.apply(byTheClock)))
                    .contains("expire in event time, but it is stored with ends in processing time");
            assertThat(obstacle(schema.apply(Ttl.inEventTime(Duration.ofDays(2))), schema.apply(byEvents)))
                    .isEmpty();
        }
    }

    @Test
    void theLatenessBeforeATimeToLiveInEventTimeMayOnlyShrink() {
        Ttl byEvents = Ttl.inEventTime(Duration.ofDays(1));
        Ttl byTheClock = Ttl.inProcessingTime(Duration.ofDays(1));

        assertThat(obstacle(lateBy(600, byEvents), lateBy(0, byEvents))).contains("kept for only 0 ms");
        assertThat(obstacle(lateBy(600, byEvents), lateBy(10, byEvents))).contains("kept for only 10000 ms");
        assertThat(obstacle(lateBy(10, byEvents), lateBy(10, byEvents))).isEmpty();
        assertThat(obstacle(lateBy(10, byEvents), lateBy(600, byEvents))).isEmpty();
        assertThat(obstacle(lateBy(600, byTheClock), lateBy(10, byTheClock))).isEmpty();
    }

    private static JobSchema lateBy(int seconds, Ttl ttl) {
        return schemaOf(Job.reading("in", Codecs.STRING, Codecs.BYTES)
                .eventTime(EventTime.<byte[]>ofRecords(Duration.ZERO)
                        .allowingLateness(Duration.ofSeconds(seconds))
                        .lateTo("late"))
                .expiring(new ValueSpec<>("n", V1), ttl));
    }

    private static Stage.Builder<String, byte[]> timed() {
        return stage().eventTime(EventTime.<byte[]>of(_ -> 0, Duration.ZERO).lateTo("late"));
    }

    private static String obstacle(JobSchema reader, JobSchema... writers) {
        return Compatibility.ofState(reader, List.of(writers)).orElse("");
    }

    private static Stage.Builder<String, byte[]> stage() {
        return Job.reading("in", Codecs.STRING, Codecs.BYTES);
    }

    private static JobSchema keeping(StateSpec... states) {
        return schemaOf(stage().keeping(states));
    }

    private static JobSchema schemaOf(Stage.Builder<?, ?> stage) {
        return JobSchema.of(stage.process((_, _, _) -> {}), List.of());
    }

    private static JobSchema sending(Codec<Long> records) {
        Output<String, Long> between = Output.internal("between", Codecs.STRING, records);
        return JobSchema.of(
                stage().writing(between)
                        .process((_, _, _) -> {})
                        .then(Job.reading(between).process((_, _, _) -> {})),
                List.of());
    }
}
