package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.engine.port.AllOf;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.problem.InputProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one broadcast table from its start, and follows it. If the topic is no longer what it has read, or it may have missed a
 * tombstone, it begins a new {@link Load}.
 */
final class TableCopy<K, V> {
    static final long MAX_BYTES = 32 << 20;

    private static final int READ_BYTES = 256 << 10;
    private static final Duration GROWTH_CHECK_INTERVAL = Duration.ofSeconds(5);

    /** Each attempt reads the whole topic, on every worker. */
    private static final Duration RELOAD_PAUSE = Duration.ofSeconds(5);

    /** Far less than any sound topic keeps its tombstones. */
    private static final long MAX_SILENCE_MILLIS = Duration.ofMinutes(10).toMillis();

    private final BroadcastTable<K, V> table;
    private final Ports ports;
    private final Runnable wake;
    private final Backoff describing;
    private @Nullable Load load;

    /** Why the last load was given up, until a later one has come to its end. */
    private Optional<String> objection = Optional.empty();

    private long wantedNanos;

    TableCopy(BroadcastTable<K, V> table, Ports ports, Runnable wake) {
        this.table = table;
        this.ports = ports;
        this.wake = wake;
        this.describing = new Backoff(ports.loop());
    }

    void start() {
        wantedNanos = ports.loop().nanos();
        describing.<Log.TopicInfo>persist(then -> ports.log().describeTopic(table.topic(), then), topic -> {
            load = new Load(topic);
            load.start();
        });
    }

    /** Whether it has every change that was acknowledged before a time. If not, it finds that out. */
    boolean covers(long nanos) {
        if (load != null && load.confirmedNanos >= nanos) {
            return true;
        }
        wantedNanos = Math.max(wantedNanos, nanos);
        if (load != null) {
            load.confirmIfWanted();
        }
        return false;
    }

    /** Whether it has come to a confirmed end since a time, however long ago that end was asked for. */
    boolean hasCaughtUpSince(long nanos) {
        return load != null && load.caughtUpNanos >= nanos;
    }

    /** Only a call that was parked across the end of a load can find none that is whole. */
    BroadcastTable.Rows<K, V> rows(Consumer<RuntimeException> onRefusal) {
        if (load == null || load.confirmedNanos == Long.MIN_VALUE) {
            RuntimeException refusal =
                    new IllegalStateException("the broadcast table " + table.topic() + " is being read again");
            onRefusal.accept(refusal);
            throw refusal;
        }
        return load.decoded.forCall(onRefusal);
    }

    Optional<Problem> problem() {
        return objection
                .or(describing::problem)
                .or(() -> load == null ? Optional.empty() : load.failure())
                .map(why -> InputProblem.BROADCAST_UNAVAILABLE.of(
                        table.topic(), "stages that read the broadcast table " + table.topic() + " wait: " + why));
    }

    /** One reading of the topic. Answers that come after it has been given up are ignored. */
    private final class Load {
        private final Log.TopicInfo topic;
        private final List<Reader> readers;
        private final DecodedRows<K, V> decoded;
        private final Backoff confirming = new Backoff(ports.loop());
        private long confirmedNanos = Long.MIN_VALUE;
        private long caughtUpNanos = Long.MIN_VALUE;
        private boolean isConfirming;

        /** The answer to the last question, until the readers have come that far. */
        private List<Log.Extent> ends = List.of();

        private long askedNanos;

        Load(Log.TopicInfo topic) {
            this.topic = topic;
            this.readers = IntStream.range(0, topic.partitions())
                    .mapToObj(index -> new Reader(this, new Partition(table.topic(), index, topic.id())))
                    .toList();
            this.decoded = new DecodedRows<>(
                    table, readers.stream().map(reader -> reader.latest).toList());
        }

        void start() {
            readers.forEach(Reader::read);
            confirmIfWanted();
            checkGrowthLater();
        }

        boolean isCurrent() {
            return equals(load);
        }

        Optional<String> failure() {
            return confirming
                    .problem()
                    .or(() -> readers.stream()
                            .flatMap(reader -> reader.backoff.problem().stream())
                            .findFirst());
        }

        void confirmIfWanted() {
            if (!isConfirming && confirmedNanos < wantedNanos) {
                isConfirming = true;
                confirm();
            }
        }

        void onRead() {
            if (readers.stream().mapToLong(reader -> reader.latest.bytes()).sum() > MAX_BYTES) {
                giveUp("its rows take over " + (MAX_BYTES >> 20)
                        + " MiB; delete some, or read it with table(...) and join");
            } else {
                endConfirmationIfReached();
            }
        }

