package dev.tidewater.verify.sim.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.AppliedRemedy;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.verify.sim.jobs.Ledger;
import dev.tidewater.verify.sim.jobs.Ledger.Line;
import dev.tidewater.verify.sim.jobs.LedgerEvent;
import dev.tidewater.verify.sim.jobs.LedgerOracle;
import dev.tidewater.verify.sim.jobs.LedgerOracle.History;
import dev.tidewater.verify.sim.jobs.LedgerOracle.Place;
import dev.tidewater.verify.sim.jobs.LedgerResult;
import dev.tidewater.verify.sim.world.Coverage;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Shows each checker a wrong answer. The key has had two events, at offsets 10 and 20. */
class CheckersTest {
    private final LedgerOracle oracle = new LedgerOracle();
    private final History key = oracle.declare("k", 0);

    CheckersTest() {
        oracle.apply(key, new LedgerEvent(LedgerEvent.Kind.PUT, 1, 0, 1), 10, 0);
        oracle.apply(key, new LedgerEvent(LedgerEvent.Kind.APPEND, 2, 0, 1), 20, 0);
    }

    @Test
    void aResultPublishedTwiceBreaksP1() {
        ExactlyOnceChecker checker = new ExactlyOnceChecker(oracle);
        checker.check(total(1));

        assertThatThrownBy(() -> checker.check(total(1))).hasMessageContainingAll("P1", "twice");
    }

    @Test
    void whatARemedyMayRepeatDoesNotExcuseTheResultOfALaterEvent() {
        ExactlyOnceChecker checker = new ExactlyOnceChecker(oracle);
        checker.check(total(1));
        checker.allowRepeats(total(1).topic(), 2);
        checker.check(total(1));
        checker.check(total(2));
        oracle.apply(key, new LedgerEvent(LedgerEvent.Kind.PUT, 3, 0, 1), 30, 0);
        checker.check(total(3));

        assertThatThrownBy(() -> checker.check(total(3))).hasMessageContainingAll("P1", "twice");
    }

    @Test
    void aRemedyForOneRecordDoesNotExcuseAResultThatAnotherHadFollowed() {
        ExactlyOnceChecker checker = new ExactlyOnceChecker(oracle);
        checker.check(total(1));
        checker.check(total(2));
        checker.allowRepeats(total(1).topic(), 1);

        assertThatThrownBy(() -> checker.check(total(1))).hasMessageContainingAll("P1", "twice");
        assertThat(checker.check(total(2))).isFalse();
    }

    @Test
    void aRemedyDoesNotExcuseWhatAnotherProducerRepeats() {
        ExactlyOnceChecker checker = new ExactlyOnceChecker(oracle);
        checker.check(total(1), 7, _ -> false);
        checker.allowRepeats(total(1).topic(), 1);

        assertThatThrownBy(() -> checker.check(total(1), 7, _ -> false)).hasMessageContainingAll("P1", "twice");
        assertThatThrownBy(() -> checker.check(total(1), 8, _ -> true)).hasMessageContainingAll("P1", "twice");
        assertThat(checker.check(total(1), 7, _ -> true)).isFalse();
    }

    @Test
    void aRemedyDoesNotExcuseADeadLetterThatAnotherOfItsKeyHadFollowed() {
        ExactlyOnceChecker checker = new ExactlyOnceChecker(oracle);
        checker.check(deadLetter(30));
        checker.check(deadLetter(40));
        checker.allowRepeats(Ledger.DEAD_LETTERS, 1);

        assertThatThrownBy(() -> checker.check(deadLetter(30))).hasMessageContainingAll("P1", "twice");
    }

    @Test
    void aWaivedJournalDoesNotExcuseAReadBeyondAClosedEpoch() {
        ReadChecker checker = new ReadChecker(oracle, closedAtWhileWaived(15)::mayShow);

        assertThatThrownBy(() -> checker.begin(key, true).accept(answer(2, 21)))
                .hasMessageContainingAll("P3", "uncommitted");
    }

