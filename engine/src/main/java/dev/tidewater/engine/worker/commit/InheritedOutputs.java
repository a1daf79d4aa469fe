package dev.tidewater.engine.worker.commit;

import dev.tidewater.engine.journal.BacklogNotes;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.PartitionSet;
import dev.tidewater.engine.protocol.PendingOutputs;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The unpublished outputs of other terms that this term's must follow. An epoch that begins while earlier owners of its keys have
 * {@link PendingOutputs} puts a <b>hold</b> on their partitions, for its first commit and all later ones.
 *
 * <p>A hold never covers an earlier commit. Records therefore wait only for records that were committed before them, and terms that
 * hand each other ranges cannot wait in a circle.
 */
public final class InheritedOutputs {
    private record Hold(PendingOutputs awaited, long fromCommit, long sinceNanos) {
        Hold narrowedTo(PartitionSet partitions) {
            return new Hold(awaited.narrowedTo(partitions), fromCommit, sinceNanos);
        }
    }

    private record Waiter(Set<Epoch> awaited, Runnable action) {}

    private final Ports ports;
    private final Term term;
    private final Runnable onNarrowed;
    private final Map<Epoch, Hold> holds = new TreeMap<>();
    private final List<Waiter> waiters = new ArrayList<>();

    /** What the last assignment lists, unless it is from before the job had this feature. */
    private Optional<Map<Epoch, PendingOutputs>> listed = Optional.empty();

    InheritedOutputs(Ports ports, Term term, Runnable onNarrowed) {
        this.ports = ports;
        this.term = term;
        this.onNarrowed = onNarrowed;
    }

    /** What the controller says is pending for the keys of a closed epoch. */
    public List<PendingOutputs> listedThrough(Checkpoint closing) {
        return listed.orElse(Map.of()).values().stream()
                .filter(pending -> pending.epoch().compareTo(closing.epoch()) <= 0
                        && pending.range().overlaps(closing.range()))
                .toList();
    }

    /** An epoch of the last assignment begins. The term's own outputs need no hold, since they are published in order. */
    public void onBegun(Range range, List<PendingOutputs> earlier, long firstCommit) {
        for (PendingOutputs pending : earlier) {
            Hold hold = narrowedByAssignment(
                    new Hold(pending, firstCommit, ports.loop().nanos()));
            if (pending.range().overlaps(range)
                    && !pending.owner().equals(term)
                    && !hold.awaited().isEmpty()) {
                ports.witness().saw(CoverageMark.OUTPUTS_INHERITED);
                holds.putIfAbsent(pending.epoch(), hold);
            }
        }
    }

    /** An old owner sends its handover again as its outputs get published. */
    public void onHandover(Message.Handover handover) {
        Epoch epoch = handover.closing().epoch();
        PartitionSet left = handover.pendingOutputs().stream()
                .filter(pending -> pending.epoch().equals(epoch))
                .map(PendingOutputs::partitions)
                .findFirst()
                .orElse(PartitionSet.NONE);
        narrow(epoch, left);
    }

    public void onPublished(PendingOutputs left) {
        narrow(left.epoch(), left.partitions());
    }

    /** An assignment lists an epoch for as long as any result of this term may have to wait for it. */
    void onListed(Map<Epoch, PendingOutputs> pending) {
        listed = Optional.of(pending);
        narrow(this::narrowedByAssignment);
    }

    long firstHeldCommit(Partition partition) {
        long first = Long.MAX_VALUE;
        for (Hold hold : holds.values()) {
            if (hold.fromCommit() < first && hold.awaited().partitions().contains(partition)) {
                first = hold.fromCommit();
            }
        }
        return first;
    }

    /** What the successors of one of this term's epochs inherit from the owners before it. */
    List<PendingOutputs> before(Epoch epoch, Range range) {
        return awaited()
                .filter(pending ->
                        pending.epoch().compareTo(epoch) < 0 && pending.range().overlaps(range))
                .toList();
    }

    /** What only handovers have told. If their senders are lost with the journal, nobody else can say what was lost. */
    Stream<PendingOutputs> unlogged() {
        return awaited()
                .filter(pending -> !pending.partitions().isAll()
                        && listedFor(pending.epoch()).isAll());
    }

    /** Runs an action once the present holds have ended. One also ends when the epoch that it was for is no longer this term's. */
    void whenPublished(Runnable action) {
        if (holds.isEmpty()) {
            action.run();
        } else {
            waiters.add(new Waiter(Set.copyOf(holds.keySet()), action));
        }
    }

    List<BacklogNotes.Hold> forJournal() {
        return holds.values().stream()
                .map(hold -> new BacklogNotes.Hold(hold.awaited().epoch(), hold.fromCommit()))
                .toList();
    }

    /** The partitions that have been held for longer than this. */
    PartitionSet heldFor(Duration atLeast) {
        return holds.values().stream()
                .filter(hold -> ports.loop().nanos() - hold.sinceNanos() > atLeast.toNanos())
                .map(hold -> hold.awaited().partitions())
                .reduce(PartitionSet.NONE, PartitionSet::union);
    }

    private Stream<PendingOutputs> awaited() {
        return holds.values().stream().map(Hold::awaited);
    }

    private Hold narrowedByAssignment(Hold hold) {
        return hold.narrowedTo(listedFor(hold.awaited().epoch()));
    }

    private PartitionSet listedFor(Epoch epoch) {
        if (listed.isEmpty()) {
            return PartitionSet.ALL;
        }
        PendingOutputs pending = listed.get().get(epoch);
        return pending == null ? PartitionSet.NONE : pending.partitions();
    }

    private void narrow(Epoch epoch, PartitionSet left) {
        narrow(hold -> hold.awaited().epoch().equals(epoch) ? hold.narrowedTo(left) : hold);
    }

    private void narrow(UnaryOperator<Hold> narrowing) {
        if (holds.isEmpty()) {
            return;
        }
        holds.replaceAll((_, hold) -> narrowing.apply(hold));
        holds.values().removeIf(hold -> hold.awaited().isEmpty());
        for (Waiter waiter : List.copyOf(waiters)) {
            if (Collections.disjoint(waiter.awaited(), holds.keySet())) {
                waiters.remove(waiter);
                // By then the term has taken in the whole of the assignment that ended the hold.
                ports.loop().schedule(0, waiter.action());
            }
        }
        onNarrowed.run();
    }
}