        void giveUp(String why) {
            load = null;
            objection = Optional.of(why);
            ports.loop().schedule(RELOAD_PAUSE, TableCopy.this::start);
        }

        private void confirm() {
            long nowNanos = ports.loop().nanos();
            AllOf<Log.Extent> all = new AllOf<>(readers.size(), result -> {
                if (isCurrent()) {
                    onEnds(result, nowNanos);
                }
            });
            for (int index = 0; index < readers.size(); index++) {
                ports.log().extent(readers.get(index).partition, all.part(index));
            }
        }

        private void onEnds(Result<List<Log.Extent>> result, long whenAskedNanos) {
            switch (result) {
                case Result.Failed<List<Log.Extent>> failed -> confirming.retry(failed.detail(), this::confirm);
                case Result.Ok<List<Log.Extent>>(List<Log.Extent> found)
                when found.stream().anyMatch(extent -> extent.start() > 0) -> giveUp(lostItsStart());
                case Result.Ok<List<Log.Extent>>(List<Log.Extent> found) -> {
                    confirming.succeeded();
                    ends = found;
                    askedNanos = whenAskedNanos;
                    endConfirmationIfReached();
                }
            }
        }

        private void endConfirmationIfReached() {
            if (!ends.isEmpty()
                    && IntStream.range(0, ends.size())
                            .allMatch(i -> readers.get(i).offset >= ends.get(i).end())) {
                ends = List.of();
                confirmedNanos = askedNanos;
                caughtUpNanos = ports.loop().nanos();
                isConfirming = false;
                objection = Optional.empty();
                wake.run();
                confirmIfWanted();
            }
        }

        private void checkGrowthLater() {
            ports.loop()
                    .schedule(
                            GROWTH_CHECK_INTERVAL,
                            () -> ports.log().describeTopic(table.topic(), result -> {
                                if (!isCurrent()) {
                                    return;
                                }
                                if (result instanceof Result.Ok<Log.TopicInfo>(Log.TopicInfo now)
                                        && now.partitions() > topic.partitions()) {
                                    load = null;
                                    TableCopy.this.start();
                                } else {
                                    checkGrowthLater();
                                }
                            }));
        }
    }

    /** Follows one partition. */
    private final class Reader {
        private final Load owner;
        private final Partition partition;
        private final LatestRecords<K, V> latest;
        private final Backoff backoff = new Backoff(ports.loop());
        private long offset;
        private long heardMillis = ports.loop().wallMillis();

        Reader(Load owner, Partition partition) {
            this.owner = owner;
            this.partition = partition;
            this.latest = new LatestRecords<>(owner.topic.partitions() > 1);
        }

        void read() {
            ports.log().read(partition, offset, READ_BYTES, result -> {
                if (owner.isCurrent()) {
                    onAnswer(result);
                }
            });
        }

        private void onAnswer(Result<Records> result) {
            switch (result) {
                case Result.Failed<Records>(Result.Fault fault, String detail)
                when fault == Result.Fault.UNAVAILABLE -> backoff.retry(detail, this::read);
                case Result.Failed<Records>(Result.Fault fault, String detail) ->
                    owner.giveUp(fault == Result.Fault.TRIMMED ? lostItsStart() : detail);
                case Result.Ok<Records>(Records records)
                when !records.oversized().isEmpty() -> owner.giveUp("it has a record that is too large to read");
                case Result.Ok<Records> _
                when offset > 0 && ports.loop().wallMillis() - heardMillis > MAX_SILENCE_MILLIS -> {
                    load = null;
                    start();
                }
                case Result.Ok<Records>(Records records) -> apply(records);
            }
        }

        private void apply(Records records) {
            backoff.succeeded();
            heardMillis = ports.loop().wallMillis();
            for (int index = 0; index < records.count(); index++) {
                // A record with no key is no row, and a compacted topic takes none.
                if (records.keyLengths()[index] >= 0) {
                    owner.decoded.onChanged(latest.apply(records, index));
                }
            }
            offset = records.nextOffset();
            owner.onRead();
            if (owner.isCurrent()) {
                read();
            }
        }
    }

    /** Workers that began earlier would have rows that later ones lack. */
    private static String lostItsStart() {
        return "retention or a purge has deleted its first records, so rows may be missing. Write the whole table to a new topic"
                + " with cleanup.policy=compact, and upgrade the job to read that";
    }
}
