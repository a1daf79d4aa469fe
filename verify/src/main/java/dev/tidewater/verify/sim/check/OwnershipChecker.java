package dev.tidewater.verify.sim.check;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.PreloadOffsets;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.Admission;
import dev.tidewater.engine.protocol.AppliedRemedy;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.WorkerInfo;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.Span;
import dev.tidewater.engine.storage.schema.Code;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.verify.sim.cluster.Move;
import dev.tidewater.verify.sim.jobs.LedgerOracle.History;
import dev.tidewater.verify.sim.world.Coverage;
import dev.tidewater.verify.sim.world.Situation;
import dev.tidewater.verify.sim.world.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * P4: no key has two owners in an epoch. The current ranges always tile the input, only an epoch's owner commits for it,
 * and once a later epoch has begun it commits no more.
 */
public final class OwnershipChecker {
    private static final Term NOBODY = new Term(0);

    private static final class Tenure {
        final Range range;
        final Term owner;
        final List<Tenure> predecessors;
        boolean current = true;
        boolean ended;
        boolean retired;
        long offset;

        /** As logged with its adoption. */
        List<Long> journals = List.of();

        /** The latest that the journal or the control log has; null until it has begun. */
        @Nullable
        Checkpoint checkpoint;

        Tenure(Range range, Term owner, List<Tenure> predecessors) {
            this.range = range;
            this.owner = owner;
            this.predecessors = predecessors;
        }
    }

    /** An event that somebody was shown while the journal was waived, and the epochs that may have committed it. */
    private record Unproved(History key, long offset, List<Tenure> open) {}

    private final Coverage coverage;
    private final Consumer<Move> onMove;
    private final TreeMap<Epoch, Tenure> tenures = new TreeMap<>();
    private final Map<Integer, List<Tenure>> byPartition = new HashMap<>();
    private final Map<String, Integer> partitionsOfRuns = new HashMap<>();
    private final Map<Term, WorkerInfo> workers = new HashMap<>();
    private final Set<Term> released = new HashSet<>();
    private final List<Term> failedOver = new ArrayList<>();
    private final List<Unproved> unproved = new ArrayList<>();
    private int partitions;
    private boolean journalWaived;
    private Predicate<WorkerInfo> isKilledOnPurpose = _ -> false;
    private boolean journalInUse;
    private int journalsChosen;

    public OwnershipChecker(Coverage coverage, Consumer<Move> onMove) {
        this.coverage = coverage;
        this.onMove = onMove;
    }

    void onDecision(ControlEvent event) {
        switch (event) {
            case ControlEvent.Created created -> {
                created.startOffsets().forEach(this::createPartition);
                journalInUse = false;
            }
            case ControlEvent.Admitted(Admission admission, Code _, long _) -> {
                workers.put(admission.term(), admission.info());
                journalInUse = true;
            }
            case ControlEvent.Restored restored -> restored.starts().forEach(this::startFrom);
            // The ranges of a dropped stage stay as they were, and no plan may touch them again.
            case ControlEvent.GraphChanged changed -> changed.starts().forEach(this::startFrom);
            case ControlEvent.Planned planned -> plan(planned);
            case ControlEvent.Closed(Checkpoint closing) -> close(closing);
            case ControlEvent.Adopted(Epoch epoch, List<Long> journals) -> tenure(epoch).journals = journals;
            case ControlEvent.Retired(Epoch epoch) -> tenure(epoch).retired = true;
            case ControlEvent.RemedyApplied(AppliedRemedy applied) ->
                journalWaived |= applied.remedy() instanceof Remedy.ReplaceJournal;
            case ControlEvent.JournalChosen _ -> chooseJournal();
            default -> {}
        }
    }

    /** While a lost journal is being replaced, commits count without it, so an epoch may get further than any journal shows. */
    boolean isJournalWaived() {
        return journalWaived;
    }

    private void chooseJournal() {
        journalsChosen++;
        if (!journalInUse) {
            return;
        }
        if (!journalWaived) {
            throw new Violation("P4", "the job has taken another journal, and no operator has asked for that");
        }
        for (Tenure tenure : tenures.values()) {
            if (!tenure.ended) {
                throw new Violation("P4", "the job has taken another journal while " + tenure.range + " is open");
            }
        }
        journalWaived = false;
    }

    int journalsChosen() {
        return journalsChosen;
    }

