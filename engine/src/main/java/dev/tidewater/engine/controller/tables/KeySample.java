package dev.tidewater.engine.controller.tables;

import dev.tidewater.api.Partitioner;
import dev.tidewater.engine.controller.log.Obstacle;
import dev.tidewater.engine.keyspace.EarlierCounts;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.MisplacedKeys;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The first distinct keys of each partition of an input. They are its oldest, so they show whether the topic has gained partitions: a
 * growth moves at least half of all keys.
 */
record KeySample(int partitions, List<Key> keys) {
    private static final int KEYS_PER_PARTITION = 128;

    private static final int READ_BYTES = 128 << 10;

    /** A partition that has this many records before it has enough keys is read in larger pieces. */
    private static final int LONG_HISTORY = 100_000;

    private static final int LONG_READ_BYTES = 4 << 20;

    /** How much a sample may cost. The limit on records is for a partition that has few keys and a long history. */
    enum Effort {
        /** For a table, which would be loaded wrongly if a growth were missed. */
        THOROUGH(Integer.MAX_VALUE, Long.MAX_VALUE, Integer.MAX_VALUE),
        /** For a stream, whose workers report what this misses. */
        QUICK(16, 2_000, 3);

        private final int partitions;
        private final long recordsPerPartition;
        private final int retries;

        Effort(int partitions, long recordsPerPartition, int retries) {
            this.partitions = partitions;
            this.recordsPerPartition = recordsPerPartition;
            this.retries = retries;
        }
    }

    /** A key, and the partition in which it was found. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Key(byte[] bytes, int partition) {}

    /** The known hash that explains its misplaced keys, if that also fits more of all its keys than the given one does. */
    Optional<Partitioner> betterThan(Partitioner partitioner) {
        MisplacedKeys misplaced = new MisplacedKeys(partitions);
        keys.stream()
                .filter(key -> !isPlacedBy(partitioner, key))
                .forEach(key -> misplaced.add(key.bytes(), 0, key.bytes().length, key.partition()));
        return misplaced.explanation().filter(other -> placedBy(other) > placedBy(partitioner));
    }

    long placedBy(Partitioner partitioner) {
        return keys.stream().filter(key -> isPlacedBy(partitioner, key)).count();
    }

    private boolean isPlacedBy(Partitioner partitioner, Key key) {
        return Keys.partition(partitioner, key.bytes(), 0, key.bytes().length, partitions) == key.partition();
    }

    /** Whether its misplaced keys are where fewer partitions would put them. With another partitioner only about half would be. */
    boolean showsGrowth(Partitioner partitioner) {
        int explained = 0;
        int unexplained = 0;
        for (Key key : keys) {
            EarlierCounts counts = new EarlierCounts(partitioner, key.bytes(), partitions);
            if (!counts.canExplain(key.partition())) {
                unexplained++;
            } else if (counts.presentPartition() != key.partition()) {
                explained++;
            }
        }
        return explained > 4 * unexplained;
    }

    /**
     * @param extents one for each of the partitions
     * @param onLongRead is run for each read of a long history
     */
    static void take(
            Ports ports,
            Obstacle obstacle,
            List<Partition> partitions,
            List<Log.Extent> extents,
            Effort effort,
            Runnable onLongRead,
            Consumer<KeySample> then) {
        new Sampling(ports, obstacle, partitions, extents, effort, onLongRead, then).begin(0);
    }

    private static final class Sampling {
        private final Ports ports;
        private final Obstacle obstacle;
        private final List<Partition> partitions;
        private final List<Log.Extent> extents;
        private final Effort effort;
        private final Runnable onLongRead;
        private final Consumer<KeySample> then;
        private final Backoff backoff;
        private final List<Key> keys = new ArrayList<>();
        private final Set<ByteBuffer> seen = new HashSet<>();
        private long recordsRead;
        private int partitionsBegun;
        private int retries;

        Sampling(
                Ports ports,
                Obstacle obstacle,
                List<Partition> partitions,
                List<Log.Extent> extents,
                Effort effort,
                Runnable onLongRead,
                Consumer<KeySample> then) {
            this.ports = ports;
            this.obstacle = obstacle;
            this.partitions = partitions;
            this.extents = extents;
            this.effort = effort;
            this.onLongRead = onLongRead;
            this.then = then;
            this.backoff = new Backoff(ports.loop());
        }

        void begin(int from) {
            seen.clear();
            recordsRead = 0;
            int until = partitionsBegun++ < effort.partitions ? partitions.size() : from;
            IntStream.range(from, until)
                    .filter(index ->
                            extents.get(index).start() < extents.get(index).end())
                    .findFirst()
                    .ifPresentOrElse(
                            index -> read(index, extents.get(index).start()),
                            () -> then.accept(new KeySample(partitions.size(), keys)));
        }

        /** It waits neither for an open transaction nor for damage to be mended, since the job reports those once it runs. */
        private void read(int index, long offset) {
            Log log = ports.log();
            Partition partition = partitions.get(index);
            log.read(partition, offset, recordsRead < LONG_HISTORY ? READ_BYTES : LONG_READ_BYTES, result -> {
                switch (result) {
                    case Result.Ok<Records>(Records records) -> {
                        backoff.succeeded();
                        if (add(index, records)
                                && records.nextOffset() > offset
                                && records.nextOffset() < extents.get(index).end()) {
                            read(index, records.nextOffset());
                        } else {
                            begin(index + 1);
                        }
                    }
                    case Result.Failed<Records> failed
                    when failed.fault() == Result.Fault.TRIMMED && spendRetry() ->
                        backoff.<Log.Extent>persist(
                                answer -> log.extent(partition, obstacle.watching("create the job", answer)),
                                extent -> read(index, extent.start()));
                    case Result.Failed<Records> failed
                    when (failed.fault() == Result.Fault.UNAVAILABLE
                                    || failed.fault() == Result.Fault.REFUSED
                                    || failed.fault() == Result.Fault.DENIED)
                            && spendRetry() -> {
                        obstacle.noteIfFailed("read the first records of " + partition, failed);
                        backoff.retry(failed.detail(), () -> read(index, offset));
                    }
                    case Result.Failed<Records> _ -> begin(index + 1);
                }
            });
        }

        private boolean spendRetry() {
            return retries++ < effort.retries;
        }

        /** Returns whether it wants more. */
        private boolean add(int index, Records records) {
            for (int i = 0; i < records.count() && seen.size() < KEYS_PER_PARTITION; i++) {
                byte[] key = TableSorter.keyOf(records, i);
                if (key.length > 0 && seen.add(ByteBuffer.wrap(key))) {
                    keys.add(new Key(key, index));
                }
            }
            recordsRead += records.count();
            boolean wantsMore = seen.size() < KEYS_PER_PARTITION && recordsRead < effort.recordsPerPartition;
            if (wantsMore && recordsRead >= LONG_HISTORY) {
                onLongRead.run();
            }
            return wantsMore;
        }
    }
}
