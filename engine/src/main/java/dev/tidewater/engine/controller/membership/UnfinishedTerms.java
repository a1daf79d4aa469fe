package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.LoggedOutputs;
import dev.tidewater.engine.controller.log.UnfinishedTerm;
import dev.tidewater.engine.journal.CommitSequence;
import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.journal.LogScan;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.problem.KafkaProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/** The finishers of the terms that have ended with results unpublished, whether under this leader or an earlier one. */
final class UnfinishedTerms {
    private final LeaderContext context;
    private final Function<UnfinishedTerm, OutputFinisher> newFinisher;
    private final Map<Term, OutputFinisher> finishers = new TreeMap<>();
    private final Map<Term, Takeover> takeovers = new TreeMap<>();

    UnfinishedTerms(LeaderContext context, Function<UnfinishedTerm, OutputFinisher> newFinisher) {
        this.context = context;
        this.newFinisher = newFinisher;
    }

    void add(Term term, OutputFinisher finisher) {
        context.ports().witness().saw(CoverageMark.TERM_ENDED_UNFINISHED);
        finishers.put(term, finisher);
    }

    Collection<OutputFinisher> finishers() {
        return finishers.values();
    }

    Optional<OutputFinisher> find(Term term) {
        return Optional.ofNullable(finishers.get(term));
    }

    void tick() {
        LoggedOutputs logged = context.state().outputs();
        for (Term term : List.copyOf(finishers.keySet())) {
            if (logged.findUnfinished(term).isEmpty()) {
                Objects.requireNonNull(finishers.remove(term)).stop();
                takeovers.remove(term);
            }
        }
        for (UnfinishedTerm unfinished : logged.unfinished()) {
            finishers
                    .computeIfAbsent(unfinished.term(), _ -> takeOver(unfinished))
                    .tick(unfinished.resumptions());
        }
    }

    /** Why a term's finisher is not getting on, if it is not. */
    Optional<Problem> problemOf(Term term) {
        Optional<Problem> cause = Optional.ofNullable(takeovers.get(term))
                .flatMap(Takeover::problem)
                .or(() -> find(term).flatMap(OutputFinisher::problem));
        return context.state()
                .outputs()
                .findUnfinished(term)
                .flatMap(left -> cause.map(why -> why.prefixed(describe(left))));
    }

    private static String describe(UnfinishedTerm left) {
        return "the failover of " + left.admission().info().id() + " is blocked for " + left.partitions()
                + ". Its ranges have gone on, but their results wait there: the controller ";
    }

    private OutputFinisher takeOver(UnfinishedTerm unfinished) {
        context.ports().witness().saw(CoverageMark.UNFINISHED_TERM_TAKEN_OVER);
        OutputFinisher finisher = newFinisher.apply(unfinished);
        finisher.resume(unfinished.resumptions());
        Takeover takeover = new Takeover(unfinished, finisher);
        takeovers.put(unfinished.term(), takeover);
        takeover.start();
        return finisher;
    }

    /** Reads a term's journal for a new leader's finisher. It ends at the latest at a fence of its own, in case the first is lost. */
    private final class Takeover implements LogScan.Visitor<JournalRecord> {
        private final UnfinishedTerm unfinished;
        private final OutputFinisher finisher;
        private final Ports ports;
        private final Partition journal;
        private final JournalRecord.Fence fence;
        private final CommitSequence commits;
        private final Backoff fencing;
        private Optional<String> readProblem = Optional.empty();

        Takeover(UnfinishedTerm unfinished, OutputFinisher finisher) {
            this.unfinished = unfinished;
            this.finisher = finisher;
            this.ports = finisher.ports();
            this.journal = context.journal(unfinished.admission().journal());
            this.fence = new JournalRecord.Fence(unfinished.term());
            this.commits =
                    new CommitSequence(unfinished.term(), unfinished.from().commit(), ports.witness());
            this.fencing = new Backoff(ports.loop());
        }

        void start() {
            byte[] record = JournalRecord.FORMAT.encode(fence);
            fencing.<Long>persist(then -> ports.log().append(journal, record, then), offset -> {
                if (offset < unfinished.from().seekOffset()) {
                    endAt(offset);
                } else {
                    LogScan.start(
                            ports,
                            journal,
                            JournalRecord.FORMAT,
                            unfinished.from().seekOffset(),
                            this);
                }
            });
        }

        Optional<Problem> problem() {
            return fencing.problem()
                    .map(why -> "cannot write to " + journal + ": " + why)
                    .or(() -> readProblem)
                    .map(why -> KafkaProblem.KAFKA_UNAVAILABLE.of(journal, why));
        }

        @Override
        public boolean onRecord(long offset, JournalRecord record) {
            readProblem = Optional.empty();
            if (record.equals(fence) || commits.isBeyondAGap(record)) {
                endAt(offset);
                return false;
            }
            commits.accept(record)
                    .filter(commit -> commit.number() <= unfinished.lastCommit())
                    .ifPresent(finisher::onCommit);
            return true;
        }

        @Override
        public void onTrouble(String detail) {
            readProblem = Optional.of("cannot read " + journal + ": " + detail);
        }

        @Override
        public void onTrimmed() {
            endAt(unfinished.from().seekOffset());
        }

        private void endAt(long offset) {
            takeovers.remove(unfinished.term());
            finisher.takeOver(unfinished, offset);
        }
    }
}
