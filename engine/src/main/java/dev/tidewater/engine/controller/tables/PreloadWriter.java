package dev.tidewater.engine.controller.tables;

import dev.tidewater.api.Stage;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Gaps;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.TableLoad;
import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.storage.checkpoint.SstName;
import dev.tidewater.engine.storage.savepoint.SstSorter;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One attempt to read a grown topic whole, and to put its preload files in the store. A failed attempt leaves only garbage. */
final class PreloadWriter {
    private static final int READ_BYTES = 4 << 20;
    private static final int BUFFER_BYTES = 32 << 20;

    /** Is told of the attempt's progress, and once of its end. */
    interface Listener {
        void onProgress(String step);

        void onWritten(List<TableLoad.Preload> preloads);

        void onRefused(String why);

        /** Another attempt may work. */
        void onFailed(String why);
    }

    private final LeaderContext context;
    private final Ports ports;
    private final Stage<?, ?> stage;
    private final List<Partition> partitions;
    private final boolean acceptsDoubts;
    private final Listener listener;
    private final Backoff backoff;
    private final TopicHistory topic;
    private final TableSorter sorter;

    /** The leader epoch in which the partition that is being read has answered. */
    private OptionalInt servingEpoch = OptionalInt.empty();

    PreloadWriter(
            LeaderContext context,
            JobTopology topology,
            Stage<?, ?> stage,
            List<Partition> partitions,
            boolean acceptsDoubts,
            Listener listener) {
        this.context = context;
        this.ports = context.ports();
        this.stage = stage;
        this.partitions = partitions;
        this.acceptsDoubts = acceptsDoubts;
        this.listener = listener;
        this.backoff = new Backoff(ports.loop());
        this.topic = new TopicHistory(partitions.size());
        // The names are those of a term that has ended. A deposed controller may still be uploading under the same
        // instance.
        AtomicLong lastFile = new AtomicLong(ports.random().nextLong(1L << 59));
        this.sorter = new TableSorter(
                stage,
                topic,
                new SstSorter(
                        ports.disk(),
                        ports.store(),
                        context.settings().blockBytes(),
                        (int) Math.min(BUFFER_BYTES, context.settings().snapshotJournalBytes()),
                        () -> new SstName(topology.instance(), new Term(0), lastFile.incrementAndGet()).toString()),
                topology.inputs().get(topology.numberOf(stage.name())).state(),
                topology.has(Feature.TABLE_RECORDS));
    }

    void start() {
        begin(0);
    }

    private void begin(int index) {
        if (index == partitions.size()) {
            findRetention();
            return;
        }
        backoff.<Log.Extent>persist(answer -> ports.log().extent(partitions.get(index), watching(answer)), extent -> {
            topic.onStart(index, extent.start());
            servingEpoch = OptionalInt.empty();
            read(index, extent.start(), extent.end(), READ_BYTES);
        });
    }

    private void read(int index, long offset, long end, int bytes) {
        if (offset >= end) {
            begin(index + 1);
            return;
        }
        listener.onProgress("it has read %d of %d partitions, and the next up to offset %d of %d"
                .formatted(index, partitions.size(), offset, end));
        ports.log().readOn(partitions.get(index), offset, Records.NO_EPOCH, bytes, watching(result -> {
            switch (result) {
                case Result.Ok<Records>(Records records) -> onRead(index, offset, end, records);
                case Result.Failed<Records> failed
                when failed.fault() == Result.Fault.UNAVAILABLE ->
                    backoff.retry(failed.detail(), () -> read(index, offset, end, bytes));
                case Result.Failed<Records> failed -> finish(() -> listener.onFailed(failed.detail()));
            }
        }));
    }

