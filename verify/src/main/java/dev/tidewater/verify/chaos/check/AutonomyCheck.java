package dev.tidewater.verify.chaos.check;

import dev.tidewater.verify.chaos.record.Entry;
import java.time.Duration;
import java.util.List;

/** P6: results keep flowing while there is no controller. */
public final class AutonomyCheck {
    /** Only events sent this long after the last controller died count, so that any timeout has had its chance. */
    public static final Duration GRACE = Duration.ofSeconds(4);

    private AutonomyCheck() {}

    static void run(History history, Oracle oracle, List<Entry.Interregnum> interregna, Findings findings) {
        for (Entry.Interregnum interregnum : interregna) {
            long firstOffset = history.sent().stream()
                    .filter(sent -> sent.outcome() == Entry.Outcome.ACKNOWLEDGED)
                    .filter(sent -> sent.nanos() > interregnum.startNanos() + GRACE.toNanos())
                    .mapToLong(Entry.Sent::offset)
                    .min()
                    .orElse(Long.MAX_VALUE);
            boolean flowed = history.results().stream()
                    .filter(result -> result.nanos() > interregnum.startNanos())
                    .filter(result -> result.nanos() < interregnum.endNanos())
                    .anyMatch(result -> Usage.eventsIn(result.value())
                            > oracle.meter(result.key()).eventsBefore(firstOffset));
            findings.require(flowed, "partition ", history.partition(), " gave no new result during ", interregnum);
        }
    }
}
