package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.journal.CommitSequence;
import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.journal.JournalRecord.Commit;
import dev.tidewater.engine.journal.LogScan;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.storage.checkpoint.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads spans from other terms' journals. Those of one term that are asked for together share one pass. */
public final class JournalReplay {
    private static final Logger LOG = LoggerFactory.getLogger(JournalReplay.class);

    /** Why the journal does not have a span. */
    enum Gone {
        /** As a rule nobody needs it any more. */
        TRIMMED,
        /** Kafka has lost some of its commits. */
        LOST
    }

    /** @param account is charged for the sections, and can make the pass wait */
    private record Want(
            Span span,
            SpanBudget.@Nullable Account account,
            BooleanSupplier isWanted,
            List<byte[]> sections,
            Consumer<List<byte[]>> then,
            Consumer<Gone> ifGone) {
        void add(byte[] section) {
            sections.add(section);
            if (account != null) {
                account.add(section);
            }
        }

        boolean isGivenUp() {
            return !isWanted.getAsBoolean() || (account != null && !account.isOpen());
        }

        boolean mayGrow() {
            return account == null || account.mayGrow();
        }
    }

    private final Ports ports;
    private final Topics topics;
    private final TopicId journalId;
    private final Map<Term, List<Want>> gathering = new HashMap<>();

    public JournalReplay(Ports ports, Topics topics, TopicId journalId) {
        this.journalId = journalId;
        this.ports = ports;
        this.topics = topics;
    }

    /** Answers with the span's sections, oldest first; or never, if the span is garbage and the asker out of date. */
    public void read(Span span, Consumer<List<byte[]>> then) {
        read(span, then, () -> {});
    }

    /** The same, but it says if the span is gone. */
    public void read(Span span, Consumer<List<byte[]>> then, Runnable ifGone) {
        read(span, null, () -> true, then, _ -> ifGone.run());
    }

    /** The same, within a budget. Once the account is closed or the span is not wanted, there may be no answer. It says if the span is gone. */
    void read(
            Span span,
            SpanBudget.@Nullable Account account,
            BooleanSupplier isWanted,
            Consumer<List<byte[]>> then,
            Consumer<Gone> ifGone) {
        gathering
                .computeIfAbsent(span.term(), term -> {
                    ports.loop().schedule(0, () -> scan(Objects.requireNonNull(gathering.remove(term))));
                    return new ArrayList<>();
                })
                .add(new Want(span, account, isWanted, new ArrayList<>(), then, ifGone));
    }

    /** Runs an action only if the journal answers, and has not been trimmed past any of these spans. */
    public void ifKept(List<Span> spans, Runnable action) {
        if (spans.isEmpty()) {
            action.run();
            return;
        }
        int index = spans.getFirst().journal();
        ports.log().extent(new Partition(topics.journal(), index, journalId), result -> {
            if (result instanceof Result.Ok<Log.Extent>(Log.Extent extent)
                    && spans.stream()
                            .allMatch(span -> span.journal() != index || span.seekOffset() >= extent.start())) {
                ifKept(spans.stream().filter(span -> span.journal() != index).toList(), action);
            }
        });
    }

    private void scan(List<Want> wants) {
        wants.sort(Comparator.comparingLong(want -> want.span().firstCommit()));
        Span first = wants.getFirst().span();
        CommitSequence commits = new CommitSequence(first.term(), first.firstCommit(), ports.witness());
        Partition journal = new Partition(topics.journal(), first.journal(), journalId);
        goOn(wants, journal, first.seekOffset(), new LogScan.Visitor<>() {
            /** The scan cannot rest then, since the next one would lack the parts that this one has read. */
            private boolean isAmongParts;

            private long position = first.seekOffset();
            private boolean isConfirmingTheEnd;

            @Override
            public boolean onRecord(long offset, JournalRecord record) {
                wants.removeIf(Want::isGivenUp);
                if (commits.isBeyondAGap(record) || record.equals(new JournalRecord.Fence(first.term()))) {
                    giveUp(wants);
                    return false;
                }
                isAmongParts |= record instanceof JournalRecord.Part;
                commits.accept(record).ifPresent(commit -> {
                    isAmongParts = false;
                    Map<Epoch, List<byte[]>> sections = sectionsByEpoch(commit);
                    wants.removeIf(want -> take(want, commit.number(), sections));
                });
                return !wants.isEmpty();
            }

            @Override
            public boolean onProgress(long nextOffset, long endOffset) {
                position = nextOffset;
                if (nextOffset >= endOffset) {
                    giveUpIfAtTheEnd();
                }
                if ((isAmongParts && !wants.isEmpty()) || wants.stream().anyMatch(Want::mayGrow)) {
                    return true;
                }
                goOn(wants, journal, nextOffset, this);
                return false;
            }

            @Override
            public void onTrouble(String detail) {
                giveUpIfAtTheEnd();
            }

            /** Every span was committed before it was asked for, so it lies below any end that is confirmed now. */
            private void giveUpIfAtTheEnd() {
                if (!isConfirmingTheEnd && !wants.isEmpty()) {
                    isConfirmingTheEnd = true;
                    ports.log().confirmEnd(journal, result -> {
                        isConfirmingTheEnd = false;
                        if (result instanceof Result.Ok<Long>(Long end) && end <= position) {
                            giveUp(wants);
                        }
                    });
                }
            }

            @Override
            public void onTrimmed() {
                // Only the span that the scan began with is known to be gone. The others start again.
                for (Want want : wants) {
                    if (want.span().equals(first)) {
                        LOG.info("Gave up reading {} from {}, which has been trimmed", first, journal);
                        want.ifGone().accept(Gone.TRIMMED);
                    } else {
                        read(want.span(), want.account(), want.isWanted(), want.then(), want.ifGone());
                    }
                }
            }
        });
    }

    private static void giveUp(List<Want> wants) {
        List<Want> lost = wants.stream().filter(want -> !want.isGivenUp()).toList();
        wants.clear();
        lost.forEach(want -> want.ifGone().accept(Gone.LOST));
    }

    /** Starts reading once the budget lets one of the spans grow. */
    private void goOn(List<Want> wants, Partition journal, long offset, LogScan.Visitor<JournalRecord> visitor) {
        wants.removeIf(Want::isGivenUp);
        if (wants.stream().anyMatch(Want::mayGrow)) {
            LogScan.start(ports, journal, JournalRecord.FORMAT, offset, visitor);
        } else if (!wants.isEmpty()) {
            Objects.requireNonNull(wants.getFirst().account())
                    .afterNextClosing(() -> goOn(wants, journal, offset, visitor));
        }
    }

    private static Map<Epoch, List<byte[]>> sectionsByEpoch(Commit commit) {
        Map<Epoch, List<byte[]>> sections = new HashMap<>();
        for (JournalRecord.Section section : commit.sections()) {
            sections.computeIfAbsent(section.epoch(), _ -> new ArrayList<>(1)).add(section.groups());
        }
        return sections;
    }

    /** Returns whether the span is complete. */
    private static boolean take(Want want, long commit, Map<Epoch, List<byte[]>> sections) {
        if (commit >= want.span().firstCommit()) {
            for (byte[] section : sections.getOrDefault(want.span().epoch(), List.of())) {
                want.add(section);
            }
        }
        boolean complete = commit == want.span().lastCommit();
        if (complete) {
            want.then().accept(want.sections());
        }
        return complete;
    }
}
