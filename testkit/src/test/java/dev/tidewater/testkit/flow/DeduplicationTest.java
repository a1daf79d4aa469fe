package dev.tidewater.testkit.flow;

import static dev.tidewater.testkit.flow.Rig.OUT;
import static dev.tidewater.testkit.flow.Rig.byLetter;
import static dev.tidewater.testkit.flow.Rig.topic;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.testkit.Disruption;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DeduplicationTest {
    private static final Ttl MEMORY = Ttl.inEventTime(ofMillis(100));

    @ParameterizedTest
    @EnumSource(Disruption.class)
    void anIdPassesAgainOnceItsFirstRecordIsOldAndThenLeavesNoState(Disruption disruption) {
        Rig rig = new Rig(
                disruption,
                pipeline -> byFirstLetter(pipeline.from(topic("left")).byKey()).to(OUT));

        rig.send("left", "k", "a1", 100).send("left", "k", "a2", 90).send("left", "k", "b1", 100);
        rig.send("left", "other", "a3", 100).send("left", "k", "a4", 199).send("left", "k", "a5", 200);
        assertThat(rig.cells("left", "k", "d.seen-ids.ttl")).isEqualTo(2);
        rig.watermark(Rig.END_OF_TIME);

        assertThat(rig.results()).containsExactly("k a1", "k b1", "other a3", "k a5");
        assertThat(rig.cells("left", "k", "d.seen-ids.ttl")).isZero();
    }

    @ParameterizedTest
    @EnumSource(Disruption.class)
    void aKeyIsItsOwnIdInProcessingTime(Disruption disruption) {
        Rig rig = new Rig(
                disruption,
                pipeline -> byLetter(pipeline.from(Job.reading("left", Codecs.STRING, Codecs.STRING)))
                        .deduplicate("d", Ttl.inProcessingTime(ofMillis(100)))
                        .to(OUT));

        rig.send("left", "k", "a1", 0).send("left", "other", "a2", 0).harness.advance(ofMillis(99));
        rig.send("left", "k", "a3", 0).harness.advance(ofMillis(1));
        assertThat(rig.hasValue("d", "a", "d.seen.ttl")).isFalse();
        rig.send("left", "k", "a4", 0);

        assertThat(rig.results()).containsExactly("a a1", "a a4");
    }

    @ParameterizedTest
    @EnumSource(Disruption.class)
    void theRepeatOfALateRecordCorrectsNoWindow(Disruption disruption) {
        Rig rig = new Rig(
                disruption,
                pipeline -> byFirstLetter(pipeline.from(topic("left", 5_000)).byKey())
                        .chained()
                        .window(Windows.tumbling(ofMillis(1_000)))
                        .withUpdates()
                        .aggregate("w", Aggregate.count())
                        .map(update -> update.kind() + " " + update.value())
                        .to(OUT));

        rig.send("left", "k", "a", 100).watermark(4_000);
        rig.send("left", "k", "a", 100).send("left", "k", "b", 200).send("left", "k", "b", 200);

        assertThat(rig.results()).containsExactly("k CLOSED 1", "k CORRECTION 2");
    }

    @ParameterizedTest
    @EnumSource(Disruption.class)
    void anIdCanBeReadAndDeletedForAsLongAsItDropsLateRecords(Disruption disruption) {
        Rig rig = new Rig(
                disruption,
                pipeline -> byFirstLetter(pipeline.from(topic("left", 5_000)).byKey())
                        .to(OUT));
        MapSpec<String, Boolean> ids = new MapSpec<>("d.seen-ids", Codecs.STRING, Codecs.BOOLEAN);
        rig.send("left", "k", "a1", 100).send("left", "k", "b1", 100).watermark(4_000);
        rig.send("left", "k", "a2", 100);

        assertThat(rig.harness.keys("left", Codecs.STRING, ids)).contains("k");
        rig.harness.mend("left", "k", ids, "a", null);
        rig.send("left", "k", "a3", 100).send("left", "k", "a4", 100).send("left", "k", "b2", 100);
        assertThat(rig.results()).containsExactly("k a1", "k b1", "k a3");

        rig.watermark(5_200);
        assertThat(rig.harness.keys("left", Codecs.STRING, ids)).doesNotContain("k");
    }

    @Test
    void aKeyCanBeReadAndDeletedForAsLongAsItDropsLateRecords() {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> pipeline.from(topic("left", 5_000))
                        .byKey()
                        .deduplicate("d", MEMORY)
                        .to(OUT));
        ValueSpec<Boolean> seen = new ValueSpec<>("d.seen", Codecs.BOOLEAN);
        rig.send("left", "k", "a1", 100).watermark(4_000).send("left", "k", "a2", 100);

        assertThat(rig.harness.keys("left", Codecs.STRING, seen)).contains("k");
        rig.harness.mend("left", "k", seen, null);
        assertThat(rig.harness.keys("left", Codecs.STRING, seen)).doesNotContain("k");
        rig.send("left", "k", "a3", 100).send("left", "k", "a4", 100);

        assertThat(rig.results()).containsExactly("k a1", "k a3");
    }

    @Test
    void anErasureForgetsTheIds() {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> byFirstLetter(pipeline.from(topic("left")).byKey().erasedBy(pipeline.table(topic("right"))))
                        .to(OUT));

        rig.send("left", "k", "a1", 10).send("left", "k", "b1", 10).send("right", "k", null, 11);
        rig.send("left", "k", "a2", 12).send("left", "k", "a3", 13).watermark(20);

        assertThat(rig.results()).containsExactly("k a1", "k b1", "k a2");
        assertThat(rig.cells("d", "k", "d.seen-ids.ttl")).isEqualTo(1);
    }

    @Test
    void aRecordWithoutAnIdIsADeadLetter() {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> byFirstLetter(
                                pipeline.from(topic("left").deadLetters("dead")).byKey())
                        .to(OUT));

        rig.send("left", "k", "", 10);

        assertThat(rig.harness.takeRejects("dead")).singleElement().asString().contains("it has no id for operator d");
    }

    @Test
    void anUpgradeThatAllowsMoreLatenessIsRefused() {
        AtomicLong latenessMillis = new AtomicLong(10);
        Rig rig = new Rig(
                Disruption.CRASH,
                pipeline -> byFirstLetter(pipeline.from(topic("left", latenessMillis.get()))
                                .byKey())
                        .to(OUT));
        rig.send("left", "k", "a1", 100).watermark(1_000);

        latenessMillis.set(5_000);

        assertThatThrownBy(() -> rig.send("left", "other", "has the job upgraded", 1_100))
                .hasMessageContaining("allows events to be 5000 ms late")
                .hasMessageContaining("kept for only 10 ms");
    }

    @Test
    void inEventTimeItNeedsAPlaceForLateRecords() {
        assertThatThrownBy(() -> Rig.job(
                        pipeline -> byFirstLetter(pipeline.from(Job.reading("left", Codecs.STRING, Codecs.STRING))
                                .byKey())))
                .hasMessageContaining("operator d goes by event time");
    }

    private static Flow<String, String> byFirstLetter(KeyedFlow<String, String> flow) {
        return flow.deduplicate("d", value -> value.isEmpty() ? null : value.substring(0, 1), Codecs.STRING, MEMORY);
    }
}
