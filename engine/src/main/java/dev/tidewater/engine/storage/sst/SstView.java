package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.wire.Field;

/** The part of a run that counts for a range. After a split, the run also holds keys that do not. */
public record SstView(@Field(1) SstFile run, @Field(2) Slice slice) {
    /** All of a file. */
    public static SstView of(SstFile run) {
        return new SstView(run, run.slice());
    }

    /** An estimate of this layer's share of the file, which takes keys to be spread evenly over hashes. */
    public long bytes() {
        if (!slice.overlaps(run.slice())) {
            return 0;
        }
        double share =
                (double) slice.intersect(run.slice()).width() / run.slice().width();
        return (long) Math.ceil(run.size() * share);
    }
}
