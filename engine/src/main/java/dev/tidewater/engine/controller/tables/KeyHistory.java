package dev.tidewater.engine.controller.tables;

import dev.tidewater.engine.keyspace.EarlierCounts;
import dev.tidewater.engine.keyspace.PreloadOffsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Puts the records of one key, which lie in several partitions, in order. Each partition's own order always holds.
 *
 * <p>The key's present partition comes last, unless the key has left it and come back. The others go by the numbers of partitions that
 * lead to them, and by their records' timestamps where those numbers allow either order.
 */
final class KeyHistory {
    /** Any more in one partition are kept together, just before its last. */
    private static final int MAX_VERSIONS_PER_PARTITION = 100_000;

    /** One record of the key. */
    record Version(int partition, long offset, long millis, boolean isTombstone) {}

    /** A partition that has records of the key. */
    private static final class Home {
        final int partition;
        final IntSummaryStatistics counts;

        /** Those that have yet to be ranked, oldest first. */
        final List<Version> versions = new ArrayList<>();

        /** The rank of each unbroken run of the key's records, by the offset of its last. */
        final TreeMap<Long, Integer> ranks = new TreeMap<>();

        Home(int partition, EarlierCounts key) {
            this.partition = partition;
            this.counts = key.leadingTo(partition).summaryStatistics();
        }

        long lastMillis() {
            return versions.getLast().millis();
        }

        boolean mayPrecede(Home other) {
            return counts.getMin() < other.counts.getMax();
        }
    }

    private final TopicHistory topic;
    private final EarlierCounts key;
    private final Map<Integer, Home> homes = new TreeMap<>();
    private final Map<Integer, Long> firstsInKafka = new TreeMap<>();
    private @Nullable Version newest;
    private boolean isTied;

    KeyHistory(TopicHistory topic, EarlierCounts key) {
        this.topic = topic;
        this.key = key;
    }

    /** Must be given each partition's records in order, and all of them before {@link #rank}. */
    void add(Version version) {
        List<Version> versions =
                homes.computeIfAbsent(version.partition(), partition -> new Home(partition, key)).versions;
        if (versions.size() == MAX_VERSIONS_PER_PARTITION) {
            versions.removeLast();
        }
        versions.add(version);
        if (!isInOlderPart(version)) {
            firstsInKafka.putIfAbsent(version.partition(), version.offset());
        }
    }

    /** Works backwards from the newest record. */
    void rank() {
        List<Home> left = new ArrayList<>(homes.values());
        Home last = latestOf(left);
        newest = last.versions.getLast();
        isTied = last.partition != key.presentPartition()
                && left.stream()
                        .anyMatch(other -> other.partition != last.partition
                                && other.lastMillis() == last.lastMillis()
                                && last.mayPrecede(other));
        int rank = PreloadOffsets.MAX_RANK;
        int following = -1;
        while (!left.isEmpty()) {
            Home home = latestOf(left);
            Version version = home.versions.removeLast();
            if (home.partition != following) {
                home.ranks.put(version.offset(), Math.max(0, rank--));
                following = home.partition;
            }
            if (home.versions.isEmpty()) {
                left.remove(home);
            }
        }
    }

    private Home latestOf(List<Home> candidates) {
        if (candidates.size() == 1) {
            return candidates.getFirst();
        }
        for (Home home : candidates) {
            if (home.partition == key.presentPartition()
                    && candidates.stream().noneMatch(other -> wasLeftFor(home, other))) {
                return home;
            }
        }
        return candidates.stream()
                .filter(home -> candidates.stream()
                        .allMatch(other -> other.partition == home.partition || other.mayPrecede(home)))
                .max(Comparator.comparingLong(Home::lastMillis).thenComparingInt(home -> home.counts.getMin()))
                .orElseThrow();
    }

    /** With 4, 6 and then 8 partitions, many keys are back where they began, and their newest record may be where 6 put it. */
    private boolean wasLeftFor(Home present, Home other) {
        return !topic.hasGrownOnce()
                && isInOlderPart(present.versions.getLast())
                && present.lastMillis() < other.lastMillis()
                && present.mayPrecede(other);
    }

    boolean isRanked() {
        return newest != null;
    }

    Version newest() {
        return Objects.requireNonNull(newest);
    }

    int rankOf(int partition, long offset) {
        return Objects.requireNonNull(homes.get(partition))
                .ranks
                .ceilingEntry(offset)
                .getValue();
    }

    /** Whether the key's range will read a newer record from Kafka than all that it is given beforehand. */
    boolean goesOnInKafka() {
        return !isInOlderPart(newest());
    }

    /** If it {@linkplain #goesOnInKafka goes on}: at which offset of the newest record's partition. */
    long firstOffsetInKafka() {
        return Objects.requireNonNull(firstsInKafka.get(newest().partition()));
    }

    /**
     * Whether the record that seems to be the newest may not be. A partition that still has a record of the key has lost no later
     * tombstone, since Kafka removes a row before the tombstone that deletes it.
     *
     * @param mayHaveExpired whether a tombstone that was sent after a record with this timestamp may have been compacted away
     */
    boolean isInDoubt(boolean takesTombstones, LongPredicate mayHaveExpired) {
        if (isTied) {
            return true;
        }
        return takesTombstones
                && !newest().isTombstone()
                && !goesOnInKafka()
                && laterPartitions()
                        .filter(partition -> !homes.containsKey(partition))
                        .anyMatch(partition -> topic.isTrimmed(partition)
                                || (topic.isCompacted(partition) && mayHaveExpired.test(newest().millis())));
    }

    private IntStream laterPartitions() {
        int lowestCount =
                Objects.requireNonNull(homes.get(newest().partition())).counts.getMin();
        return topic.hasGrownOnce()
                ? IntStream.of(key.presentPartition())
                : IntStream.rangeClosed(lowestCount, topic.partitions()).map(key::partitionAmong);
    }

    private boolean isInOlderPart(Version version) {
        return version.offset() < topic.olderPartEnd(version.partition());
    }
}
