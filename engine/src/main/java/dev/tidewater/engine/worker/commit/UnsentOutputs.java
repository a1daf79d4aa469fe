package dev.tidewater.engine.worker.commit;

import dev.tidewater.engine.journal.BacklogNotes;
import dev.tidewater.engine.journal.output.Publisher;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.PartitionSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The partitions of which the journal says that the term has sent none of its held records. A finisher would otherwise have to count
 * them all as in doubt if the partition lost its evidence. The records then leave only after a commit that no longer says so.
 */
final class UnsentOutputs {
    private final Publisher publisher;
    private final InheritedOutputs inherited;
    private final Runnable restate;

    /** Each partition's first held batch. */
    private final Map<Partition, Publisher.Carried> noted = new LinkedHashMap<>();

    /** Those that the commit in flight leaves out. */
    private final List<Partition> retracted = new ArrayList<>();

    /** @param restate must bring about a restating commit */
    UnsentOutputs(Publisher publisher, InheritedOutputs inherited, Runnable restate) {
        this.publisher = publisher;
        this.inherited = inherited;
        this.restate = restate;
    }

    /** Notes those of these partitions that have all the term's records but the held ones. */
    void note(PartitionSet partitions) {
        if (partitions.isEmpty()) {
            return;
        }
        for (Publisher.Carried first : publisher.heldHeads()) {
            Partition partition = first.batch().partition();
            if (partitions.contains(partition) && isHeld(first) && noted.putIfAbsent(partition, first) == null) {
                restate.run();
            }
        }
    }

    void onHoldsNarrowed() {
        if (!noted.values().stream().allMatch(this::isHeld)) {
            restate.run();
        }
    }

    /** For a restating commit. */
    List<BacklogNotes.Unsent> takeForCommit() {
        List<BacklogNotes.Unsent> unsent = new ArrayList<>();
        noted.forEach((partition, first) -> {
            if (isHeld(first)) {
                unsent.add(new BacklogNotes.Unsent(partition, first.batch().firstSequence()));
            } else {
                retracted.add(partition);
            }
        });
        return unsent;
    }

    void onCounted() {
        if (!retracted.isEmpty()) {
            retracted.forEach(noted::remove);
            retracted.clear();
            publisher.onHoldsNarrowed();
        }
    }

    boolean holds(Partition partition) {
        return !noted.isEmpty() && noted.containsKey(partition);
    }

    private boolean isHeld(Publisher.Carried first) {
        return inherited.firstHeldCommit(first.batch().partition()) <= first.origin();
    }
}
