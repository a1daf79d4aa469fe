package dev.tidewater.engine.controller.remedies;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.journal.LogScan;
import dev.tidewater.engine.journal.output.Receipts;
import dev.tidewater.engine.journal.output.TruncationMonitor;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Receipt;
import dev.tidewater.engine.port.Result;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Keeps a job from publishing until every receipt of an earlier build names a batch. On a broker that can lose a tail within one leader
 * epoch, a receipt with no batch shows a loss only while the log is shorter, so the job's next results would hide it. This is done once in
 * a job's life, by its first leader that uses such a broker.
 */
public final class EarlierReceipts {
    private static final int TIMEOUTS_OF_PATIENCE = 2;

    private final LeaderContext context;
    private final Map<Term, Partition> unread = new LinkedHashMap<>();
    private final Set<Receipt> unnamed = new LinkedHashSet<>();
    private final List<Runnable> waiters = new ArrayList<>();
    private boolean underWay;
    private long sinceNanos;

    public EarlierReceipts(LeaderContext context) {
        this.context = context;
    }

    public void start() {
        if (context.ports().log().unseenRestarts() == 0
                || context.state().tails().areReceiptsNamed()) {
            return;
        }
        underWay = true;
        sinceNanos = context.nanos();
        context.state().tails().receipts().forEach(this::nameIfBare);
        context.state().members().forEach(this::read);
    }

    public void tick() {
        // A journal that is replaced takes its receipts with it.
        unread.keySet().removeIf(context.state()::hasEnded);
        if (unread.isEmpty() && unnamed.isEmpty()) {
            end();
        }
    }

    /** Until then no worker is admitted. */
    public boolean areNamed() {
        return !underWay;
    }

    public void whenNamed(Runnable action) {
        if (underWay) {
            waiters.add(action);
        } else {
            action.run();
        }
    }

    /** What it has been waiting for, for longer than that should take. */
    Optional<Partition> findAwaited() {
        return underWay && context.nanos() - sinceNanos > TIMEOUTS_OF_PATIENCE * context.failureTimeoutNanos()
                ? unnamed.stream()
                        .map(Receipt::partition)
                        .findFirst()
                        .or(() -> unread.values().stream().findFirst())
                : Optional.empty();
    }

    /** An operator may also end the wait. */
    void end() {
        if (underWay) {
            underWay = false;
            unread.clear();
            unnamed.clear();
            context.decisions().decide(ControlEvent.TailsLeft.ofNamedReceipts());
            waiters.forEach(Runnable::run);
            waiters.clear();
        }
    }

    /** A probe marks where the journal ends, and unlike a fence it does no harm to a worker that lives. */
    private void read(Member member) {
        Partition journal = context.journal(member.admission().journal());
        unread.put(member.term(), journal);
        probe(member, journal, new Backoff(context.ports().loop()));
    }

    private void probe(Member member, Partition journal, Backoff backoff) {
        if (!unread.containsKey(member.term())) {
            return;
        }
        long from = member.recoveryPoint().seekOffset();
        context.ports().log().append(journal, JournalRecord.FORMAT.encode(new JournalRecord.Probe()), result -> {
            switch (result) {
                case Result.Failed<Long> failed ->
                    backoff.retry(failed.detail(), () -> probe(member, journal, backoff));
                case Result.Ok<Long>(Long end) when end <= from -> unread.remove(member.term());
                case Result.Ok<Long>(Long end) ->
                    LogScan.start(
                            context.ports(), journal, JournalRecord.FORMAT, from, new Reading(member.term(), end));
            }
        });
    }

    private void nameIfBare(Receipt receipt) {
        if (underWay
                && receipt.batch().isEmpty()
                && !context.state().tails().isKnownLost(receipt)
                && unnamed.add(receipt)) {
            name(receipt, new Backoff(context.ports().loop()));
        }
    }

    /** The check comes second, so that a batch from after a loss that an epoch shows is never taken for the receipt's. */
    private void name(Receipt bare, Backoff backoff) {
        Log log = context.ports().log();
        log.findBatchOf(
                bare,
                orAgain(
                        bare,
                        backoff,
                        batch -> log.hasLost(bare, orAgain(bare, backoff, lost -> {
                            if (lost) {
                                context.decisions().decide(new ControlEvent.OutputLost(bare));
                            } else if (batch.isPresent()) {
                                Receipt named = new Receipt(
                                        bare.partition(),
                                        bare.end(),
                                        batch,
                                        TruncationMonitor.newVisit(context.ports()));
                                context.decisions()
                                        .decide(new ControlEvent.ReceiptSuperseded(bare, Optional.of(named)));
                            }
                            unnamed.remove(bare);
                        }))));
    }

    private <T> Consumer<Result<T>> orAgain(Receipt bare, Backoff backoff, Consumer<T> next) {
        return result -> {
            switch (result) {
                case Result<T> _ when !underWay -> {}
                case Result.Ok<T> ok -> next.accept(ok.value());
                // The topic is gone, and whatever it would have shown.
                case Result.Failed<T> failed when failed.fault() == Result.Fault.REFUSED -> unnamed.remove(bare);
                case Result.Failed<T> failed -> backoff.retry(failed.detail(), () -> name(bare, backoff));
            }
        };
    }

    private final class Reading implements LogScan.Visitor<JournalRecord> {
        private final Term term;
        private final long end;
        private final Receipts receipts = new Receipts();

        Reading(Term term, long end) {
            this.term = term;
            this.end = end;
        }

        @Override
        public boolean onRecord(long offset, JournalRecord record) {
            if (record instanceof JournalRecord.Commit commit && commit.term().equals(term)) {
                commit.restatement().ifPresent(_ -> receipts.clear());
                commit.receipts().forEach(receipts::add);
            }
            return true;
        }

        @Override
        public boolean onProgress(long nextOffset, long endOffset) {
            if (nextOffset >= end) {
                finish();
            }
            return unread.containsKey(term);
        }

        @Override
        public boolean onRecreated() {
            return unread.containsKey(term);
        }

        /** Its worker has reported a later recovery point, and so is of this build. */
        @Override
        public void onTrimmed() {
            finish();
        }

        private void finish() {
            receipts.all().forEach(EarlierReceipts.this::nameIfBare);
            unread.remove(term);
        }
    }
}
