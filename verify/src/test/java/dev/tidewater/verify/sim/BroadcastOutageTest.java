package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.engine.port.Partition;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A stage needs a broadcast table even to read its records' times, and the table is away. */
class BroadcastOutageTest extends StagedCounts {
    private static final BroadcastTable<String, String> PLANS =
            new BroadcastTable<>("plans", Codecs.STRING, Codecs.STRING);

    private int reads;

    BroadcastOutageTest() {
        super(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .eventTime(EventTime.<String>ofRecords(Duration.ZERO).lateTo("late"))
                .deadLetters(REJECTS)
                .readingBroadcast(PLANS)
                .writing(COUNTS)
                .process((key, _, context) -> context.emit(
                        COUNTS, key, (long) context.rows(PLANS).entries().size())));
    }

    @Test
    void theInputIsNotReadOverAndOverMeanwhile() {
        cluster.tap((_, ports) -> LogTap.around(ports, (method, arguments) -> {
            if (method.equals("readOn") && ((Partition) arguments[0]).topic().equals(INPUT)) {
                reads++;
            }
            return true;
        }));
        startOneWorker();
        Runnable bringBack = cluster.kafka().takeOffline(PLANS.topic());
        send("ann", "event");
        pass(5);
        reads = 0;

        pass(10);

        assertThat(reads).isLessThan(50);
        bringBack.run();
        pass(10);
        assertThat(counts()).containsExactly(0L);
    }
}
