package dev.tidewater.engine.journal.output;

import dev.tidewater.engine.journal.BacklogNotes;
import dev.tidewater.engine.journal.JournalRecord.Commit;
import dev.tidewater.engine.journal.JournalRecord.OutputBatch;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.protocol.PartitionSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** What a fenced term's journal says of the outputs that it was holding back. Its finisher must hold them back too. */
public final class RecoveredHolds {
    private final Function<Epoch, PartitionSet> pending;
    private final Map<Partition, Optional<Position>> lateFloors = new LinkedHashMap<>();

    /** For some partitions, the sequence from which the term sent nothing. Their records get a new floor, as if they had none. */
    private final Map<Partition, Long> unsentFrom = new LinkedHashMap<>();

    private final Set<Partition> withNewFloors = new HashSet<>();
    private BacklogNotes last = BacklogNotes.NONE;

    /** @param pending the partitions that may still lack outputs of another term's epoch */
    public RecoveredHolds(Function<Epoch, PartitionSet> pending) {
        this.pending = pending;
    }

    void onCommit(Commit commit) {
        if (commit.restatement().isPresent()) {
            last = commit.backlog().orElse(BacklogNotes.NONE);
            last.floors().forEach(late -> lateFloors.put(late.partition(), late.floor()));
            unsentFrom.clear();
            last.unsent().forEach(unsent -> unsentFrom.put(unsent.partition(), unsent.fromSequence()));
        }
    }

    /** The term has sent these none of its unpublished records. A finisher must log a floor for each before it does, for the finishers after it. */
    public List<Partition> floorless() {
        return Stream.concat(lateFloors.keySet().stream(), unsentFrom.keySet().stream())
                .distinct()
                .filter(this::lacksAFloor)
                .toList();
    }

    public void setFloor(Partition partition, Position floor) {
        lateFloors.put(partition, Optional.of(floor));
        withNewFloors.add(partition);
    }

    /** Such a batch must not be sent again, since a search from a new floor would not find it. */
    boolean precedesUnsent(OutputBatch batch) {
        Long from = unsentFrom.get(batch.partition());
        return from != null && batch.endSequence() <= from;
    }

    OutputBatch withFloor(OutputBatch batch) {
        return lateFloors
                .getOrDefault(batch.partition(), Optional.empty())
                .map(batch::withFloor)
                .orElse(batch);
    }

    boolean isHeld(Partition partition, long commit) {
        return lacksAFloor(partition)
                || last.holds().stream()
                        .anyMatch(hold -> hold.fromCommit() <= commit
                                && pending.apply(hold.awaited()).contains(partition));
    }

    /**
     * A commit before which all of an epoch's outputs lie. It leaves out what a later hold covers, since that may be waiting for
     * the epoch's own successor.
     */
    public long endOf(Epoch epoch) {
        return last.releases().stream()
                .filter(release -> release.epoch().equals(epoch))
                .flatMapToLong(release -> last.holds().stream()
                        .mapToLong(BacklogNotes.Hold::fromCommit)
                        .filter(from -> from > release.commit()))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Whether the journal says that an epoch was released. It says so only while the term has holds. */
    public boolean isReleased(Epoch epoch) {
        return last.releases().stream().anyMatch(release -> release.epoch().equals(epoch));
    }

    private boolean lacksAFloor(Partition partition) {
        Optional<Position> late = lateFloors.get(partition);
        return (late != null && late.isEmpty())
                || (unsentFrom.containsKey(partition) && !withNewFloors.contains(partition));
    }
}
