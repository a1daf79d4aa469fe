package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Timer;
import dev.tidewater.engine.KnownBug;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A function with no late topic sorts events by timers. An event is its own time, and one that is late comes out at once, negated. */
class IsLateAfterAGrowthTest extends StagedRows {
    IsLateAfterAGrowthTest() {
        super(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .eventTime(EventTime.<String>of(Long::parseLong, Duration.ZERO))
                .writing(COUNTS)
                .onTimer((key, timer, context) -> context.emit(COUNTS, key, timer.atMillis()))
                .process((key, _, context) -> {
                    if (context.timers().isLate(context.timestampMillis())) {
                        context.emit(COUNTS, key, -context.timestampMillis());
                    } else {
                        context.timers().set(Timer.inEventTime(context.timestampMillis()));
                    }
                }));
    }

    @Test
    void aFunctionIsToldThatAnEventIsLateByItsOwnPartition() {
        List<Long> plain = sortedWith(1);
        List<Long> grown = new IsLateAfterAGrowthTest().sortedWith(2);

        assertThat(plain).containsExactly(100L, -300L, 500L);
        KnownBug.expectFailure(
                "LX2", "[100L, 300L, 500L]", () -> assertThat(grown).isEqualTo(plain));
    }

    @Test
    void noTimeIsCalledLateBeforeTheKeysEarlierTimersHaveFired() {
        assertThat(sortedWith(2).stream().map(Math::abs)).containsExactly(100L, 300L, 500L);
    }

    private List<Long> sortedWith(int partitions) {
        startOneWorker();
        if (partitions > 1) {
            cluster.kafka().grow(INPUT, partitions);
        }
        pass(30);
        for (String millis : List.of("100", "500", "300", "9000")) {
            send(keyIn(0, 2), millis);
            pass(5);
        }
        send(keyIn(1, 2), "9000");
        pass(30);
        assertThat(problems()).isEmpty();
        return counts();
    }
}
