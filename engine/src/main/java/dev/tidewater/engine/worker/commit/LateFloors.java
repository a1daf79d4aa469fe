package dev.tidewater.engine.worker.commit;

import dev.tidewater.engine.journal.BacklogNotes;
import dev.tidewater.engine.journal.JournalRecord.OutputBatch;
import dev.tidewater.engine.journal.output.OutputWatch;
import dev.tidewater.engine.journal.output.Publisher;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.CoverageSink;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The output partitions for which a term has committed records before it knew a floor. Without one, a finisher could not tell
 * that those were never written. So the journal says that none is sent, until a commit that has the floor counts.
 */
final class LateFloors {
    private final OutputWatch watch;
    private final Publisher publisher;
    private final CoverageSink witness;
    private final Runnable onLearnt;
    private final Set<Partition> waiting = new LinkedHashSet<>();

    /** Those whose floors are in the commit in flight. */
    private final List<Partition> journaled = new ArrayList<>();

    /** @param onLearnt must bring about a restating commit */
    LateFloors(OutputWatch watch, Publisher publisher, CoverageSink witness, Runnable onLearnt) {
        this.watch = watch;
        this.publisher = publisher;
        this.witness = witness;
        this.onLearnt = onLearnt;
    }

    /** Returns whether the commit that has these batches must restate. */
    boolean onSealed(List<OutputBatch> batches) {
        boolean isNews = false;
        for (OutputBatch batch : batches) {
            Partition partition = batch.partition();
            if (batch.floor().equals(Position.BEGINNING)
                    && watch.floorOf(partition).isEmpty()
                    && waiting.add(partition)) {
                witness.saw(CoverageMark.COMMITTED_WITHOUT_A_FLOOR);
                watch.askForFloor(partition, onLearnt);
                isNews = true;
            }
        }
        return isNews;
    }

    /** For a restating commit. */
    List<BacklogNotes.LateFloor> takeForCommit() {
        List<BacklogNotes.LateFloor> floors = new ArrayList<>();
        for (Partition partition : waiting) {
            Optional<Position> floor = watch.floorOf(partition);
            floors.add(new BacklogNotes.LateFloor(partition, floor));
            floor.ifPresent(found -> {
                publisher.setFloor(partition, found);
                journaled.add(partition);
            });
        }
        return floors;
    }

    void onCounted() {
        if (!journaled.isEmpty()) {
            journaled.forEach(waiting::remove);
            journaled.clear();
            publisher.onHoldsNarrowed();
        }
    }

    boolean holds(Partition partition) {
        return !waiting.isEmpty() && waiting.contains(partition);
    }
}
