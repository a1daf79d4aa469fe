package dev.tidewater.testkit;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.OnFailure;
import dev.tidewater.api.Output;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Windows;
import java.time.Duration;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One record that is bad, or whose time cannot be right, must not harm the others. */
class WrongTimesTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final long DAY = Duration.ofDays(1).toMillis();
    private static final Output<String, Long> COUNTS = Output.appends("counts", Codecs.STRING, Codecs.LONG);
    private static final EventTime<Long> BY_FIELD = EventTime.of(Long::longValue, Duration.ZERO);

    @ParameterizedTest
    @EnumSource
    void aRecordWithAMissingOrUndecodableKeyMovesNoWatermark(Disruption disruption) {
        JobHarness job = counting(BY_FIELD, _ -> true, disruption);

        job.input("in", Codecs.BYTES, Codecs.LONG)
                .send(null, NOW + 5_000)
                .send(new byte[0], NOW + 5_000)
                .send(new byte[] {(byte) 0xff}, NOW + 5_000);

        assertThat(job.takeRejects("bad")).hasSize(3);
        assertThatGoodEventsCount(job);
    }

    @Test
    void aValueThatCannotBeDecodedMovesNoWatermarkThatGoesByKafkasTimestamps() {
        JobHarness job = counting(EventTime.ofRecords(Duration.ZERO), _ -> true, Disruption.NONE);

        job.input("in", Codecs.STRING, Codecs.STRING).send("eve", "no", NOW + 5_000);

        assertThat(job.takeRejects("bad")).hasSize(1);
        assertThatGoodEventsCount(job);
    }

    @ParameterizedTest
    @EnumSource
    void aTimeInMicrosecondsThatTheJobRejectsMovesNoWatermark(Disruption disruption) {
        JobHarness job = counting(BY_FIELD, millis -> millis < 2 * NOW, disruption);

        in(job).send("eve", NOW * 1000);

        assertThat(job.takeRejects("bad")).hasSize(1);
        assertThatGoodEventsCount(job);
    }

    @ParameterizedTest
    @EnumSource
    void anEventFromTheFutureMakesNoOtherLateAndCountsWhenItsTimeComes(Disruption disruption) {
        JobHarness job = counting(BY_FIELD, _ -> true, disruption);

        in(job).send("eve", NOW + DAY);

        assertThatGoodEventsCount(job);
        job.advance(Duration.ofDays(2));
        in(job).send("bob", job.nowMillis());
        assertThat(job.take(COUNTS)).containsOnlyOnce(entry("eve", 1L));
        assertThat(job.takeRejects("bad")).isEmpty();
    }

    @Test
    void aJobMayGoByTimesThatLieAhead() {
        JobHarness job = counting(BY_FIELD.allowingFutureTimes(), _ -> true, Disruption.NONE);

        in(job).send("ann", NOW + DAY).send("ann", NOW + 2 * DAY, NOW + 2 * DAY);

        assertThat(job.take(COUNTS)).containsExactly(entry("ann", 1L));
    }

    @Test
    void aJobWhoseTimesAllLieAheadIsToldWhyItsWindowsStayOpen() {
        JobHarness job = counting(BY_FIELD, _ -> true, Disruption.NONE);

        assertThatThrownBy(() ->
                        job.atOnce(() -> IntStream.range(0, 10).forEach(i -> in(job).send("ann", NOW + DAY + i))))
                .hasMessageContaining("event time waits")
                .hasMessageContaining("allowingFutureTimes()");
    }

    @Test
    void anEventFromTheFutureExpiresNoState() {
        ValueSpec<Long> count = new ValueSpec<>("count", Codecs.LONG);
        JobHarness job = JobHarness.start(() -> Job.reading("in", Codecs.STRING, Codecs.LONG)
                .eventTime(BY_FIELD)
                .deadLetters("bad")
                .expiring(count, Ttl.inEventTime(Duration.ofHours(1)))
                .process((_, _, context) ->
                        context.state(count).set(context.state(count).orElse(0L) + 1)));
        job.advanceTo(NOW);

        in(job).send("ann", NOW).send("bob", NOW).send("ann", NOW + DAY);
        in(job).send("ann", NOW + 1).send("bob", NOW + 1);

        assertThat(job.state("in", "ann", count)).isEqualTo(2);
        assertThat(job.state("in", "bob", count)).isEqualTo(2);
        assertThat(job.takeRejects("bad")).hasSize(1);
    }

    @Test
    void aRecordOfTodayThatTheJobRejectsMakesNoEventOfABackfillLate() {
        JobHarness job = counting(BY_FIELD, millis -> millis < NOW, Disruption.NONE);

        in(job).send("eve", NOW).send("ann", NOW - DAY);

        assertThat(job.takeRejects("bad")).hasSize(1);
        int late = job.takeRejects("late").size();
        assertThat(late).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRecordOfTodayOnWhichTheFunctionOrACodecFailsMakesNoEventOfABackfillLate(boolean inCodec) {
        JobHarness job = JobHarness.start(() -> Job.reading("in", Codecs.STRING, Codecs.LONG)
                .eventTime(BY_FIELD.lateTo("late"))
                .deadLetters("bad")
                .onFailure(inCodec ? OnFailure.HOLD : OnFailure.DEAD_LETTER)
                .writing(COUNTS)
                .process((key, millis, context) ->
                        context.emit(COUNTS, millis < NOW ? key : "😀".substring(0, inCodec ? 1 : 3), 1L)));

        in(job).send("eve", NOW).send("ann", NOW - DAY);

        assertThat(job.takeRejects("bad")).hasSize(1);
        assertThat(job.take(COUNTS)).containsExactly(entry("ann", 1L));
    }

    @ParameterizedTest
    @EnumSource
    void aRejectedRecordOfTodayInTheMiddleOfABackfillClosesNoWindow(Disruption disruption) {
        JobHarness job = counting(BY_FIELD, millis -> millis < NOW, disruption);

        in(job).send("ann", NOW - DAY)
                .send("eve", NOW)
                .send("ann", NOW - DAY + 1)
                .send("ann", NOW - 1);

        assertThat(job.takeRejects("bad")).hasSize(1);
        assertThat(job.takeRejects("late")).isEmpty();
        assertThat(job.take(COUNTS)).containsExactly(entry("ann", 2L));
    }

    @ParameterizedTest
    @EnumSource
    void aRejectedRecordThatIsOnlySecondsAheadMovesNoWatermark(Disruption disruption) {
        JobHarness job = counting(BY_FIELD, millis -> millis != NOW + 5_000, disruption);

        in(job).send("ann", NOW).send("eve", NOW + 5_000).send("ann", NOW + 1).send("ann", NOW + 1_000);

        assertThat(job.takeRejects("bad")).singleElement().asString().doesNotContain("watermark");
        assertThat(job.takeRejects("late")).isEmpty();
        assertThat(job.take(COUNTS)).containsExactly(entry("ann", 2L));
    }

    @Test
    void aRejectedRecordMovesNoWatermarkOfAJobThatAllowsFutureTimes() {
        JobHarness job = counting(BY_FIELD.allowingFutureTimes(), millis -> millis < NOW + DAY, Disruption.NONE);

        in(job).send("eve", NOW + DAY);

        assertThat(job.takeRejects("bad")).hasSize(1);
        assertThatGoodEventsCount(job);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 20})
    void aRecordOfTodayWhoseOutputNoTopicCouldTakeMakesNoEventOfABackfillLate(int parts) {
        Output<String, byte[]> out = Output.appends("out", Codecs.STRING, Codecs.BYTES);
        JobHarness job = JobHarness.start(() -> Job.reading("in", Codecs.STRING, Codecs.LONG)
                .eventTime(BY_FIELD.lateTo("late"))
                .deadLetters("bad")
                .onFailure(OnFailure.DEAD_LETTER)
                .writing(out)
                .process((key, millis, context) -> IntStream.range(0, parts)
                        .forEach(_ -> context.emit(out, key, new byte[millis < NOW ? 1 : (10 << 20) / parts]))));

        in(job).send("eve", NOW).send("ann", NOW - DAY);

        assertThat(job.takeRejects("bad")).hasSize(1);
        assertThat(job.takeRejects("late")).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void aRecordOfTodayThatTheJobRejectsByItsKeysStateMakesNoEventOfABackfillLate(Disruption disruption) {
        Duration step = Duration.ofSeconds(5);
        JobHarness job =
                backfillWithAnOutlier(EventTime.of(Long::longValue, step).steppingAtMost(step), disruption);

        assertThat(job.takeRejects("bad")).hasSize(1);
        assertThat(job.takeRejects("late")).isEmpty();
        in(job).send("ann", NOW - DAY);
        assertThat(job.takeRejects("late")).as("one that is late indeed").hasSize(1);
    }

    @Test
    void withNoLimitOnAStepThatRecordsDeadLetterSaysThatItHasMovedTheWatermark() {
        JobHarness job = backfillWithAnOutlier(BY_FIELD, Disruption.NONE);

        assertThat(job.takeRejects("bad")).singleElement().asString().contains("has moved the watermark");
        assertThat(job.takeRejects("late")).hasSize(89);
    }

    @ParameterizedTest
    @EnumSource
    void aRecordOfTodayThatIsTheFirstOfABackfillMakesNoEventLate(Disruption disruption) {
        JobHarness job = counting(BY_FIELD.steppingAtMost(Duration.ofSeconds(5)), _ -> true, disruption);

        in(job).send("eve", NOW).send("ann", NOW - DAY).send("bob", NOW - DAY + 6_000);
        assertThat(job.takeRejects("late")).isEmpty();

        in(job).send("ann", NOW - 2 * DAY);
        assertThat(job.takeRejects("late")).as("one that is late indeed").hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void anAncientRecordAmongAPartitionsFirstDoesNotKeepItsWatermarkBehind(int place) {
        JobHarness job = counting(BY_FIELD.steppingAtMost(Duration.ofSeconds(5)), _ -> true, Disruption.CRASH);

        IntStream.range(0, 4).forEach(i -> in(job).send("ann", i == place ? 0 : NOW + i));
        job.takeRejects("late");
        in(job).send("bob", NOW - DAY);

        assertThat(job.takeRejects("late")).hasSize(1);
    }

    @Test
    void stepsGoOnFromWhereIdlenessHasLeftTheWatermark() {
        JobHarness job = counting(
                BY_FIELD.steppingAtMost(Duration.ofSeconds(5)).idleAfter(Duration.ofMinutes(1)),
                _ -> true,
                Disruption.NONE);
        in(job).send("ann", NOW);
        job.advanceTo(NOW + DAY);
        assertThat(job.take(COUNTS)).containsExactly(entry("ann", 1L));

        in(job).send("bob", NOW + DAY).send("ann", NOW + DAY + 1_000);

        assertThat(job.take(COUNTS)).containsExactly(entry("bob", 1L));
    }

    @Test
    void twentySecondsAreEnoughToPassAShortIdleTimeoutAtANewOwner() {
        JobHarness job = counting(BY_FIELD.idleAfter(Duration.ofSeconds(5)), _ -> true, Disruption.CRASH);
        in(job).send("ann", NOW - 10_000).send("ann", NOW - 10_000);

        job.advance(Duration.ofSeconds(20));

        assertThat(job.take(COUNTS)).containsExactly(entry("ann", 2L));
    }

    @Test
    void aStepOfNothingIsRefused() {
        assertThatThrownBy(() -> BY_FIELD.steppingAtMost(Duration.ZERO)).hasMessageContaining("could never move");
    }

    @ParameterizedTest
    @EnumSource
    void aRecordWithNoKafkaTimestampIsBadWhereThatTellsTheTime(Disruption disruption) {
        JobHarness job = counting(EventTime.ofRecords(Duration.ZERO), _ -> true, disruption);

        in(job).send("eve", NOW, EventTime.NO_TIMESTAMP);

        assertThat(job.takeRejects("bad")).singleElement().asString().contains("no Kafka timestamp", "LogAppendTime");
        assertThatGoodEventsCount(job);
    }

    @Test
    void aRecordWithNoKafkaTimestampCountsWhereAFieldTellsTheTime() {
        JobHarness job = counting(BY_FIELD.aheadAtMost(Duration.ZERO), _ -> true, Disruption.NONE);

        in(job).send("ann", NOW, EventTime.NO_TIMESTAMP).send("ann", NOW + 1_000, EventTime.NO_TIMESTAMP);

        assertThat(job.take(COUNTS)).containsExactly(entry("ann", 1L));
    }

    /** A hundred records of yesterday, a second apart, but for the eleventh. That is of today, and its key's state exposes it. */
    private static JobHarness backfillWithAnOutlier(EventTime<Long> time, Disruption disruption) {
        ValueSpec<Long> last = new ValueSpec<>("last", Codecs.LONG);
        JobHarness job = JobHarness.start(
                () -> Job.reading("in", Codecs.STRING, Codecs.LONG)
                        .eventTime(time.lateTo("late"))
                        .deadLetters("bad")
                        .keeping(last)
                        .process((_, millis, context) -> {
                            if (millis - context.state(last).orElse(millis) > DAY / 2) {
                                throw new BadRecordException("it is too long after its key's last");
                            }
                            context.state(last).set(millis);
                        }),
                disruption);
        job.advanceTo(NOW);
        job.atOnce(() -> IntStream.range(0, 10).forEach(i -> in(job).send("eve", NOW - DAY + i * 1_000L)));
        in(job).send("eve", NOW);
        job.atOnce(() -> IntStream.range(11, 100).forEach(i -> in(job).send("ann", NOW - DAY + i * 1_000L)));
        return job;
    }

    private static void assertThatGoodEventsCount(JobHarness job) {
        in(job).send("ann", NOW, NOW).send("ann", NOW + 1, NOW + 1).send("ann", NOW + 1_000, NOW + 1_000);
        assertThat(job.takeRejects("late")).isEmpty();
        assertThat(job.take(COUNTS)).containsExactly(entry("ann", 2L));
    }

    private static Input<String, Long> in(JobHarness job) {
        return job.input("in", Codecs.STRING, Codecs.LONG);
    }

    /** Counts each key's events by the second. An event is its time. */
    private static JobHarness counting(EventTime<Long> time, LongPredicate check, Disruption disruption) {
        JobHarness job = JobHarness.start(
                () -> {
                    Pipeline pipeline = new Pipeline();
                    pipeline.from(Job.reading("in", Codecs.STRING, Codecs.LONG)
                                    .eventTime(time.lateTo("late"))
                                    .deadLetters("bad"))
                            .filter(millis -> {
                                if (!check.test(millis)) {
                                    throw new BadRecordException("the time is wrong");
                                }
                                return true;
                            })
                            .byKey()
                            .window(Windows.tumbling(Duration.ofSeconds(1)))
                            .aggregate("count", Aggregate.count())
                            .map(window -> window.value())
                            .to(COUNTS);
                    return pipeline.job();
                },
                disruption);
        job.advanceTo(NOW);
        return job;
    }
}
