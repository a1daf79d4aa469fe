package dev.tidewater.engine.controller.savepoints;

import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.api.UnknownSchemaException;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.Obstacle;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.PartitionHistory;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.storage.savepoint.SavedPositions;
import dev.tidewater.engine.time.RecordTimes;
import dev.tidewater.engine.time.WatermarkRule;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads what a stage with a new number of partitions has yet to process, and finds any record that it would get wrong:
 * one that is not in its key's new partition, or one that only another partition's watermark would make late.
 * In another topic it also finds where the keys of each saved watermark begin.
 */
final class UnreadCheck {
    private static final Logger LOG = LoggerFactory.getLogger(UnreadCheck.class);
    private static final int READ_BYTES = 1 << 20;

    private final Ports ports;
    private final Obstacle delay;
    private final StageStart start;
    private final Stage<?, ?> stage;
    private final boolean judgesTime;
    private final Consumer<Optional<String>> then;

    /** Whether any record could stand in the way. */
    private final boolean judges;

    private UnreadCheck(LeaderContext context, StageStart start, Consumer<Optional<String>> then) {
        this.ports = context.ports();
        this.delay = context.obstacle();
        this.start = start;
        this.stage = start.stage();
        this.judgesTime = start.mixesPartitions() && stage.eventTime() != null;
        this.then = then;
        this.judges = start.isRepartitioned()
                && stage.partitioner() != Partitioner.NONE
                && switch (start.mode()) {
                    case RESUME, SAID_TO_BE_OTHER -> true;
                    case OTHER_TOPIC -> judgesTime;
                    case INTERNAL, MIRROR -> false;
                };
    }

    /** Answers with why the job must not start, if it must not. */
    static void run(LeaderContext context, StageStart start, Consumer<Optional<String>> then) {
        new UnreadCheck(context, start, then).scanFrom(0);
    }

    private void scanFrom(int firstPartition) {
        for (int partition = firstPartition; partition < start.partitions(); partition++) {
            Log.Extent extent = start.extentOf(partition);
            long offset = start.mode() == StageStart.Mode.RESUME
                    ? Math.max(extent.start(), start.saved().firstUnread(partition))
                    : extent.start();
            if (offset < extent.end() && isOfUse(partition)) {
                LOG.info("Checking {} from offset {} to {}", start.sourceOf(partition), offset, extent.end());
                read(partition, offset, new Backoff(ports.loop()));
                return;
            }
        }
        then.accept(Optional.empty());
    }

    private void read(int partition, long offset, Backoff backoff) {
        ports.log().read(start.sourceOf(partition), offset, READ_BYTES, result -> {
            switch (result) {
                case Result.Ok<Records>(Records records) -> {
                    noteIfHeldBack(partition, offset, records);
                    long watermark = start.highestWatermarkOf(partition);
                    Optional<String> obstacle;
                    try {
                        obstacle = IntStream.range(0, records.count())
                                .mapToObj(index -> obstacleIn(partition, records, index, watermark))
                                .flatMap(Optional::stream)
                                .findFirst();
                    } catch (UnknownSchemaException pending) {
                        pending.reason()
                                .ifPresent(why -> delay.note(
                                        "cannot read the times of the records that the savepoint has not read: "
                                                + why));
                        backoff.retry("a schema is being looked up", () -> read(partition, offset, backoff));
                        return;
                    }
                    if (obstacle.isPresent()) {
                        then.accept(obstacle);
                    } else if (records.nextOffset() < start.extentOf(partition).end() && isOfUse(partition)) {
                        read(partition, records.nextOffset(), backoff);
                    } else {
                        scanFrom(partition + 1);
                    }
                }
                case Result.Failed<Records>(Result.Fault fault, String detail)
                when fault == Result.Fault.TRIMMED || fault == Result.Fault.TRUNCATED ->
                    then.accept(Optional.of("its unread records could not be checked: " + detail));
                case Result.Failed<Records> failed -> {
                    delay.noteIfFailed("check the records that the savepoint has not read", failed);
                    backoff.retry(failed.detail(), () -> read(partition, offset, backoff));
                }
            }
        });
    }

    private void noteIfHeldBack(int partition, long offset, Records records) {
        if (records.nextOffset() > offset) {
            delay.clear();
        } else if (offset < records.endOffset()) {
            delay.note(
                    "cannot check the records of %s from offset %d on, which it must before it restores the savepoint. It waits for %s"
                            .formatted(start.sourceOf(partition), offset, Wait.TRANSACTION.words()));
        }
    }

    private boolean isOfUse(int partition) {
        return judges || start.seeksFirstRecords(partition);
    }

    private Optional<String> obstacleIn(int partition, Records records, int index, long watermark) {
        int keyStart = records.keyStarts()[index];
        int keyLength = records.keyLengths()[index];
        long offset = records.offsets()[index];
        int hash = keyLength < 0 ? 0 : Keys.hash(records.data(), keyStart, keyLength);
        if (start.seeksFirstRecords(partition)) {
            start.see(partition, hash, offset);
        }
        if (!judges || keyLength < 1 || records.isOversized(index)) {
            return Optional.empty();
        }
        SavedPositions saved = start.saved();
        if (start.mode() == StageStart.Mode.RESUME && saved.hasRead(partition, hash, offset)) {
            return Optional.empty();
        }
        int home = Keys.partition(stage.partitioner(), records.data(), keyStart, keyLength, start.partitions());
        if (home != partition && start.mode() != StageStart.Mode.OTHER_TOPIC) {
            return Optional.of(
                    "the record at offset %d of %s is unread, and with %d partitions its key belongs in partition %d. Copy the unread records to a new topic with 'tidewater savepoint copy-unread', and start on that with --fresh-input"
                            .formatted(offset, start.sourceOf(partition), start.partitions(), home));
        }
        int origin = Keys.partition(stage.partitioner(), records.data(), keyStart, keyLength, saved.partitions());
        long millis = judgesTime
                ? new RecordTimes<>(stage, home, new PartitionHistory(start.partitions(), List.of()))
                        .ofEvent(records, index)
                : WatermarkRule.NONE;
        if (millis > saved.at(origin, hash).watermark() && millis <= watermark) {
            return Optional.of(
                    "the record at offset %d of %s is on time for its key, but would be late, since its partition also gets keys whose watermark was further on. Use a topic with a multiple of %d partitions, which keeps watermarks apart; 'tidewater savepoint copy-unread' fills one"
                            .formatted(offset, start.sourceOf(partition), saved.partitions()));
        }
        return Optional.empty();
    }
}
