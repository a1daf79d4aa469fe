package dev.tidewater.verify.sim;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.engine.port.OutputRecords.Entry;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** One worker runs a join of one key. A row is a number, and a result is the row that its event saw, or 0. */
abstract class StagedJoin extends StagedCounts {
    static final String ROWS = "rows";

    StagedJoin(Job job) {
        super(job);
    }

    /** A job's first event ends the load of its table. */
    @BeforeEach
    void start() {
        startOneWorker();
        produce(INPUT, 0, 0);
        pass(2);
    }

    List<Long> laterResults() {
        return counts().stream().skip(1).toList();
    }

    void produce(String topic, int value, long ageMillis) {
        Entry record = new Entry(Codecs.STRING.encode("key"), Codecs.STRING.encode("" + value), List.of());
        only(topic).produce(List.of(record), world.timeline().wallMillis() - ageMillis, 0);
    }
}
