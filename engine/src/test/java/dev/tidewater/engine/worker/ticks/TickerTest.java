package dev.tidewater.engine.worker.ticks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.controller.ticks.Ticker;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.time.ticks.TopicEnds;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What a leader asks of Kafka, and what it writes. */
class TickerTest extends TickedJob {
    private static final Partition SECOND = new Partition(INPUT.topic(), 1);

    private static Stage.Builder<String, String> reading() {
        return Job.reading(INPUT.topic(), Codecs.STRING, Codecs.STRING);
    }

    @Test
    void anIdleJobWritesTwoTicksAndThenTheLastBeforeARecord() {
        lead();
        pass(60_000);
        assertThat(written).hasSize(2);

        long sentMillis = nowMillis();
        send(INPUT);
        pass(60_000);

        assertThat(written).hasSize(5);
        assertThat(written.get(2).lacks(INPUT, 0, 0)).isTrue();
        assertThat(written.get(2).askedMillis()).isBetween(sentMillis - 110, sentMillis);
        assertThat(written.get(3).has(INPUT, 0, 0)).isTrue();
        assertThat(written.get(3).answeredMillis()).isBetween(sentMillis, sentMillis + 110);
    }

    @Test
    void aJobWithNeitherTablesNorEventTimeAsksNothing() {
        lead(reading().process((_, _, _) -> {}), layoutOf("this"));

        assertThat(questions).isEmpty();
    }

    @Test
    void norDoesOneBelowTheLevelUntilThatRises() {
        Ticker ticker = lead(JOB, layoutOf("this").atFeatureLevel(2));
        assertThat(questions).isEmpty();

        ticker.follow(layoutOf("this"), Set.of());
        pass(250);

        assertThat(written).isNotEmpty();
    }

    @Test
    void aJobWithEventTimeAloneWritesNothingButKeepsTheEndsBeforeEachGrowth() {
        Ticker ticker = lead(
                reading().eventTime(EventTime.ofRecords(Duration.ZERO)).process((_, _, _) -> {}), layoutOf("this"));

        for (int partitions = 2; partitions <= 3; partitions++) {
            send(INPUT);
            pass(200);
            log.growTopic(INPUT.topic(), partitions, _ -> {});
            send(INPUT);
            pass(300);
        }

        assertThat(ticker.beforeGrowths(INPUT.topic()))
                .extracting(TopicEnds::offsets)
                .containsExactly(List.of(1L), List.of(3L, 0L));
        assertThat(written).isEmpty();
    }

    @Test
    void aPartitionThatHangsHasOneQuestionOpenAndDelaysOneTick() {
        log.growTopic(INPUT.topic(), 2, _ -> {});
        send(SECOND);
        lead();
        silent.add(SECOND);
        questions.clear();

        for (int i = 0; i < 100; i++) {
            send(INPUT);
            pass(100);
        }

        assertThat(questions.get(SECOND)).isOne();
        assertThat(questions.get(INPUT)).isBetween(98, 100);
        assertThat(written.getLast().has(SECOND, 0, 0)).isTrue();
        assertThat(written.getLast().lacks(SECOND, 1, 0)).isFalse();
    }

    @Test
    void aKafkaThatIsSlowToConfirmGetsCompleteTicks() {
        lead();
        confirmTime = Duration.ofMillis(222);
        pass(2_000);
        written.clear();

        for (int i = 0; i < 100; i++) {
            send(INPUT);
            pass(100);
        }

        assertThat(written).hasSizeGreaterThan(20).allSatisfy(tick -> {
            assertThat(tick.inputs()).allMatch(TopicEnds::isComplete);
            assertThat(changesIn(tick.cut())).isZero();
            assertThat(tick.waitedMillis()).isBetween(444L, 450L);
        });
    }

    @Test
    void aTableThatFailsIsLeftOutOfTheCutUntilItAnswers() {
        lead();
        send(TABLE);
        failing.put(TABLE, Result.Fault.UNAVAILABLE);
        pass(300);
        assertThat(changesIn(written.getLast().cut())).isEqualTo(-1);

        failing.clear();
        pass(300);

        assertThat(changesIn(written.getLast().cut())).isOne();
    }

    @Test
    void aTopicThatRefusesTicksIsAProblemUntilItTakesThemEvenIfTheJobIsIdle() {
        failing.put(TICKS, Result.Fault.DENIED);
        Ticker ticker = lead();
        assertThat(ticker.problems()).isEmpty();
        pass(30_000);
        assertThat(ticker.problems()).singleElement().asString().contains(TICKS.topic(), "READ and WRITE");

        failing.clear();
        pass(200);

        assertThat(ticker.problems()).isEmpty();
    }
}
