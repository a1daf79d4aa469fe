package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Header;
import dev.tidewater.api.Job;
import dev.tidewater.engine.port.OutputRecords.Entry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A record that is set aside gets a new stamp, so its own time must go with it. */
class RejectsTimeTest extends StagedCounts {
    private static final String LATE = "late";

    RejectsTimeTest() {
        super(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .eventTime(EventTime.<String>ofRecords(Duration.ZERO).lateTo(LATE))
                .deadLetters(REJECTS)
                .process((_, value, _) -> {
                    if (value.equals("bad")) {
                        throw new BadRecordException("it is bad");
                    }
                }));
    }

    @Test
    void aLateEventAndADeadLetterHaveTheirRecordsTimestamp() {
        startOneWorker();
        count(1);
        long now = world.timeline().wallMillis();
        long anHourAgo = now - Duration.ofHours(1).toMillis();

        sendAt("count", anHourAgo);
        sendAt("bad", now);
        pass(5);

        assertThat(headersIn(LATE)).contains(new Header("record-timestamp", Long.toString(anHourAgo)));
        assertThat(headersIn(REJECTS)).contains(new Header("record-timestamp", Long.toString(now)));
    }

    private void sendAt(String value, long millis) {
        Entry record = new Entry(Codecs.STRING.encode("key"), Codecs.STRING.encode(value), List.of());
        only(INPUT).produce(List.of(record), millis, 0);
    }

    private List<Header> headersIn(String topic) {
        List<Header> headers = new ArrayList<>();
        only(topic).showRecords((_, record) -> headers.addAll(record.headers()));
        return headers;
    }
}
