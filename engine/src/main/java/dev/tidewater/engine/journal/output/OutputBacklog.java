package dev.tidewater.engine.journal.output;

import dev.tidewater.engine.journal.JournalRecord.OutputBatch;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.ByteWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;

/** One partition's committed records that are not known to be published. It cuts them into batches of any size. */
final class OutputBacklog {
    /** What Kafka adds to each record, at most. */
    private static final int RECORD_OVERHEAD_BYTES = 8;

    /** The first records of the backlog, in the layout of {@link OutputRecords}. */
    record Batch(int count, byte[] records) {
        long bytes() {
            return bytesOf(records.length, count);
        }
    }

    private record Entry(OutputBatch batch, Runnable onPublished) {
        long endSequence() {
            return batch.endSequence();
        }
    }

    private final Deque<Entry> entries = new ArrayDeque<>();
    private long nextSequence;

    /** How much of the first entry has been passed over. */
    private int passedRecords;

    private int passedBytes;

    void add(OutputBatch batch, Runnable onPublished) {
        if (entries.isEmpty()) {
            nextSequence = Math.max(nextSequence, batch.firstSequence());
        } else if (batch.firstSequence() != endSequence()) {
            // A gap or an overlap would give later records the sequences of others, and the broker would drop them as
            // repeats.
            throw new IllegalStateException("the records for " + batch.partition() + " go on at sequence "
                    + batch.firstSequence() + ", not " + endSequence());
        }
        entries.add(new Entry(batch, onPublished));
    }

    /** It can be past the last record, when another publisher of the same term has got further. */
    long nextSequence() {
        return nextSequence;
    }

    long endSequence() {
        return entries.isEmpty() ? nextSequence : entries.getLast().endSequence();
    }

    void advanceBy(long records) {
        nextSequence += records;
    }

    /** Reports the commits' batches that lie wholly before the next sequence as published, and says whether any is left. */
    boolean dropPublished() {
        while (!entries.isEmpty() && entries.getFirst().endSequence() <= nextSequence) {
            passedRecords = 0;
            passedBytes = 0;
            entries.removeFirst().onPublished().run();
        }
        return !entries.isEmpty();
    }

    /** All the commits' batches that are left, as one. The first one's floor lies before the others' records too. */
    Optional<OutputBatch> joined() {
        if (entries.isEmpty()) {
            return Optional.empty();
        }
        OutputBatch first = entries.getFirst().batch();
        ByteWriter out = new ByteWriter(first.records().length);
        entries.forEach(
                entry -> out.write(entry.batch().records(), 0, entry.batch().records().length));
        int count = (int) (endSequence() - first.firstSequence());
        return Optional.of(
                new OutputBatch(first.partition(), first.firstSequence(), count, out.toArray(), first.floor()));
    }

    /** The one with the next sequence. The batches before it must have been dropped. */
    OutputRecords.Entry nextRecord() {
        return OutputRecords.read(new ByteReader(cut(0).records()));
    }

    /** As many records as fit, from the next sequence on, and at least one. */
    Batch cut(long maxBytes) {
        OutputBatch first = entries.getFirst().batch();
        if (entries.size() == 1
                && first.firstSequence() == nextSequence
                && bytesOf(first.records().length, first.count()) <= maxBytes) {
            return new Batch(first.count(), first.records());
        }
        ByteWriter out = new ByteWriter((int) Math.min(first.records().length, maxBytes));
        int count = 0;
        int start = passPublished(first);
        for (Entry entry : entries) {
            byte[] records = entry.batch().records();
            int left = (int) (entry.endSequence() - nextSequence) - count;
            if (bytesOf(out.size() + records.length - start, count + left) > maxBytes) {
                return finishWithPartOf(records, start, out, count, maxBytes);
            }
            out.write(records, start, records.length - start);
            count += left;
            start = 0;
        }
        return new Batch(count, out.toArray());
    }

    private int passPublished(OutputBatch first) {
        ByteReader in = new ByteReader(first.records(), passedBytes, first.records().length - passedBytes);
        for (; first.firstSequence() + passedRecords < nextSequence; passedRecords++) {
            OutputRecords.skip(in);
        }
        passedBytes = in.position();
        return passedBytes;
    }

    private static Batch finishWithPartOf(byte[] records, int start, ByteWriter out, int countSoFar, long maxBytes) {
        ByteReader in = new ByteReader(records, start, records.length - start);
        int count = countSoFar;
        int end = start;
        while (in.remaining() > 0) {
            OutputRecords.skip(in);
            if (count > 0 && bytesOf(out.size() + in.position() - start, count + 1) > maxBytes) {
                break;
            }
            count++;
            end = in.position();
        }
        return new Batch(count, out.write(records, start, end - start).toArray());
    }

    private static long bytesOf(int recordBytes, int count) {
        return recordBytes + (long) RECORD_OVERHEAD_BYTES * count;
    }
}
