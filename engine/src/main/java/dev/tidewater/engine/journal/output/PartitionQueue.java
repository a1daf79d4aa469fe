package dev.tidewater.engine.journal.output;

import dev.tidewater.engine.journal.JournalRecord.OutputBatch;
import dev.tidewater.engine.port.Position;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** One term's unpublished batches for one partition, by commit. Those that are held back or paced wait here, where its publisher cannot see them. */
final class PartitionQueue {
    private record Entry(long commit, OutputBatch batch, Runnable onPublished) {}

    private final PartitionPublisher publisher;

    /** The commits of the batches that the publisher has been given. */
    private final Deque<Long> passed = new ArrayDeque<>();

    private Deque<Entry> held = new ArrayDeque<>();
    private long bytes;
    private long heldBytes;

    PartitionQueue(PartitionPublisher publisher) {
        this.publisher = publisher;
    }

    PartitionPublisher publisher() {
        return publisher;
    }

    /** The batch is held until {@link #passBefore} lets it go. */
    void add(long commit, OutputBatch batch, Runnable onPublished) {
        bytes += batch.records().length;
        heldBytes += batch.records().length;
        held.add(new Entry(commit, batch, onPublished));
    }

    /** Those that it lets go can leave in one batch. */
    void passBefore(long commit) {
        if (!holdsAnyBefore(commit)) {
            return;
        }
        Position floor = held.getFirst().batch().floor();
        while (holdsAnyBefore(commit)) {
            Entry entry = held.removeFirst();
            heldBytes -= entry.batch().records().length;
            passed.add(entry.commit());
            publisher.add(entry.batch(), () -> {
                passed.removeFirst();
                bytes -= entry.batch().records().length;
                entry.onPublished().run();
            });
        }
        publisher.onAdded(floor);
    }

    boolean holdsAny() {
        return !held.isEmpty();
    }

    boolean holdsAnyBefore(long commit) {
        return holdsAny() && held.getFirst().commit() < commit;
    }

    long heldBytes() {
        return heldBytes;
    }

    /** The first batch that is held, if all before it are published. */
    Optional<Publisher.Carried> heldHead() {
        return Optional.ofNullable(held.peekFirst())
                .filter(_ -> passed.isEmpty())
                .map(entry -> new Publisher.Carried(entry.commit(), entry.batch()));
    }

    /** For batches that were committed with none. Nobody may have sent any of them. */
    void setFloor(Position floor) {
        held = held.stream()
                .map(entry -> new Entry(entry.commit(), entry.batch().withFloor(floor), entry.onPublished()))
                .collect(Collectors.toCollection(ArrayDeque::new));
    }

    boolean hasAnyBefore(long commit) {
        return passed.isEmpty() ? holdsAnyBefore(commit) : passed.getFirst() < commit;
    }

    long bytes() {
        return bytes;
    }

    /** All that it has, in as few batches as can be. None that is held reaches across a commit at which a hold begins. */
    List<Publisher.Carried> joined(NavigableSet<Long> holdStarts) {
        List<Publisher.Carried> all = new ArrayList<>();
        publisher.unpublished().ifPresent(batch -> all.add(new Publisher.Carried(passed.getFirst(), batch)));
        Map<Integer, List<Entry>> runs = held.stream()
                .collect(Collectors.groupingBy(
                        entry -> holdStarts.headSet(entry.commit(), true).size(), TreeMap::new, Collectors.toList()));
        for (List<Entry> run : runs.values()) {
            OutputBacklog backlog = new OutputBacklog();
            run.forEach(entry -> backlog.add(entry.batch(), () -> {}));
            all.add(new Publisher.Carried(
                    run.getFirst().commit(), backlog.joined().orElseThrow()));
        }
        return all;
    }
}
