package dev.tidewater.testkit;

import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.memory.MemoryLog;
import dev.tidewater.engine.protocol.Topics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The harness's Kafka. It keeps what is published, notes when the job last got anywhere, and can lose a commit. */
final class WatchedLog extends MemoryLog {
    private final Loop loop;
    private final Topics topics;
    private final Map<String, List<OutputRecords.Entry>> outputs = new HashMap<>();
    private final Map<Epoch, Long> watermarks = new HashMap<>();
    private @Nullable Runnable insteadOfCommit;
    private long progressNanos;

    WatchedLog(Loop loop, Topics topics, List<String> outputTopics, int partitions) {
        super(loop, partitions, topic -> true);
        this.loop = loop;
        this.topics = topics;
        outputTopics.forEach(topic -> outputs.put(topic, new ArrayList<>()));
    }

    /** In the order published, whatever the partition. */
    List<OutputRecords.Entry> published(String topic) {
        return outputs.getOrDefault(topic, List.of());
    }

    long progressNanos() {
        return progressNanos;
    }

    /** The next commit in which a range advances is lost, and this is run. Null withdraws that. */
    void insteadOfNextCommit(@Nullable Runnable action) {
        insteadOfCommit = action;
    }

    @Override
    public void append(Partition partition, byte[] record, Consumer<Result<Long>> then) {
        if (partition.topic().equals(topics.journal())
                && JournalRecord.FORMAT.decode(record) instanceof JournalRecord.Commit commit
                && !commit.sections().isEmpty()) {
            commit.sections().forEach(this::note);
            if (insteadOfCommit != null) {
                loop.schedule(0, insteadOfCommit);
                insteadOfCommit = null;
                return;
            }
        }
        super.append(partition, record, then);
    }

    /** A test's timestamps count as the broker's, so that a join believes them in a backlog. */
    @Override
    public void read(Partition partition, long offset, int maxBytes, Consumer<Result<Records>> then) {
        super.read(
                partition,
                offset,
                maxBytes,
                result -> then.accept(result.map(records -> records.stampedByBroker(true))));
    }

    @Override
    protected void keep(Partition partition, OutputRecords.Entry record) {
        super.keep(partition, record);
        if (outputs.containsKey(partition.topic())) {
            published(partition.topic()).add(record);
        }
        if (outputs.containsKey(partition.topic()) || record.key() != null) {
            progressNanos = loop.nanos();
        }
    }

    /** An offset that advances is no progress by itself: stages repeat their watermarks, with no key, for ever. */
    private void note(JournalRecord.Section section) {
        Long before = watermarks.put(section.epoch(), section.watermark());
        if (section.groups().length > 0 || before == null || before != section.watermark()) {
            progressNanos = loop.nanos();
        }
    }
}
