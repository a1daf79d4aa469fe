package dev.tidewater.engine.run;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.wire.Field;

/** The part of a run that counts for a range. After a split, the run also holds keys that do not. */
public record Layer(@Field(1) Run run, @Field(2) Slice slice) {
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
