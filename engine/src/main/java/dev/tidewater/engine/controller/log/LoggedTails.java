package dev.tidewater.engine.controller.log;

import dev.tidewater.engine.journal.output.Receipts;
import dev.tidewater.engine.journal.output.SequenceEnd;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Receipt;
import dev.tidewater.engine.wire.Field;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** What the control log says of the tails of outputs and journals: what Kafka must still have, and what it is known to have lost. */
public final class LoggedTails {
    /**
     * A term's journal has lost its last commits. The term does not end until that is accepted, unless it was found too late.
     *
     * @param evidence as a clause
     */
    public record LostCommits(
            @Field(1) Term term,
            @Field(2) String worker,
            @Field(3) String evidence) {}

    /**
     * An output that did not answer in time when a term was closed, or that a batch of the term may reach yet.
     *
     * @param lateSinceMillis if not 0, it is asked until a stamp from before this time is too old to be taken
     * @param answered whether it had nothing too much at that time
     */
    public record Unchecked(
            @Field(1) Term term,
            @Field(2) String worker,
            @Field(3) SequenceEnd end,
            @Field(value = 90, optional = true) long lateSinceMillis,
            @Field(value = 91, optional = true) boolean answered) {}

    /** All of it, for a restatement. */
    public record Restated(
            @Field(1) List<Receipt> receipts,
            @Field(2) List<Receipt> lostOutputs,
            @Field(3) List<Receipt> acceptedOutputs,
            @Field(4) List<Unchecked> unchecked,
            @Field(5) List<LostCommits> lostCommits,
            @Field(6) List<Term> acceptedTerms,
            @Field(90) List<Partition> unsurveyed,
            @Field(155) List<LateEnds> late,
            @Field(260) List<Term> goneTerms,
            @Field(1050) List<LateFile> files) {}

    /** A restatement holds them all, in one record. */
    private static final int MAX_UNCHECKED = 4_096;

    /** These come to about 3 MB. Then they move to a {@link LateFile}. */
    private static final int MAX_LATE = 1 << 18;

    private final Receipts receipts = new Receipts();
    private final Receipts lostOutputs = new Receipts();

    /** A worker reports a loss for as long as it lives. */
    private final Receipts acceptedOutputs = new Receipts();

    private final Set<Unchecked> unchecked = new LinkedHashSet<>();
    private final Map<Term, Set<Unchecked>> late = new LinkedHashMap<>();
    private final Map<String, LateFile> files = new LinkedHashMap<>();
    private final List<LostCommits> lostCommits = new ArrayList<>();
    private final Set<Term> acceptedTerms = new LinkedHashSet<>();
    private final Set<Term> goneTerms = new LinkedHashSet<>();
    private final Set<Partition> unsurveyed = new LinkedHashSet<>();
    private int lateCount;

    static LoggedTails of(Restated restated) {
        LoggedTails tails = new LoggedTails();
        restated.receipts().forEach(tails.receipts::add);
        restated.lostOutputs().forEach(tails.lostOutputs::add);
        restated.acceptedOutputs().forEach(tails.acceptedOutputs::add);
        tails.unchecked.addAll(restated.unchecked());
        tails.lostCommits.addAll(restated.lostCommits());
        tails.acceptedTerms.addAll(restated.acceptedTerms());
        tails.goneTerms.addAll(restated.goneTerms());
        tails.unsurveyed.addAll(restated.unsurveyed());
        restated.late().forEach(tails::addLate);
        restated.files().forEach(file -> tails.files.put(file.name(), file));
        return tails;
    }

    Restated restate() {
        return new Restated(
                receipts(),
                lostOutputs(),
                acceptedOutputs.all(),
                unchecked(),
                lostCommits(),
                List.copyOf(acceptedTerms),
                unsurveyed(),
                LateEnds.pack(late()),
                List.copyOf(goneTerms),
                files());
    }

