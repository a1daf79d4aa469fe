package dev.tidewater.engine.keyspace;

import dev.tidewater.api.Partitioner;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * The numbers of partitions that a stage's input has had, and what follows from them.
 *
 * <p>A key's <em>home</em> is its partition by the first number. Its range, its state and its owner go by that for ever. After a growth its
 * records may arrive in other partitions, so a range reads several {@link Source}s. With 4 partitions and then 6:
 *
 * <pre>
 * hash mod 12    0  4  8  |  1  5  9  |  2  6 10  |  3  7 11
 * home           0  0  0  |  1  1  1  |  2  2  2  |  3  3  3
 * partition now  0  4  2  |  1  5  3  |  2  0  4  |  3  1  5
 * </pre>
 *
 * <p>So home 0 reads partition 0 in generation 0, and partitions 2 and 4 in generation 1. One producer's records of one key never go from a
 * later generation to an earlier one. Partitions here are numbered as Kafka numbers them.
 *
 * <p>A number that the job had <em>missed</em> is appended when it comes to light, and then the present one again, as in 4, 12, 6, 12. It
 * places only records that no other number does.
 */
public final class PartitionHistory {
    private final List<Growth> growths;

    /** By generation. */
    private final int[] counts;

    /**
     * One source of one home, whose records keep their order on the way through a range.
     *
     * @param number is the home's for its own partition, and stays as it is through later growths
     */
    public record Lane(Source source, int number) {}

    public PartitionHistory(int homes, List<Growth> growths) {
        this.growths = growths;
        this.counts = IntStream.concat(IntStream.of(homes), growths.stream().mapToInt(Growth::partitions))
                .toArray();
    }

    public int homes() {
        return counts[0];
    }

    /** The latest number. */
    public int partitions() {
        return counts[growths.size()];
    }

    public List<Growth> growths() {
        return growths;
    }

    public boolean hasGrown() {
        return !growths.isEmpty();
    }

    public boolean awaitsStarts() {
        return hasGrown() && growths.getLast().awaitsStarts();
    }

    /** The numbers between those that it has, which the topic may have had unnoticed. */
    public IntStream countsInBetween() {
        return IntStream.range(homes(), partitions()).filter(count -> !hasHad(count));
    }

    public boolean hasHad(int count) {
        return IntStream.of(counts).anyMatch(each -> each == count);
    }

    public boolean wasMissed(int generation) {
        return generation > 0 && counts[generation] < counts[generation - 1];
    }

    /** The source, and its home, that takes the records of a partition which no number explains. */
    public boolean takesStrays(int home, Source source) {
        int partition = source.partition();
        return partition % homes() == home
                && IntStream.range(0, source.generation()).allMatch(earlier -> counts[earlier] <= partition);
    }

    /** The most homes that read any one partition, which is how many times more often its records are fetched than before it grew. */
    public int mostReaders() {
        return (int) homesReading(0).count();
    }

    /** Homes and partitions that are equal modulo this are one <em>family</em>, which no key's records ever leave. In the example there are two. */
    public int families() {
        return IntStream.of(counts).reduce(0, PartitionHistory::gcd);
    }

    /** The part that an epoch goes by. */
    public PartitionHistory asOf(Epoch epoch) {
        return new PartitionHistory(
                homes(),
                growths.stream()
                        .filter(growth -> growth.firstEpoch().compareTo(epoch) <= 0)
                        .toList());
    }

    /** What the ranges of a home read besides its own partition, earlier generations first. */
    public List<Source> addedSourcesOf(int home) {
        List<Source> sources = new ArrayList<>();
        for (int generation = 1; generation < counts.length; generation++) {
            SortedSet<Integer> arrivals = new TreeSet<>();
            // Each partition comes up twice. If its keys can have been in several before, these two differ in that.
            for (long hash = home; hash < 2L * homes() * counts[generation]; hash += homes()) {
                if (wasMissed(generation) || hash % counts[generation] != hash % counts[generation - 1]) {
                    arrivals.add((int) (hash % counts[generation]));
                }
            }
            for (int partition : arrivals) {
                sources.add(new Source(generation, partition));
            }
        }
        return sources;
    }

    /** The homes whose ranges read a partition. */
    public IntStream homesReading(int partition) {
        if (!hasGrown()) {
            return IntStream.of(partition);
        }
        return IntStream.range(0, homes())
                .filter(home -> IntStream.of(counts)
                        .anyMatch(count -> partition < count && (partition - home) % gcd(homes(), count) == 0));
    }

    /** Whether some number puts a key in a partition. */
    public boolean explains(Partitioner partitioner, byte[] bytes, int offset, int length, int partition) {
        int hash = Keys.hashBy(partitioner, bytes, offset, length);
        for (int generation = growths.size(); generation >= 0; generation--) {
            if (places(generation, hash, partition)) {
                return true;
            }
        }
        return false;
    }

    /** The way that a key's records take, if their producer goes by the latest number. */
    public Lane laneOf(Partitioner partitioner, byte[] bytes, int offset, int length) {
        int hash = Keys.hashBy(partitioner, bytes, offset, length);
        int partition = Integer.remainderUnsigned(hash, partitions());
        int generation = generationOf(hash, partition, growths.size());
        int place = generation == 0 ? 0 : Arrays.stream(counts, 0, generation).sum() + partition;
        return new Lane(new Source(generation, partition), place * homes() + Integer.remainderUnsigned(hash, homes()));
    }

    boolean places(int generation, int hash, int partition) {
        return Integer.remainderUnsigned(hash, counts[generation]) == partition;
    }

    /**
     * The generation in which a key last came to a partition, or -1 if no number that the job saw has put it there.
     *
     * @param latest the last generation that counts
     */
    int generationOf(int hash, int partition, int latest) {
        int generation = latest;
        while (generation >= 0 && (!places(generation, hash, partition) || wasMissed(generation))) {
            generation--;
        }
        while (generation > 0 && places(generation - 1, hash, partition)) {
            generation--;
        }
        return generation;
    }

    private static int gcd(int one, int other) {
        return other == 0 ? one : gcd(other, one % other);
    }
}