    @Test
    void aReadUnderAWaivedJournalMayNotShowMoreThanItsEpochClosesWith() {
        OwnershipChecker ownership = closedAtWhileWaived(15);
        Epoch open = new Epoch(2);
        List<ControlEvent.Move> moves = List.of(new ControlEvent.Move(open, Range.whole(0), new Term(1)));
        ownership.onDecision(planOf(moves));
        ReadChecker checker = new ReadChecker(oracle, ownership::mayShow);

        checker.begin(key, true).accept(answer(2, 21));

        assertThatThrownBy(
                        () -> ownership.onDecision(new ControlEvent.Closed(Checkpoint.empty(open, Range.whole(0), 15))))
                .hasMessageContainingAll("P3", "uncommitted");
    }

    @Test
    void aWrongDigestBreaksP1() {
        LedgerResult wrong = new LedgerResult.Total("k", new Line("k", 1, 0));

        assertThatThrownBy(() -> new ExactlyOnceChecker(oracle).check(wrong)).hasMessageStartingWith("P1");
    }

    @Test
    void anEntryIsMissedEvenIfTheLastTotalIsOut() {
        ExactlyOnceChecker checker = new ExactlyOnceChecker(oracle);
        checker.check(total(2));
        checker.check(new LedgerResult.BookEntry("book-2", key.versions().get(1).line()));

        assertThat(checker.missing()).get().asString().startsWith("no entry");
    }

    @Test
    void anOldFinalStateBreaksP1() {
        assertThatThrownBy(() ->
                        new ExactlyOnceChecker(oracle).audit(key, answer(1, 11).view()))
                .hasMessageStartingWith("P1");
    }

    @Test
    void swappedResultsBreakP2() {
        OrderChecker checker = new OrderChecker(1);
        Partition totals = new Partition("totals", 0);
        checker.check(totals, total(2));

        assertThatThrownBy(() -> checker.check(totals, total(1))).hasMessageStartingWith("P2");
    }

    @Test
    void showingAnUncommittedEventBreaksP3() {
        ReadChecker checker = new ReadChecker(oracle, (_, offset) -> offset < 20);

        assertThatThrownBy(() -> checker.begin(key, true).accept(answer(2, 21)))
                .hasMessageContainingAll("P3", "uncommitted");
    }

    @Test
    void onlyAReadThatBeganEarlierOrMayBeStaleCanShowLess() {
        ReadChecker checker = new ReadChecker(oracle, (_, offset) -> offset < 21);
        Consumer<ReadAnswer> earlier = checker.begin(key, false);
        checker.begin(key, false).accept(answer(2, 21));

        earlier.accept(answer(1, 11));
        checker.begin(key, true).accept(answer(1, 11));
        assertThatThrownBy(() -> checker.begin(key, false).accept(answer(1, 11)))
                .hasMessageStartingWith("P3");
    }

    @SuppressWarnings("NullAway") // The checker does not read the layout.
    private static OwnershipChecker closedAtWhileWaived(long offset) {
        OwnershipChecker ownership = new OwnershipChecker(new Coverage(), _ -> {});
        ownership.onDecision(new ControlEvent.Created(null, List.of(offset)));
        ownership.onDecision(new ControlEvent.RemedyApplied(new AppliedRemedy(1, 0, new Remedy.ReplaceJournal(), "")));
        return ownership;
    }

    @SuppressWarnings("NullAway") // The checker reads only the moves.
    private static ControlEvent planOf(List<ControlEvent.Move> moves) {
        return new ControlEvent.Planned(null, List.of(), List.of(), moves, List.of());
    }

    private LedgerResult deadLetter(long offset) {
        Place place = new Place(0, offset);
        Entry record = new Entry(new byte[] {'k'}, new byte[0], List.of());
        oracle.reject(place, record);
        return new LedgerResult.DeadLetter(place, record);
    }

    private LedgerResult total(int count) {
        return new LedgerResult.Total("k", key.versions().get(count - 1).line());
    }

    private ReadAnswer answer(int count, long offset) {
        return new ReadAnswer(Optional.of(key.versions().get(count - 1).view()), new Epoch(1), offset);
    }
}
