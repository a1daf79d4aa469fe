package dev.tidewater.verify.chaos.check;

import dev.tidewater.verify.chaos.record.Entry;
import java.util.List;

/** P5: when faults stop, everything catches up and every move ends, with no operator. No node gives up on the way. */
record ConvergenceCheck(List<Entry.Goal> goals, List<Entry.Crash> crashes, Findings findings) {
    void run() {
        requireGoals(goals, Entry.Goal.Kind.CONVERGENCE, findings);
        crashes.forEach(crash -> findings.require(false, crash.node(), " exited by itself with ", crash.exitCode()));
    }

    static void requireGoals(List<Entry.Goal> goals, Entry.Goal.Kind kind, Findings findings) {
        List<Entry.Goal> ofKind =
                goals.stream().filter(goal -> goal.kind() == kind).toList();
        findings.require(!ofKind.isEmpty(), "the run ended before it came to ", kind);
        for (Entry.Goal goal : ofKind) {
            findings.require(
                    goal.obstacle() == null,
                    "waited " + goal.waitedMillis() / 1000 + " s until " + goal.name() + ", but " + goal.obstacle());
        }
    }
}