    private void createPartition(long offset) {
        startFrom(Checkpoint.empty(new Epoch(partitions + 1L), Range.whole(partitions), offset));
    }

    private void startFrom(Checkpoint start) {
        partitions = start.range().partition() + 1;
        add(start.epoch(), new Tenure(start.range(), NOBODY, List.of()));
        close(start);
    }

    private void add(Epoch epoch, Tenure tenure) {
        Tenure replaced = tenures.put(epoch, tenure);
        if (replaced != null) {
            Objects.requireNonNull(byPartition.get(replaced.range.partition())).remove(replaced);
        }
        byPartition
                .computeIfAbsent(tenure.range.partition(), _ -> new ArrayList<>())
                .add(tenure);
    }

    private void plan(ControlEvent.Planned planned) {
        planned.activated().forEach(released::remove);
        released.addAll(planned.released());
        List<Tenure> before = current().toList();
        for (ControlEvent.Move move : planned.moves()) {
            List<Tenure> predecessors = before.stream()
                    .filter(tenure -> tenure.range.overlaps(move.range()))
                    .toList();
            if (move.epoch().compareTo(tenures.lastKey()) <= 0) {
                throw new Violation("P4", move + " does not have a new number");
            }
            add(move.epoch(), new Tenure(move.range(), move.owner(), predecessors));
            predecessors.forEach(predecessor -> succeed(predecessor, move.owner()));
        }
        long reached = 0;
        for (Range range : current().map(tenure -> tenure.range).sorted().toList()) {
            boolean followsOn = reached
                    == (long) range.partition() * Keys.HASH_LIMIT
                            + range.slice().from();
            reached = followsOn ? reached + range.slice().width() : Long.MIN_VALUE;
        }
        if (reached != (long) partitions * Keys.HASH_LIMIT) {
            throw new Violation("P4", "some keys have two owners or none after " + planned);
        }
    }

    private void succeed(Tenure predecessor, Term successor) {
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
        Tenure tenure = tenure(closing.epoch());
        if (tenure.checkpoint != null
                && (journalWaived ? closing.offset() < tenure.offset : closing.offset() != tenure.offset)) {
            throw new Violation("P4", "the journal has reached offset " + tenure.offset + ", but not so " + closing);
        }
        advance(tenure, closing);
        tenure.ended = true;
        unproved.removeIf(this::isSettled);
    }

    private boolean isSettled(Unproved shown) {
        boolean haveEnded = shown.open().stream().allMatch(tenure -> tenure.ended);
        if (haveEnded && tenuresOf(shown.key()).noneMatch(tenure -> tenure.offset > shown.offset())) {
            throw new Violation(
                    "P3",
                    "offset " + shown.offset() + " of " + shown.key().key()
                            + " was shown, but its epochs have closed and left it uncommitted");
        }
        return haveEnded;
    }

    void onCommit(JournalRecord.Commit commit) {
        for (JournalRecord.Section section : commit.sections()) {
            Tenure tenure = owned(section.epoch(), commit.term());
            boolean beginsInAPreloadFile =
                    tenure.checkpoint == null && tenure.offset == 0 && PreloadOffsets.contains(section.offset());
            if (tenure.ended || (section.offset() < tenure.offset && !beginsInAPreloadFile)) {
                throw new Violation("P4", section.epoch() + " commits offset " + section.offset() + " after its time");
            }
            tenure.offset = section.offset();
            for (Groups group = new Groups().reset(section.groups(), 0, section.groups().length); group.next(); ) {
                if (!tenure.range.slice().contains(group.hash())) {
                    throw new Violation("P4", section.epoch() + " changes a key outside " + tenure.range);
                }
            }
        }
        commit.restatement().stream()
                .flatMap(restatement -> restatement.checkpoints().stream())
                .forEach(checkpoint -> advance(owned(checkpoint.epoch(), commit.term()), checkpoint));
    }

    /** What a collector relies on while the epoch is unheard. */
    private void checkWhatItNames(Tenure tenure, Checkpoint checkpoint) {
        for (Span span : checkpoint.goneBack().spans()) {
            if (!tenure.journals.isEmpty() && !tenure.journals.contains((long) span.journal())) {
                throw new Violation("P8", checkpoint + " has a span outside the journals " + tenure.journals);
            }
        }
        int partition = tenure.range.partition();
        for (SstView layer : checkpoint.layers()) {
            if (partitionsOfRuns.computeIfAbsent(layer.run().name(), _ -> partition) != partition) {
                throw new Violation(
                        "P8", layer.run().name() + " is of two partitions, one of them that of " + checkpoint);
            }
        }
    }

