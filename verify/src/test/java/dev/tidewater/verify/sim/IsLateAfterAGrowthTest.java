package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A function with no late topic sorts events by timers. An event is its own time, and one that is late comes out at once, negated. */
class IsLateAfterAGrowthTest {
    private static final Predicate<Context> BY_THE_TIMERS =
            context -> context.timers().isLate(context.timestampMillis());

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aFunctionIsToldThatAnEventIsLateByItsOwnPartition(int partitions) {
        assertThat(new Sorter(reading(), Context::isLateEvent).sortedWith(partitions))
                .containsExactlyInAnyOrder(100L, -300L, 500L);
    }

    @Test
    void noTimeIsCalledLateBeforeTheKeysEarlierTimersHaveFired() {
        assertThat(new Sorter(reading(), BY_THE_TIMERS).sortedWith(1)).containsExactly(100L, -300L, 500L);
        assertThat(new Sorter(reading(), BY_THE_TIMERS).sortedWith(2)).containsExactly(100L, 300L, 500L);
    }

    /** The watermark is then worked out only when the function asks. */
    @Test
    void aRecordThatIsRejectedMakesNoEventLate() {
        Sorter sorter = new Sorter(reading().deadLetters(StagedCounts.REJECTS), Context::isLateEvent);

        assertThat(sorter.sortedInABacklog("100", "800 bad", "500", "300"))
                .containsExactlyInAnyOrder(100L, -300L, 500L);
    }

    private static Stage.Builder<String, String> reading() {
        return Job.reading(StagedCounts.INPUT, Codecs.STRING, Codecs.STRING)
                .eventTime(EventTime.<String>of(event -> Long.parseLong(event.split(" ", -1)[0]), Duration.ZERO));
    }

    private static final class Sorter extends StagedRows {
        Sorter(Stage.Builder<String, String> reading, Predicate<Context> isLate) {
            super(reading.writing(COUNTS)
                    .onTimer((key, timer, context) ->
                            context.emit(COUNTS, key, context.isLateEvent() ? 0 : timer.atMillis()))
                    .process((key, event, context) -> {
                        if (event.endsWith("bad")) {
                            throw new BadRecordException("it is bad");
                        } else if (isLate.test(context)) {
                            context.emit(COUNTS, key, -context.timestampMillis());
                        } else {
                            context.timers().set(Timer.inEventTime(context.timestampMillis()));
                        }
                    }));
        }

        List<Long> sortedWith(int partitions) {
            startWith(partitions);
            for (String millis : List.of("100", "500", "300")) {
                send(keyIn(0, 2), millis);
                pass(5);
            }
            return finish();
        }

        List<Long> sortedInABacklog(String... events) {
            startWith(2);
            List.of(events).forEach(event -> send(keyIn(0, 2), event));
            restart(cluster.workers());
            pass(30);
            return finish();
        }

        private void startWith(int partitions) {
            startOneWorker();
            if (partitions > 1) {
                cluster.kafka().grow(INPUT, partitions);
            }
            pass(30);
        }

        private List<Long> finish() {
            send(keyIn(0, 2), "9000");
            pass(5);
            send(keyIn(1, 2), "9000");
            pass(30);
            assertThat(problems()).isEmpty();
            return counts();
        }
    }
}
