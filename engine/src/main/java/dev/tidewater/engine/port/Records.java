package dev.tidewater.engine.port;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Records read from one partition, in columns over one array so that reading them allocates nothing. The columns may be
 * longer than {@code count}. A length of -1 means null.
 *
 * @param nextOffset where to read on from; offsets may have gaps, so it can advance with no records
 * @param endOffset the end of the partition by the word of one broker, which may be out of date; see {@link Log#extent}
 * @param leaderEpoch that of every batch that the read has passed, or {@link #NO_EPOCH} if it passed none or they have none
 * @param oversized those of the records that are not whole
 * @param nextRecordBytes if the read stopped at a record that did not fit, a limit that it would fit; otherwise 0
 * @param flaws in order, among the offsets that the read has passed
 * @param headerLengths of each record's headers, which follow its value just as Kafka holds them. It may be empty if none has any
 * @param servingEpoch that of the leader which answered, so equal for two reads only if they are of one replica; or {@link #NO_EPOCH}
 * @param areStampedByBroker whether every timestamp is a {@code LogAppendTime}
 */
public record Records(
        int count,
        byte[] data,
        long[] offsets,
        long[] timestamps,
        int[] keyStarts,
        int[] keyLengths,
        int[] valueStarts,
        int[] valueLengths,
        long nextOffset,
        long endOffset,
        int leaderEpoch,
        List<Oversized> oversized,
        int nextRecordBytes,
        List<Flaw> flaws,
        Seal seal,
        int[] headerLengths,
        int servingEpoch,
        boolean areStampedByBroker,
        Senders senders) {
    public static final int NO_EPOCH = -1;

    /** The memory that a record takes in a reader's queue, apart from its key, value and headers. */
    public static final int BYTES_PER_RECORD = 48;

    /** A record of over {@link Log#MAX_RECORD_BYTES}, with its true lengths. The columns have only the starts of its key and value. */
    public record Oversized(int index, int keyBytes, int valueBytes) {
        public static final int KEPT_BYTES = 1024;
    }

    /**
     * What shows a lost tail where the leader epoch may not, because an old broker can keep its epoch through a restart.
     *
     * @param visit the same for two reads only if the same broker process answered both
     * @param lastBatch a fingerprint of the batch before the next offset, for {@link Log#recheck}; or 0
     */
    public record Seal(long visit, long lastBatch) {
        /** The broker's epochs show every loss. */
        public static final Seal NONE = new Seal(0, 0);
    }

    /** Offsets that not every reader may pass. */
    public record Flaw(Kind kind, long from, long until, int producerTag) {
        public Flaw(Kind kind, long from, long until) {
            this(kind, from, until, ProducerTags.NONE);
        }

        public boolean isRemoval() {
            return kind == Kind.REMOVED;
        }

        public enum Kind {
            /** The log has nothing there, not even an aborted record or a transaction's marker. Only compaction does that. */
            REMOVED,
            /** The records were written with no producer id, or in a transaction, as {@link Log#publish} never does. */
            NOT_PUBLISHED,
            /** The records have a producer id. Its {@linkplain ProducerTags tag} tells whether they are a job's own. */
            PUBLISHED
        }
    }

    /** From no leader in particular. */
    public Records(
            int count,
            byte[] data,
            long[] offsets,
            long[] timestamps,
            int[] keyStarts,
            int[] keyLengths,
            int[] valueStarts,
            int[] valueLengths,
            long nextOffset,
            long endOffset,
            int leaderEpoch,
            List<Oversized> oversized,
            int nextRecordBytes,
            List<Flaw> flaws,
            Seal seal,
            int[] headerLengths) {
        this(
                count,
                data,
                offsets,
                timestamps,
                keyStarts,
                keyLengths,
                valueStarts,
                valueLengths,
                nextOffset,
                endOffset,
                leaderEpoch,
                oversized,
                nextRecordBytes,
                flaws,
                seal,
                headerLengths,
                NO_EPOCH,
                false,
                Senders.NONE);
    }

    /** With no flaws and no headers. */
    public Records(
            int count,
            byte[] data,
            long[] offsets,
            long[] timestamps,
            int[] keyStarts,
            int[] keyLengths,
            int[] valueStarts,
            int[] valueLengths,
            long nextOffset,
            long endOffset,
            int leaderEpoch,
            List<Oversized> oversized,
            int nextRecordBytes) {
        this(
                count,
                data,
                offsets,
                timestamps,
                keyStarts,
                keyLengths,
                valueStarts,
                valueLengths,
                nextOffset,
                endOffset,
                leaderEpoch,
                oversized,
                nextRecordBytes,
                List.of(),
                Seal.NONE,
                new int[0]);
    }

    /** Whole records, and nothing known of the next. */
    public Records(
            int count,
            byte[] data,
            long[] offsets,
            long[] timestamps,
            int[] keyStarts,
            int[] keyLengths,
            int[] valueStarts,
            int[] valueLengths,
            long nextOffset,
            long endOffset,
            int leaderEpoch) {
        this(
                count,
                data,
                offsets,
                timestamps,
                keyStarts,
                keyLengths,
                valueStarts,
                valueLengths,
                nextOffset,
                endOffset,
                leaderEpoch,
                List.of(),
                0);
    }

    /** Of a log that has no leader epochs. */
    public Records(
            int count,
            byte[] data,
            long[] offsets,
            long[] timestamps,
            int[] keyStarts,
            int[] keyLengths,
            int[] valueStarts,
            int[] valueLengths,
            long nextOffset,
            long endOffset) {
        this(
                count,
                data,
                offsets,
                timestamps,
                keyStarts,
                keyLengths,
                valueStarts,
                valueLengths,
                nextOffset,
                endOffset,
                NO_EPOCH);
    }

    public boolean isOversized(int index) {
        return oversizedAt(index) != null;
    }

    public @Nullable Oversized oversizedAt(int index) {
        for (int i = 0; i < oversized.size(); i++) {
            if (oversized.get(i).index() == index) {
                return oversized.get(i);
            }
        }
        return null;
    }

    /** It is 0 for a record that has no headers, or is oversized. */
    public int headerLength(int index) {
        return index < headerLengths.length ? headerLengths[index] : 0;
    }

    public int headerStart(int index) {
        return valueStarts[index] + Math.max(0, valueLengths[index]);
    }

    public Records withFlaws(List<Flaw> others) {
        return with(count, nextOffset, nextRecordBytes, others, seal);
    }

    public Records withSeal(Seal other) {
        return with(count, nextOffset, nextRecordBytes, flaws, other);
    }

    public Records servedIn(int epoch) {
        return from(epoch, areStampedByBroker, senders);
    }

    public Records stampedByBroker(boolean all) {
        return all == areStampedByBroker ? this : from(servingEpoch, all, senders);
    }

    public Records sentBy(Senders known) {
        return from(servingEpoch, areStampedByBroker, known);
    }

    private Records from(int epoch, boolean hasBrokersStamps, Senders known) {
        return new Records(
                count,
                data,
                offsets,
                timestamps,
                keyStarts,
                keyLengths,
                valueStarts,
                valueLengths,
                nextOffset,
                endOffset,
                leaderEpoch,
                oversized,
                nextRecordBytes,
                flaws,
                seal,
                headerLengths,
                epoch,
                hasBrokersStamps,
                known);
    }

    /** As if compaction had removed the records at some offsets. */
    public Records without(LongPredicate isRemoved) {
        int[] kept = IntStream.range(0, count)
                .filter(i -> !isRemoved.test(offsets[i]))
                .toArray();
        return kept.length == count ? this : keep(kept, data, pick(keyStarts, kept), pick(valueStarts, kept));
    }

    /** Those at some ascending indexes, in an array of their own, so that they do not keep the others in memory. */
    public Records copyOf(int[] kept) {
        int[] newKeyStarts = new int[kept.length];
        int[] newValueStarts = new int[kept.length];
        int bytes = 0;
        for (int i = 0; i < kept.length; i++) {
            newKeyStarts[i] = bytes;
            newValueStarts[i] = bytes + Math.max(0, keyLengths[kept[i]]);
            bytes = newValueStarts[i] + Math.max(0, valueLengths[kept[i]]) + headerLength(kept[i]);
        }
        byte[] copy = new byte[bytes];
        for (int i = 0; i < kept.length; i++) {
            int end = i + 1 < kept.length ? newKeyStarts[i + 1] : bytes;
            copyBytes(keyStarts[kept[i]], copy, newKeyStarts[i], newValueStarts[i]);
            copyBytes(valueStarts[kept[i]], copy, newValueStarts[i], end);
        }
        return keep(kept, copy, newKeyStarts, newValueStarts);
    }

    private void copyBytes(int start, byte[] target, int from, int until) {
        if (from < until) {
            System.arraycopy(data, start, target, from, until - from);
        }
    }

    private Records keep(int[] kept, byte[] keptData, int[] keptKeyStarts, int[] keptValueStarts) {
        List<Oversized> keptOversized = oversized.isEmpty()
                ? oversized
                : oversized.stream()
                        .map(it -> new Oversized(Arrays.binarySearch(kept, it.index()), it.keyBytes(), it.valueBytes()))
                        .filter(it -> it.index() >= 0)
                        .toList();
        return new Records(
                kept.length,
                keptData,
                pick(offsets, kept),
                pick(timestamps, kept),
                keptKeyStarts,
                pick(keyLengths, kept),
                keptValueStarts,
                pick(valueLengths, kept),
                nextOffset,
                endOffset,
                leaderEpoch,
                keptOversized,
                nextRecordBytes,
                flaws,
                seal,
                headerLengths.length == 0
                        ? headerLengths
                        : IntStream.of(kept).map(this::headerLength).toArray(),
                servingEpoch,
                areStampedByBroker,
                senders);
    }

    private static long[] pick(long[] column, int[] indexes) {
        long[] picked = new long[indexes.length];
        for (int i = 0; i < picked.length; i++) {
            picked[i] = column[indexes[i]];
        }
        return picked;
    }

    private static int[] pick(int[] column, int[] indexes) {
        int[] picked = new int[indexes.length];
        for (int i = 0; i < picked.length; i++) {
            picked[i] = column[indexes[i]];
        }
        return picked;
    }

    /** The answer to a read at or past the end of its partition. */
    static Records none(long offset, long endOffset) {
        int[] noInts = {};
        return new Records(0, new byte[0], new long[0], new long[0], noInts, noInts, noInts, noInts, offset, endOffset);
    }

    /** As if the partition ended at an offset after the read's own. */
    Records endingAt(long end) {
        List<Flaw> earlier = flaws.stream()
                .filter(flaw -> flaw.from() < end)
                .map(flaw -> new Flaw(flaw.kind(), flaw.from(), Math.min(flaw.until(), end), flaw.producerTag()))
                .toList();
        Records kept = nextOffset >= end ? before(end) : this;
        return with(kept.count, kept.nextOffset, kept.nextRecordBytes, earlier, kept.seal, Math.min(endOffset, end));
    }

    /** As if the read had stopped at an offset, before any flaw that matters. */
    Records before(long offset) {
        int found = Arrays.binarySearch(offsets, 0, count, offset);
        return with(
                found >= 0 ? found : -1 - found,
                offset,
                0,
                List.of(),
                new Seal(seal.visit(), offset == nextOffset ? seal.lastBatch() : 0));
    }

    private Records with(int kept, long next, int nextBytes, List<Flaw> others, Seal otherSeal) {
        return with(kept, next, nextBytes, others, otherSeal, endOffset);
    }

    private Records with(int kept, long next, int nextBytes, List<Flaw> others, Seal otherSeal, long end) {
        return new Records(
                kept,
                data,
                offsets,
                timestamps,
                keyStarts,
                keyLengths,
                valueStarts,
                valueLengths,
                next,
                end,
                leaderEpoch,
                oversized,
                nextBytes,
                others,
                otherSeal,
                headerLengths,
                servingEpoch,
                areStampedByBroker,
                senders);
    }
}