    private void onRead(int index, long offset, long end, Records records) {
        if (servingEpoch.orElse(records.servingEpoch()) != records.servingEpoch()) {
            // The new leader may have lost the tombstone of a row that the old one still had.
            finish(() -> listener.onFailed(partitions.get(index) + " changed its leader while it was read"));
            return;
        }
        servingEpoch = OptionalInt.of(records.servingEpoch());
        backoff.succeeded();
        context.obstacle().clear();
        if (records.nextOffset() == offset && records.nextRecordBytes() == 0) {
            if (records.endOffset() <= offset) {
                finish(() -> listener.onFailed(partitions.get(index) + " ends before offset " + end));
                return;
            }
            context.obstacle()
                    .note("cannot read the table %s from offset %d on. It waits for %s"
                            .formatted(partitions.get(index), offset, Wait.TRANSACTION.words()));
        }
        Tasks.Task<Result.Done> add = () -> {
            sorter.add(index, records);
            return Result.Done.DONE;
        };
        run(add, _ -> read(index, records.nextOffset(), end, Math.max(READ_BYTES, records.nextRecordBytes())));
    }

    /** Asking for the setting takes a right that a topic without gaps does not call for. */
    private void findRetention() {
        if (topic.hasGapInAnOlderPart()
                && !stage.acceptsCompaction()
                && (stage.takesTombstones() || stage.needsWholeBacklog())) {
            finish(() -> listener.onRefused(
                    ("compaction has removed records of topic %s, and stage %s needs every version of a row."
                                    + " Have the stage say acceptingCompaction() if each key's latest record is enough. %s")
                            .formatted(stage.input(), stage.name(), Gaps.WHO_NEEDS_EVERY_RECORD)));
        } else if (stage.takesTombstones()
                && !acceptsDoubts
                && IntStream.range(0, partitions.size()).anyMatch(topic::isCompacted)) {
            backoff.<Long>persist(
                    answer -> ports.log().findTombstoneRetention(stage.input(), watching(answer)), this::arrange);
        } else {
            arrange(Long.MAX_VALUE);
        }
    }

    private void arrange(long retentionMillis) {
        listener.onProgress("it has read all partitions, and sorts their rows");
        long nowMillis = Math.max(ports.loop().wallMillis(), ports.log().nowMillis());
        // A sender chooses the timestamp, and one in the future says nothing of a record's age.
        LongPredicate mayHaveExpired = millis -> millis > nowMillis || millis <= nowMillis - retentionMillis;
        run(() -> sorter.arrange(mayHaveExpired), doubts -> {
            if (doubts.count() > 0 && !acceptsDoubts) {
                finish(() -> listener.onRefused(describe(doubts)));
            } else {
                listener.onProgress("it writes the sorted rows to the store");
                run(sorter::upload, preloads -> finish(() -> listener.onWritten(preloads)));
            }
        });
    }

    private String describe(TableSorter.Doubts doubts) {
        String examples = doubts.examples().stream()
                .map(row -> "offset " + row.offset() + " of " + partitions.get(row.partition()))
                .collect(Collectors.joining(", "));
        return ("topic %1$s has gained partitions, and %2$d of its rows may be out of date, such as those at %3$s. Kafka may have removed a"
                        + " tombstone for such a row from another partition, or another partition has its key with the same timestamp. Send the table's rows"
                        + " again, with a tombstone for each deleted key, and start the job again. To load the rows as they are, even if some had been"
                        + " deleted, start it with --accept-old-rows %1$s")
                .formatted(stage.input(), doubts.count(), examples);
    }

    private <T> void run(Tasks.Task<T> task, Consumer<T> next) {
        ports.tasks().submit(Tasks.Kind.LONG_MERGE, task, result -> {
            switch (result) {
                case Result.Ok<T>(T value) -> next.accept(value);
                case Result.Failed<T> failed ->
                    finish(() -> listener.onFailed(failed.detail()
                            + ". Check the store, and the room in this controller's temporary directory"));
            }
        });
    }

    private void finish(Runnable then) {
        Tasks.Task<Result.Done> close = () -> {
            sorter.close();
            return Result.Done.DONE;
        };
        ports.tasks().submit(Tasks.Kind.UPKEEP, close, _ -> then.run());
    }

    private <T> Consumer<Result<T>> watching(Consumer<Result<T>> then) {
        return context.obstacle().watching("read the table " + stage.input(), then);
    }
}
