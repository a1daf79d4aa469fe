package dev.tidewater.verify.chaos.clients;

import dev.tidewater.verify.chaos.record.Entry;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Counts the records of each input partition, and those of them whose result has come. Thread-safe. */
public final class Headway {
    private final long[] read;
    private final long[] done;

    Headway(int partitions) {
        read = new long[partitions];
        done = new long[partitions];
    }

    synchronized void read(int partition) {
        read[partition]++;
    }

    synchronized void done(int partition, long records) {
        done[partition] += records;
    }

    public synchronized List<Long> done() {
        return LongStream.of(done).boxed().toList();
    }

    public synchronized Entry.Health beside(long nanos, boolean healthy) {
        List<Long> waiting = IntStream.range(0, read.length)
                .mapToObj(partition -> read[partition] - done[partition])
                .toList();
        return new Entry.Health(nanos, healthy, waiting, done());
    }
}
