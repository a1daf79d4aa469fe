package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.LateEnds;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.LoggedTails;
import dev.tidewater.engine.journal.JournalRecord.Commit;
import dev.tidewater.engine.journal.JournalRecord.OutputBatch;
import dev.tidewater.engine.journal.output.ExcessSearches;
import dev.tidewater.engine.journal.output.SequenceEnd;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.Admission;
import dev.tidewater.engine.protocol.PartitionSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The second round of a {@link TailCheck}, for the partitions that still lacked results when their term ended. Each is asked once it
 * has all that the journal holds. The term's successors publish nothing there until it has shown no loss, or that has been accepted.
 */
final class DeferredTailChecks {
    private final LeaderContext context;
    private final Admission admission;
    private final ExcessSearches searches;
    private final Map<Partition, SequenceEnd> ends = new LinkedHashMap<>();
    private final Set<Partition> unchecked = new LinkedHashSet<>();
    private final Set<Partition> asked = new HashSet<>();

    DeferredTailChecks(LeaderContext context, Admission admission, ExcessSearches searches) {
        this.context = context;
        this.admission = admission;
        this.searches = searches;
    }

    void onCommit(Commit commit) {
        for (OutputBatch batch : commit.outputs()) {
            ends.put(
                    batch.partition(),
                    new SequenceEnd(batch.partition(), admission.producerId(), batch.endSequence(), batch.floor()));
        }
    }

    /** All commits must have been read. */
    void require(PartitionSet partitions) {
        ends.keySet().stream().filter(partitions::contains).forEach(unchecked::add);
    }

    PartitionSet unchecked() {
        return PartitionSet.of(unchecked.stream());
    }

    void askAllBut(PartitionSet unpublished) {
        if (context.state().tails().isAccepted(admission.term())) {
            unchecked.clear();
        }
        for (Partition partition : List.copyOf(unchecked)) {
            if (!unpublished.contains(partition) && asked.add(partition)) {
                SequenceEnd end = Objects.requireNonNull(ends.get(partition));
                new Backoff(context.ports().loop())
                        .<Integer>persist(
                                then -> searches.addWithFence(end, () -> unchecked.contains(partition), then),
                                excess -> onAnswer(
                                        end, excess, context.ports().log().nowMillis()));
            }
        }
    }

    private void onAnswer(SequenceEnd end, int excess, long millis) {
        Term term = admission.term();
        String worker = admission.info().id();
        if (excess > 0) {
            String evidence = end.partition() + " has " + excess + " of their records";
            context.decisions()
                    .decide(new ControlEvent.CommitsLost(new LoggedTails.LostCommits(term, worker, evidence)));
        } else if (context.state().tails().hasRoomForLate(1)) {
            List<LateEnds> late = LateEnds.pack(List.of(new LoggedTails.Unchecked(term, worker, end, millis, true)));
            context.decisions()
                    .decide(new ControlEvent.TailsLeft(List.of(), List.of(), List.of(), List.of(), late, List.of()));
        } else {
            context.ports().loop().schedule(context.settings().failureTimeout(), () -> onAnswer(end, excess, millis));
            return;
        }
        unchecked.remove(end.partition());
    }
}
