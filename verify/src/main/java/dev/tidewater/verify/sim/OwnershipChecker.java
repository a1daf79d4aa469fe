package dev.tidewater.verify.sim;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.cell.Groups;
import dev.tidewater.engine.checkpoint.Checkpoint;
import dev.tidewater.engine.commit.JournalRecord;
import dev.tidewater.engine.control.log.ControlEvent;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.Admission;
import dev.tidewater.engine.protocol.WorkerInfo;
import dev.tidewater.engine.schema.Code;
import dev.tidewater.verify.sim.Oracle.History;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * P4: no key has two owners in an epoch. The current ranges always tile the input, only an epoch's owner commits for it,
 * and once a later epoch has begun it commits no more.
 */
final class OwnershipChecker {
    private static final Term NOBODY = new Term(0);

    private static final class Reign {
        final Range range;
        final Term owner;
        final List<Reign> predecessors;
        boolean current = true;
        boolean ended;
        boolean retired;
        long offset;

        /** The latest that the journal or the control log has; null until it has begun. */
        @Nullable
        Checkpoint checkpoint;

        Reign(Range range, Term owner, List<Reign> predecessors) {
            this.range = range;
            this.owner = owner;
            this.predecessors = predecessors;
        }
    }

    private final Coverage coverage;
    private final Consumer<Move> onMove;
    private final TreeMap<Epoch, Reign> reigns = new TreeMap<>();
    private final Map<Term, WorkerInfo> workers = new HashMap<>();
    private final Set<Term> released = new HashSet<>();
    private final List<Term> failedOver = new ArrayList<>();
    private int partitions;

    OwnershipChecker(Coverage coverage, Consumer<Move> onMove) {
        this.coverage = coverage;
        this.onMove = onMove;
    }

    void onDecision(ControlEvent event) {
        switch (event) {
            case ControlEvent.Created created -> created.startOffsets().forEach(this::createPartition);
            case ControlEvent.Admitted(Admission admission, Code _) -> workers.put(admission.term(), admission.info());
            case ControlEvent.Restored restored -> restored.starts().forEach(this::startFrom);
            case ControlEvent.Planned planned -> plan(planned);
            case ControlEvent.Closed(Checkpoint closing) -> close(closing);
            case ControlEvent.Retired(Epoch epoch) -> reign(epoch).retired = true;
            default -> {}
        }
    }

    private void createPartition(long offset) {
        startFrom(Checkpoint.empty(new Epoch(partitions + 1L), Range.whole(partitions), offset));
    }

    private void startFrom(Checkpoint start) {
        partitions = start.range().partition() + 1;
        reigns.put(start.epoch(), new Reign(start.range(), NOBODY, List.of()));
        close(start);
    }

    private void plan(ControlEvent.Planned planned) {
        planned.activated().forEach(released::remove);
        released.addAll(planned.released());
        List<Reign> before = current().toList();
        for (ControlEvent.Move move : planned.moves()) {
            List<Reign> predecessors = before.stream()
                    .filter(reign -> reign.range.overlaps(move.range()))
                    .toList();
            if (move.epoch().compareTo(reigns.lastKey()) <= 0) {
                throw new Violation("P4", move + " does not have a new number");
            }
            reigns.put(move.epoch(), new Reign(move.range(), move.owner(), predecessors));
            predecessors.forEach(predecessor -> succeed(predecessor, move.owner()));
        }
        long reached = 0;
        for (Range range : current().map(reign -> reign.range).sorted().toList()) {
            boolean followsOn = reached
                    == (long) range.partition() * Keys.HASH_LIMIT
                            + range.slice().from();
            reached = followsOn ? reached + range.slice().width() : Long.MIN_VALUE;
        }
        if (reached != (long) partitions * Keys.HASH_LIMIT) {
            throw new Violation("P4", "some keys have two owners or none after " + planned);
        }
    }

    private void succeed(Reign predecessor, Term successor) {
        predecessor.current = false;
        WorkerInfo from = workers.get(predecessor.owner);
        WorkerInfo to = workers.get(successor);
        if (from == null || to == null || predecessor.owner.equals(successor)) {
            return;
        }
        if (predecessor.checkpoint == null) {
            coverage.reached(Situation.RANGE_MOVED_BEFORE_IT_BEGAN);
        }
        if (predecessor.predecessors.stream()
                .anyMatch(earlier -> !earlier.retired && earlier.owner.equals(successor))) {
            coverage.reached(Situation.RANGE_CAME_BACK);
        }
        onMove.accept(new Move(from, to));
    }

