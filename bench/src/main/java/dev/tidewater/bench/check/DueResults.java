package dev.tidewater.bench.check;

import dev.tidewater.bench.query.Query;
import dev.tidewater.bench.query.Row;
import java.util.HashMap;
import java.util.Map;

/**
 * Matches a job's results with those that its {@link Query} says are due. A result's latency runs from when the event
 * that made it due was scheduled. One thread tells it of events and results, each event before it is sent.
 */
public final class DueResults {
    private final Query query;
    private final Findings findings;
    private final Timeline timeline;
    private final Map<Row, Due> due = new HashMap<>();

    private record Due(int partition, long scheduledMicros) {}

    public DueResults(Query query, int partitions, Findings findings) {
        this.query = query;
        this.findings = findings;
        this.timeline = new Timeline(partitions);
    }

    /** It counts results, not events. */
    public Timeline timeline() {
        return timeline;
    }

    public void sending(Row event, int partition, long scheduledMicros, long nowMicros) {
        query.apply(event, partition, result -> {
            if (due.put(result, new Due(partition, scheduledMicros)) != null) {
                throw new IllegalStateException("the model gave " + result + " twice");
            }
            timeline.noteSent(scheduledMicros, nowMicros);
        });
    }

    public void received(Row result, long nowMicros) {
        Due cause = due.remove(result);
        if (cause == null) {
            findings.add("a result is wrong, early or repeated: " + result);
        } else {
            timeline.noteAnswered(cause.partition(), cause.scheduledMicros(), nowMicros);
        }
    }

    /** Counts whatever is still due as wrong. */
    public void settle() {
        due.keySet().forEach(result -> findings.addMissing("a result never came: " + result));
    }
}
