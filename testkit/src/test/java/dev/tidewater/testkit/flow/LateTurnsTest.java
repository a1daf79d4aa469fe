package dev.tidewater.testkit.flow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.WindowUpdate;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.api.spi.StoredFormats;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.testkit.Disruption;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** What a late record of {@code left} causes must not depend on how far another partition or topic has been read. */
class LateTurnsTest {
    private static final Windows HUNDREDS = Windows.tumbling(Duration.ofMillis(100));

    @ParameterizedTest
    @EnumSource
    void aLateRecordIsACorrectionThoughAnotherPartitionKeepsItsWindowOpen(Disruption disruption) {
        Rig rig = new Rig(
                disruption,
                2,
                pipeline -> joinedUp(Rig.byLetter(left(pipeline)), HUNDREDS).to(Rig.OUT));
        rig.watermark(0).send("left", "k", "a1", 10).send("left", "k", "~", 300);
        rig.send("left", "k", "a2", 30)
                .send("left", "k", "a3", 20)
                .send("left", "k", "a4", 150)
                .send("left", "k", "a5", 140);

        assertThat(rig.watermark(200).results())
                .containsExactly(
                        "a CLOSED a1", "a CORRECTION a1a2", "a CORRECTION a1a2a3", "a CLOSED a4", "a CORRECTION a4a5");
        assertThat(rig.send("left", "k", "a6", 130).results()).containsExactly("a CORRECTION a4a5a6");
    }

    @Test
    void itKeepsItsPlaceInThoseOfItsWindowsThatItWasNotLateFor() {
        Windows sliding = Windows.sliding(Duration.ofMillis(200), Duration.ofMillis(100));
        Rig rig = new Rig(
                Disruption.NONE,
                2,
                pipeline -> joinedUp(Rig.byLetter(left(pipeline)), sliding).to(Rig.OUT));
        rig.watermark(0).send("left", "k", "a1", 110).send("left", "k", "~", 250);
        rig.send("left", "k", "a2", 120).send("left", "k", "a3", 260);

        assertThat(rig.watermark(300).results()).containsExactly("a CLOSED a1", "a CORRECTION a1a2", "a CLOSED a1a2a3");
    }

    @Test
    void soItIsForAnAggregateThatCannotMerge() {
        Rig rig = new Rig(
                Disruption.NONE,
                2,
                pipeline -> Rig.byLetter(left(pipeline))
                        .window(HUNDREDS)
                        .withUpdates()
                        .aggregate("window", Aggregate.<String, String>of(Codecs.STRING, () -> "", String::concat))
                        .map(WindowUpdate::value)
                        .to(Rig.OUT));
        rig.watermark(0).send("left", "k", "a1", 10).send("left", "k", "~", 300).send("left", "k", "a2", 30);
        rig.send("left", "k", "a3", 20).send("left", otherSender(), "a4", 40);

        assertThat(rig.watermark(200).results()).containsExactly("a a1a4", "a a1a4a2", "a a1a4a2a3");
        assertThat(rig.cells("window", "a", StoredFormats.HELD.name())).isZero();
        assertThat(rig.cells("window", "a", "window.updates-100-100-late-1000")).isOne();
    }

    @ParameterizedTest
    @CsvSource({
        "NONE,true,false",
        "NONE,false,false",
        "NONE,true,true",
        "NONE,false,true",
        "MOVE,false,false",
        "CRASH,false,true"
    })
    void soItIsBehindAKeyByAndAnotherOperatorWithState(Disruption disruption, boolean merges, boolean isChained) {
        Aggregate<String, Long> sum = Aggregate.of(Codecs.LONG, () -> 0L, (soFar, value) -> soFar + amountOf(value));
        Rig rig = new Rig(disruption, 2, pipeline -> {
            Flow<String, String> echoed = Rig.byLetter(left(pipeline)).reduce("echo", (_, value) -> value);
            (isChained ? echoed.chained() : echoed.byKey())
                    .window(HUNDREDS)
                    .withUpdates()
                    .aggregate("window", merges ? sum.merging(Long::sum) : sum)
                    .map(update -> update.kind() + " " + update.value())
                    .to(Rig.OUT);
        });
        rig.watermark(0).send("left", "k", "a1", 10).send("left", "k", "~0", 300);
        rig.send("left", "k", "a20", 30).send("left", "k", "a300", 20).send("left", otherSender(), "a4000", 40);

        assertThat(rig.watermark(200).results())
                .containsExactly("a CLOSED 4001", "a CORRECTION 4021", "a CORRECTION 4321");
    }