    private void advance(Tenure tenure, Checkpoint checkpoint) {
        checkWhatItNames(tenure, checkpoint);
        if (tenure.ended && !checkpoint.equals(tenure.checkpoint)) {
            throw new Violation("P4", checkpoint + " differs from what it had ended with: " + tenure.checkpoint);
        }
        for (Tenure predecessor : tenure.predecessors) {
            if (predecessor.checkpoint == null) {
                throw new Violation("P4", checkpoint.epoch() + " has begun before the epoch that it succeeds");
            }
            predecessor.ended = true;
        }
        tenure.checkpoint = checkpoint;
        tenure.offset = checkpoint.offset();
    }

    void onFence(Term term) {
        boolean holdsState = tenures.values().stream().anyMatch(tenure -> tenure.owner.equals(term) && !tenure.retired);
        WorkerInfo process = workers.get(term);
        boolean isExcused = process != null && isKilledOnPurpose.test(process);
        if ((holdsState || !released.contains(term)) && !isExcused) {
            failedOver.add(term);
        }
    }

    /** The fence of a process that had been killed on purpose by then counts as no failover. */
    public void excuse(Predicate<WorkerInfo> killedOnPurpose) {
        isKilledOnPurpose = killedOnPurpose;
    }

    /** With no faults, only a worker that has been dismissed may be fenced. */
    public void requireNoFailover(String why) {
        if (!failedOver.isEmpty()) {
            throw new Violation("P5", why + ", yet these terms were fenced: " + failedOver);
        }
    }

    /** How many terms have been fenced without having been dismissed. */
    public int failovers() {
        return failedOver.size();
    }

    /**
     * Whether a key's event is in a commit that counts. While the journal is waived nothing shows how far an open epoch has come,
     * so the event is then judged when the key's epochs are closed in the control log.
     */
    public boolean mayShow(History key, long offset) {
        if (tenuresOf(key).anyMatch(tenure -> tenure.offset > offset)) {
            return true;
        }
        List<Tenure> open =
                tenuresOf(key).filter(tenure -> journalWaived && !tenure.ended).toList();
        if (!open.isEmpty()) {
            unproved.add(new Unproved(key, offset, open));
        }
        return !open.isEmpty();
    }

    private Stream<Tenure> tenuresOf(History key) {
        int hash = Keys.hash(Codecs.STRING.encode(key.key()));
        return byPartition.getOrDefault(key.partition(), List.of()).reversed().stream()
                .filter(tenure -> tenure.range.contains(key.partition(), hash));
    }

    /** All of a partition's records before this offset are in commits that count. */
    long committedOffset(int partition) {
        return latestTenures().stream()
                .filter(tenure -> tenure.range.partition() == partition)
                .mapToLong(tenure -> tenure.offset)
                .min()
                .orElse(0);
    }

    /** The checkpoints that the job would go on from if every node were lost now. */
    List<Checkpoint> latestCheckpoints() {
        return latestTenures().stream()
                .map(tenure -> Objects.requireNonNull(tenure.checkpoint))
                .toList();
    }

    private List<Tenure> latestTenures() {
        List<Tenure> latest = new ArrayList<>();
        Set<Tenure> needed = new HashSet<>();
        for (Tenure tenure : tenures.descendingMap().values()) {
            if (tenure.current || needed.contains(tenure)) {
                if (tenure.checkpoint == null) {
                    needed.addAll(tenure.predecessors);
                } else {
                    latest.add(tenure);
                }
            }
        }
        return latest;
    }

    private Stream<Tenure> current() {
        return tenures.values().stream().filter(tenure -> tenure.current);
    }

    private Tenure owned(Epoch epoch, Term term) {
        Tenure tenure = tenure(epoch);
        if (!tenure.owner.equals(term)) {
            throw new Violation("P4", term + " commits for " + epoch + ", which belongs to " + tenure.owner);
        }
        return tenure;
    }

    private Tenure tenure(Epoch epoch) {
        Tenure tenure = tenures.get(epoch);
        if (tenure == null) {
            throw new Violation("P4", epoch + " is in use, but no plan in the control log has made it");
        }
        return tenure;
    }
}
