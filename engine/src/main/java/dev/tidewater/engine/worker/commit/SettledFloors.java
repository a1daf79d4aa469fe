package dev.tidewater.engine.worker.commit;

import dev.tidewater.engine.journal.output.OutputTopic;
import dev.tidewater.engine.protocol.TopicFloors;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Now and then tells the leader how far the topics between stages may be trimmed.
 *
 * <p>It notes the floors that new batches get. Older batches have lower ones, so it waits until those are published. A commit may have
 * carried them meanwhile, so it then waits until no finisher would read any commit of that time. Floors only rise, so the note stays true.
 */
final class SettledFloors {
    static final Duration INTERVAL = Duration.ofMinutes(5);

    private static final long NO_COMMIT = Long.MAX_VALUE;

    private final CommitDraft draft;
    private long dueNanos;
    private List<TopicFloors> noted = List.of();
    private long notedInCommit = NO_COMMIT;
    private long publishedByCommit = NO_COMMIT;

    SettledFloors(CommitDraft draft, long nowNanos) {
        this.draft = draft;
        this.dueNanos = nowNanos + INTERVAL.toNanos();
    }

    /** Empty unless it has news. */
    List<TopicFloors> take(long nowNanos, long publishedThrough, long recoveryCommit) {
        if (recoveryCommit >= publishedByCommit) {
            publishedByCommit = NO_COMMIT;
            dueNanos = nowNanos + INTERVAL.toNanos();
            return noted;
        }
        if (publishedThrough >= notedInCommit) {
            notedInCommit = NO_COMMIT;
            publishedByCommit = draft.number();
        } else if (nowNanos >= dueNanos) {
            dueNanos = Long.MAX_VALUE;
            notedInCommit = draft.number();
            noted = draft.writtenTopics().stream()
                    .filter(OutputTopic::isInternal)
                    .map(SettledFloors::floorsOf)
                    .toList();
        }
        return List.of();
    }

    private static TopicFloors floorsOf(OutputTopic topic) {
        return new TopicFloors(
                topic.name(),
                IntStream.range(0, topic.partitions())
                        .mapToObj(partition -> topic.floorOf(partition).offset())
                        .toList());
    }
}
