package dev.tidewater.engine.migration;

import dev.tidewater.engine.checkpoint.Span;
import dev.tidewater.engine.commit.CommitSequence;
import dev.tidewater.engine.commit.JournalRecord;
import dev.tidewater.engine.commit.JournalRecord.Commit;
import dev.tidewater.engine.commit.LogScan;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.protocol.Topics;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads spans from other terms' journals. Those of one term that are asked for together share one pass. */
public final class JournalReplay {
    private static final Logger LOG = LoggerFactory.getLogger(JournalReplay.class);

    private record Want(Span span, List<byte[]> sections, Consumer<List<byte[]>> then) {}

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
        gathering
                .computeIfAbsent(span.term(), term -> {
                    ports.loop().schedule(0, () -> scan(Objects.requireNonNull(gathering.remove(term))));
                    return new ArrayList<>();
                })
                .add(new Want(span, new ArrayList<>(), then));
    }

    private void scan(List<Want> wants) {
        wants.sort(Comparator.comparingLong(want -> want.span().firstCommit()));
        Span first = wants.getFirst().span();
        CommitSequence commits = new CommitSequence(first.term(), first.firstCommit(), ports.witness());
        Partition journal = new Partition(topics.journal(), first.journal(), journalId);
        LogScan.start(ports, journal, JournalRecord.FORMAT, first.seekOffset(), new LogScan.Visitor<>() {
            @Override
            public boolean onRecord(long offset, JournalRecord record) {
                commits.accept(record).ifPresent(commit -> wants.removeIf(want -> take(want, commit)));
                return !wants.isEmpty();
            }

            @Override
            public void onTrimmed() {
                // Only the span that the scan began with is known to be gone. The others start again.
                if (wants.removeIf(want -> want.span().equals(first))) {
                    LOG.info("Gave up reading {} from {}, which has been trimmed", first, journal);
                }
                wants.forEach(want -> read(want.span(), want.then()));
            }
        });
    }

    /** Returns whether the span is complete. */
    private static boolean take(Want want, Commit commit) {
        if (commit.number() >= want.span().firstCommit()) {
            commit.sections().stream()
                    .filter(section -> section.epoch().equals(want.span().epoch()))
                    .forEach(section -> want.sections().add(section.groups()));
        }
        boolean complete = commit.number() == want.span().lastCommit();
        if (complete) {
            want.then().accept(want.sections());
        }
        return complete;
    }
}
