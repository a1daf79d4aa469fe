package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Partition 0 is at the time 100 and partition 1 at 500 when a third is added. A key that changes between the two then sends 200. */
class MovedKeysLatenessTest extends StagedRows {
    MovedKeysLatenessTest() {
        super(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .eventTime(EventTime.<String>of(Long::parseLong, Duration.ZERO).lateTo("late"))
                .writing(COUNTS)
                .process((key, millis, context) -> context.emit(COUNTS, key, Long.parseLong(millis))));
    }

    /** A job that kept up has fired the key's timers up to 499, so the event cannot count in any run. */
    @Test
    void anEventThatIsBehindThePartitionWhichItsKeyLeftDoesNotCount() {
        List<Long> down = countedAfterAMove(1, 0, true);
        List<Long> up = new MovedKeysLatenessTest().countedAfterAMove(1, 0, false);

        assertThat(down).containsExactly(100L, 500L);
        assertThat(up).isEqualTo(down);
    }

    @Test
    void anEventThatIsLateInItsOldPartitionDoesNotCount() {
        List<Long> down = countedAfterAMove(0, 1, true);
        List<Long> up = new MovedKeysLatenessTest().countedAfterAMove(0, 1, false);

        assertThat(down).containsExactly(100L, 500L);
        assertThat(up).isEqualTo(down);
    }

    private List<Long> countedAfterAMove(int from, int to, boolean isDown) {
        cluster.kafka().grow(INPUT, 2);
        startOneWorker();
        if (isDown) {
            cluster.workers().forEach(worker -> worker.kill());
        }
        send(keyIn(0, 2), "100");
        send(keyIn(1, 2), "500");
        pass(5);
        cluster.kafka().grow(INPUT, 3);
        pass(30);
        send(keyThatMoves(from, to), "200");
        cluster.workers().forEach(cluster::boot);
        pass(60);
        assertThat(problems()).isEmpty();
        return counts().stream().sorted().toList();
    }

    private String keyThatMoves(int from, int to) {
        return IntStream.range(0, 100)
                .mapToObj(number -> "k" + number)
                .filter(key -> scenario.partitionOf(key, 2) == from && scenario.partitionOf(key, 3) == to)
                .findFirst()
                .orElseThrow();
    }
}
