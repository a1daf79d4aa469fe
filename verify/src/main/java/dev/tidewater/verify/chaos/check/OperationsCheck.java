package dev.tidewater.verify.chaos.check;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.tidewater.verify.chaos.record.Entry;
import java.util.List;

/**
 * P15: the job gets through what operators do to Kafka and the store, or blocks and says why. A remedy repeats no more than it
 * said that it might. That it skips no more and no less than it said is P1's to find, since the oracle leaves out just that.
 */
record OperationsCheck(
        List<Entry.Goal> goals, List<Entry.MayRepeat> allowed, List<Entry.Repeat> repeats, Findings findings) {
    void run() {
        ConvergenceCheck.requireGoals(goals, Entry.Goal.Kind.OPERATIONS, findings);
        repeats.stream().collect(groupingBy(Entry.Repeat::topic, counting())).forEach((topic, count) -> {
            long most = allowed.stream()
                    .filter(each -> each.topic().equals(topic))
                    .mapToLong(Entry.MayRepeat::records)
                    .sum();
            findings.require(count <= most, count, " records of ", topic, " came twice, and remedies spoke of ", most);
        });
    }
}