    private void close(Checkpoint closing) {
        Reign reign = reign(closing.epoch());
        if (reign.checkpoint != null && closing.offset() != reign.offset) {
            throw new Violation("P4", "the journal has reached offset " + reign.offset + ", but not so " + closing);
        }
        advance(reign, closing);
        reign.ended = true;
    }

    void onCommit(JournalRecord.Commit commit) {
        for (JournalRecord.Section section : commit.sections()) {
            Reign reign = owned(section.epoch(), commit.term());
            if (reign.ended || section.offset() < reign.offset) {
                throw new Violation("P4", section.epoch() + " commits offset " + section.offset() + " after its time");
            }
            reign.offset = section.offset();
            for (Groups group = new Groups().reset(section.groups(), 0, section.groups().length); group.next(); ) {
                if (!reign.range.slice().contains(group.hash())) {
                    throw new Violation("P4", section.epoch() + " changes a key outside " + reign.range);
                }
            }
        }
        commit.restatement().stream()
                .flatMap(restatement -> restatement.checkpoints().stream())
                .forEach(checkpoint -> advance(owned(checkpoint.epoch(), commit.term()), checkpoint));
    }

    private static void advance(Reign reign, Checkpoint checkpoint) {
        if (reign.ended && !checkpoint.equals(reign.checkpoint)) {
            throw new Violation("P4", checkpoint + " differs from what it had ended with: " + reign.checkpoint);
        }
        for (Reign predecessor : reign.predecessors) {
            if (predecessor.checkpoint == null) {
                throw new Violation("P4", checkpoint.epoch() + " has begun before the epoch that it succeeds");
            }
            predecessor.ended = true;
        }
        reign.checkpoint = checkpoint;
        reign.offset = checkpoint.offset();
    }

    void onFence(Term term) {
        boolean holdsState = reigns.values().stream().anyMatch(reign -> reign.owner.equals(term) && !reign.retired);
        if (holdsState || !released.contains(term)) {
            failedOver.add(term);
        }
    }

    /** With no faults, only a worker that has been dismissed may be fenced. */
    void requireNoFailover(String why) {
        if (!failedOver.isEmpty()) {
            throw new Violation("P5", why + ", yet these terms were fenced: " + failedOver);
        }
    }

    /** How many terms have been fenced without having been dismissed. */
    int failovers() {
        return failedOver.size();
    }

    /** All of a key's events before this offset are in commits that count. */
    long committedOffset(History key) {
        int hash = Keys.hash(Codecs.STRING.encode(key.key()));
        long offset = 0;
        for (Reign reign : reigns.values()) {
            if (reign.range.contains(key.partition(), hash)) {
                offset = Math.max(offset, reign.offset);
            }
        }
        return offset;
    }

    /** The checkpoints that the job would go on from if every node were lost now. */
    List<Checkpoint> latestCheckpoints() {
        List<Checkpoint> latest = new ArrayList<>();
        Set<Reign> needed = new HashSet<>();
        for (Reign reign : reigns.descendingMap().values()) {
            if (reign.current || needed.contains(reign)) {
                if (reign.checkpoint == null) {
                    needed.addAll(reign.predecessors);
                } else {
                    latest.add(reign.checkpoint);
                }
            }
        }
        return latest;
    }

    private Stream<Reign> current() {
        return reigns.values().stream().filter(reign -> reign.current);
    }

    private Reign owned(Epoch epoch, Term term) {
        Reign reign = reign(epoch);
        if (!reign.owner.equals(term)) {
            throw new Violation("P4", term + " commits for " + epoch + ", which belongs to " + reign.owner);
        }
        return reign;
    }

    private Reign reign(Epoch epoch) {
        Reign reign = reigns.get(epoch);
        if (reign == null) {
            throw new Violation("P4", epoch + " is in use, but no plan in the control log has made it");
        }
        return reign;
    }
}