    @Test
    void aJoinAsOfOnTheWayDoesNotLoseThatItWasLate() {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> joinedUp(
                                Rig.byLetter(left(pipeline))
                                        .reduce("echo", (_, value) -> value)
                                        .byKey()
                                        .joinAsOf("join", pipeline.table(Rig.topic("right")), (value, _) -> value)
                                        .byKey(Codecs.STRING),
                                HUNDREDS)
                        .to(Rig.OUT));
        rig.watermark(0).send("left", "k", "a1", 10).send("left", "k", "~", 300).send("left", "k", "a2", 30);

        assertThat(rig.watermark(400).results()).containsExactly("a CLOSED a1", "a CORRECTION a1a2");
        assertThat(rig.cells("join", "a", "join.waiting-sorted")).isZero();
    }

    @Test
    void thereItsLastResultHasTheRecordsInTheOrderInWhichThatOperatorMadeThem() {
        Rig rig = new Rig(
                Disruption.NONE,
                2,
                pipeline -> joinedUp(
                                Rig.byLetter(left(pipeline))
                                        .aggregate("number", Aggregate.count())
                                        .map(String::valueOf)
                                        .byKey(Codecs.STRING),
                                HUNDREDS)
                        .to(Rig.OUT));
        rig.watermark(0).send("left", "k", "a", 10).send("left", "k", "~", 300);
        rig.send("left", "k", "a", 30).send("left", otherSender(), "a", 40);

        assertThat(rig.watermark(200).results()).containsExactly("a CLOSED 13", "a CORRECTION 123");
    }

    @Test
    void aWindowWithNeitherAMergeNorACodecForItsRecordsAlsoAddsOneRecordInEachCorrection() {
        Rig rig = new Rig(
                Disruption.NONE,
                2,
                pipeline -> Rig.byLetter(left(pipeline))
                        .reduce("echo", (_, value) -> value)
                        .map(LateTurnsTest::amountOf)
                        .chained()
                        .window(HUNDREDS)
                        .withUpdates()
                        .aggregate("window", Aggregate.of(Codecs.LONG, () -> 0L, Long::sum))
                        .map(update -> update.kind() + " " + update.value())
                        .to(Rig.OUT));
        rig.watermark(0).send("left", "k", "a1", 10).send("left", "k", "~0", 300);
        rig.send("left", "k", "a20", 30).send("left", "k", "a300", 20).send("left", otherSender(), "a4000", 40);

        assertThat(rig.watermark(200).results())
                .containsExactly("a CLOSED 4001", "a CORRECTION 4021", "a CORRECTION 4321");
    }

    @ParameterizedTest
    @CsvSource({"NONE,100", "MOVE,3", "CRASH,3"})
    void soItDoesWhenEachLateRecordIsPassed(Disruption disruption, int pairs) {
        Rig rig = new Rig(disruption, 2, pipeline -> chainedSums(pipeline).to(Rig.OUT));
        rig.watermark(0).send("left", "k", "~", 300);
        for (int i = 0; i < pairs; i++) {
            rig.send("left", "k", "a1", 30).send("left", otherSender(), "a1000", 40);
        }

        assertThat(rig.watermark(200).results())
                .isEqualTo(IntStream.rangeClosed(0, pairs)
                        .mapToObj(late -> "a " + (1_000 * pairs + late))
                        .toList());
        assertThat(rig.cells("echo", "a", StoredFormats.HELD.name())).isZero();
    }

    @Test
    void andWhenALateRecordHasItsTurnAheadOfOneThatCameBeforeIt() {
        Rig rig = new Rig(
                Disruption.NONE,
                3,
                pipeline -> chainedSums(pipeline)
                        .byKey(Codecs.STRING)
                        .window(Windows.tumbling(Duration.ofMillis(200)))
                        .withUpdates()
                        .reduce("second", (soFar, next) -> soFar + " " + next)
                        .map(WindowUpdate::value)
                        .to(Rig.OUT));
        rig.watermark(0).send("left", "k", "a1", 10).send("left", "k", "~", 500).send("left", "k", "a20", 30);
        rig.send("left", otherSenderOf(3), "~", 400).send("left", otherSenderOf(3), "a300", 20);

        assertThat(rig.watermark(600).results()).containsExactly("a 1", "a 1 301", "a 1 301 321");
    }

    @Test
    void aCorrectionThatWasLateForASecondWindowIsACorrectionThereToo() {
        Rig rig = new Rig(
                Disruption.NONE,
                2,
                pipeline -> joinedUp(Rig.byLetter(left(pipeline)), HUNDREDS)
                        .byKey(Codecs.STRING)
                        .window(Windows.tumbling(Duration.ofMillis(200)))
                        .withUpdates()
                        .aggregate("second", Aggregate.count())
                        .map(update -> update.kind() + " " + update.value())
                        .to(Rig.OUT));
        rig.watermark(0).send("left", "k", "a1", 10).send("left", "k", "~", 300).send("left", "k", "a2", 30);

        assertThat(rig.watermark(150).watermark(400).results()).containsExactly("a CLOSED 1", "a CORRECTION 2");
    }

    @ParameterizedTest
    @CsvSource({"SOURCE,false", "SOURCE,true", "KEY_BY,false", "KEY_BY,true", "ERASED,false", "ERASED,true"})
    void anErasureDropsTheLateResultsOfAWindowWhicheverTopicIsAhead(String place, boolean isTableBehind) {
        Rig rig = new Rig(Disruption.NONE, 2, pipeline -> {
            KeyedFlow<String, String> keyed = switch (place) {
                case "SOURCE" -> left(pipeline).byKey();
                case "KEY_BY" -> Rig.byLetter(left(pipeline));
                default -> left(pipeline).byKey().erasedBy(pipeline.table(Rig.topic("other")));
            };
            joinedUp(keyed, HUNDREDS)
                    .byKey(Codecs.STRING)
                    .erasedBy(pipeline.table(Rig.topic("right")))
                    .reduce("echo", (_, result) -> result)
                    .to(Rig.OUT);
        });
        rig.watermark(0).send("left", "a", "a1", 10).send("right", "a", null, 250);
        rig.send("left", "a", "a9", 230).send("left", "a", "a2", 20);
        if (!isTableBehind) {
            rig.watermark(270);
        }
        rig.send("left", "a", "a8", 295).send("left", "a", "a3", 30).send("left", "a", "a4", 130);

        assertThat(rig.watermark(400).results()).containsExactly("a CLOSED a1", "a CORRECTION a1a2", "a CLOSED a9a8");
    }

    @Test
    void aHeldCorrectionGetsTheRowOfItsTimeThoughTheWatermarkLeapsPastItsLateness() {
        Rig rig = new Rig(
                Disruption.NONE,
                2,
                pipeline -> joinedUp(Rig.byLetter(left(pipeline)), HUNDREDS)
                        .byKey(Codecs.STRING)
                        .joinAsOf(
                                "join",
                                pipeline.table(Rig.topic("right")),
                                (value, row) -> value + " " + row.orElse("none"))
                        .to(Rig.OUT));
        rig.send("right", "a", "old", 1).watermark(0).send("right", "a", "new", 120);
        rig.send("left", "k", "a1", 10).send("left", "k", "~", 300).send("left", "k", "a2", 30);
        rig.send("left", "k", "a3", 20).send("left", "k", "~", 5_000);

        assertThat(rig.watermark(5_000).results())
                .containsExactly("a CLOSED a1 old", "a CORRECTION a1a2 old", "a CORRECTION a1a2a3 old");
    }

    @Test
    void aCorrectionFollowsItsClosingResultThoughItsWindowIsChainedToAReduce() {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> joinedUp(
                                Rig.byLetter(left(pipeline))
                                        .reduce("last", (_, value) -> value)
                                        .chained(),
                                HUNDREDS)
                        .byKey(Codecs.STRING)
                        .joinAsOf("join", pipeline.table(Rig.topic("right")), (value, _) -> value)
                        .to(Rig.OUT));
        rig.watermark(0).send("left", "k", "a1", 10).send("left", "k", "~", 300).send("left", "k", "a2", 30);

        assertThat(rig.watermark(400).results()).containsExactly("a CLOSED a1", "a CORRECTION a1a2");
    }

    @Test
    void aJoinAsOfPassesALateRecordOnInTheSamePlaceWhicheverTopicIsAhead() {
        List<String> calm = joinedAndReduced(300);
        List<String> behind = joinedAndReduced(0);

        assertThat(behind).isEqualTo(calm).containsExactly("k a", "k ab");
    }

    @Test
    void aLateChangeOfATableThatMayGoIdleCountsForTheRecordsThatTheJoinStillHolds() {
        List<String> calm = joinedAcrossALateChange(300);
        List<String> behind = joinedAcrossALateChange(50);

        assertThat(calm).containsExactly("k none");
        assertThat(behind).containsExactly("k 10");
    }

    @Test
    void aJobThatIsBehindGivesTheSameRowsAcrossALateChange() {
        List<String> calm = joinedAcrossALateChange(300);
        List<String> behind = joinedAcrossALateChange(50);

        KnownBug.expectFailure("KN12b", "\"k 10\"", () -> assertThat(behind).isEqualTo(calm));
    }

    /** Its records have no codec, and its aggregate cannot merge. */
    private static Flow<String, String> chainedSums(Pipeline pipeline) {
        return Rig.byLetter(left(pipeline))
                .reduce("echo", (_, value) -> value)
                .map(LateTurnsTest::amountOf)
                .chained()
                .window(HUNDREDS)
                .withUpdates()
                .aggregate("window", Aggregate.of(Codecs.LONG, () -> 0L, Long::sum))
                .map(update -> "" + update.value());
    }

    private static List<String> joinedAndReduced(long tableMillis) {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> left(pipeline)
                        .byKey()
                        .joinAsOf("join", pipeline.table(Rig.topic("right")), (value, _) -> value)
                        .byKey(Codecs.STRING)
                        .reduce("all", String::concat)
                        .to(Rig.OUT));
        rig.watermark(0).send("right", "~", "~", tableMillis);
        rig.send("left", "k", "a", 50).send("left", "~", "~", 300).send("left", "k", "b", 40);
        return rig.watermark(400).results();
    }

    private static List<String> joinedAcrossALateChange(long streamMillis) {
        EventTime<String> byField = EventTime.<String>of(
                        row -> row.equals("~") ? 900 : Long.parseLong(row), Duration.ZERO)
                .idleAfter(Duration.ofDays(1))
                .lateTo("late");
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> pipeline.from(Rig.topic("left"))
                        .byKey()
                        .joinAsOf(
                                "join",
                                pipeline.table(Job.reading("right", Codecs.STRING, Codecs.STRING)
                                        .eventTime(byField)),
                                (_, row) -> row.orElse("none"))
                        .to(Rig.OUT));
        rig.send("left", "k", "use", 50).send("right", "other", "200", 200).send("left", "~", "~", streamMillis);
        return rig.send("right", "k", "10", 210).watermark(400).results();
    }

    /** A key of the partition that {@code k} is not in. */
    private static String otherSender() {
        return otherSenderOf(2);
    }

    private static String otherSenderOf(int partitions) {
        return IntStream.range(0, 99)
                .mapToObj(number -> "k" + number)
                .filter(key -> partitionOf(key, partitions) != partitionOf("k", partitions))
                .findFirst()
                .orElseThrow();
    }

    private static int partitionOf(String key, int partitions) {
        byte[] bytes = Codecs.STRING.encode(key);
        return Keys.partition(Partitioner.MURMUR2, bytes, 0, bytes.length, partitions);
    }

    private static long amountOf(String value) {
        return value.length() == 1 ? 0 : Long.parseLong(value.substring(1));
    }

    private static Flow<String, String> left(Pipeline pipeline) {
        return pipeline.from(Rig.topic("left", 1_000));
    }

    private static Flow<String, String> joinedUp(KeyedFlow<String, String> flow, Windows windows) {
        return flow.window(windows)
                .withUpdates()
                .reduce("window", String::concat)
                .map(update -> update.kind() + " " + update.value());
    }
}