    void apply(ControlEvent.OfTails event) {
        switch (event) {
            case ControlEvent.TailsLeft left -> {
                left.receipts().forEach(receipts::add);
                unchecked.addAll(left.unchecked());
                unsurveyed.addAll(left.unsurveyed());
                left.surveyed().forEach(unsurveyed::remove);
                left.late().forEach(this::addLate);
                left.noLongerLate().forEach(this::removeLate);
            }
            case ControlEvent.ReceiptSuperseded superseded -> {
                receipts.remove(superseded.receipt());
                superseded.renewed().ifPresent(receipts::add);
            }
            case ControlEvent.OutputLost(Receipt receipt) -> {
                receipts.remove(receipt);
                if (!isKnownLost(receipt)) {
                    lostOutputs.add(receipt);
                }
            }
            case ControlEvent.CommitsLost(LostCommits loss) -> {
                lostCommits.add(loss);
                // A file cannot say which of its ends have shown the loss, and would show it again.
                files.replaceAll((_, file) -> file.without(loss.term()));
            }
            case ControlEvent.EndsFiled(LateFile file) -> {
                files.put(file.name(), file);
                file.terms().forEach(this::removeLate);
            }
            case ControlEvent.FileChecked(String name) -> files.remove(name);
            case ControlEvent.TermGone(Term term) -> goneTerms.add(term);
            case ControlEvent.EndChecked(Unchecked end) -> {
                unchecked.remove(end);
                late.computeIfPresent(end.term(), (_, ends) -> {
                    lateCount -= ends.remove(end) ? 1 : 0;
                    return ends.isEmpty() ? null : ends;
                });
            }
            case ControlEvent.LossesAccepted(List<Term> inDoubt) -> {
                acceptedTerms.addAll(inDoubt);
                lostOutputs().forEach(acceptedOutputs::add);
                lostOutputs.clear();
                lostCommits.forEach(loss -> acceptedTerms.add(loss.term()));
                lostCommits.clear();
            }
        }
    }

    private void addLate(LateEnds ends) {
        Set<Unchecked> ofTerm = late.computeIfAbsent(ends.shared().term(), _ -> new LinkedHashSet<>());
        ends.unpack().forEach(end -> lateCount += ofTerm.add(end) ? 1 : 0);
    }

    private void removeLate(Term term) {
        lateCount -= lateOf(term).size();
        late.remove(term);
    }

    void onTermEnded(Term term) {
        acceptedTerms.remove(term);
        goneTerms.remove(term);
    }

    /** Those of terms that have ended. */
    public List<Receipt> receipts() {
        return receipts.all();
    }

    public boolean isWatched(Receipt receipt) {
        return receipts.covers(receipt);
    }

    public boolean isKnownLost(Receipt receipt) {
        return lostOutputs.covers(receipt) || acceptedOutputs.covers(receipt);
    }

    /** Those that have not been accepted. */
    public List<Receipt> lostOutputs() {
        return lostOutputs.all();
    }

    /** Accepted or not. */
    public List<Receipt> everLostOutputs() {
        return Stream.concat(lostOutputs.all().stream(), acceptedOutputs.all().stream())
                .toList();
    }

    /** Outputs whose receipts went with a journal, and that have none for their ends yet. */
    public List<Partition> unsurveyed() {
        return List.copyOf(unsurveyed);
    }

    public int roomForUnchecked() {
        return Math.max(0, MAX_UNCHECKED - unchecked.size());
    }

    /** One term always fits. */
    public boolean hasRoomForLate(int count) {
        return count == 0 || late.isEmpty() || lateCount + count <= MAX_LATE;
    }

    /** Those that have answered, and are asked again until no batch can still arrive. */
    public List<Unchecked> late() {
        return late.values().stream().flatMap(Set::stream).toList();
    }

    /** The same, in a copy that another thread may read. */
    public Map<Term, List<Unchecked>> lateByTerm() {
        Map<Term, List<Unchecked>> copy = new LinkedHashMap<>();
        late.forEach((term, ends) -> copy.put(term, List.copyOf(ends)));
        return copy;
    }

    public List<LateFile> files() {
        return List.copyOf(files.values());
    }

    public Optional<LateFile> findFile(String name) {
        return Optional.ofNullable(files.get(name));
    }

    public Set<Unchecked> lateOf(Term term) {
        return Collections.unmodifiableSet(late.getOrDefault(term, Set.of()));
    }

    public boolean isUnchecked(Unchecked end) {
        return unchecked.contains(end);
    }

    public List<Unchecked> unchecked() {
        return List.copyOf(unchecked);
    }

    /** Those that have not been accepted. */
    public List<LostCommits> lostCommits() {
        return List.copyOf(lostCommits);
    }

    public boolean awaitsAcceptance(Term term) {
        return lostCommits.stream().anyMatch(loss -> loss.term().equals(term));
    }

    public boolean isGone(Term term) {
        return goneTerms.contains(term);
    }

    public boolean isAccepted(Term term) {
        return acceptedTerms.contains(term);
    }
}
