package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.storage.cell.RangeDeletions;
import dev.tidewater.engine.storage.sst.BlockIndex.Parts;
import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.MalformedException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An estimate of the bytes in some layers that no read can see: deletions, and cells that a newer layer overwrites or deletes.
 *
 * <p>Counts of cells cannot tell that, since one deletion may hide a whole collection, and an overwrite looks like a new cell. So it
 * picks cells at even distances through the files, and looks each up in the newer layers.
 */
public final class DeadBytes {
    /** Gives a standard error of 2% of all bytes, for a few milliseconds of reading. */
    private static final int SAMPLES = 512;

    /** Its multiples spread evenly within each stride, so that the samples do not fall in step with keys of equal size. */
    private static final double GOLDEN_RATIO = 0.6180339887498949;

    private final List<SstReader> newestFirst;
    private final long[] dead;
    private final long allBytes;

    private DeadBytes(List<SstReader> newestFirst) {
        this.newestFirst = newestFirst;
        this.dead = new long[newestFirst.size()];
        this.allBytes =
                SstViews.bytes(newestFirst.stream().map(SstReader::layer).toList());
    }

    static DeadBytes sample(List<SstReader> newestFirst) throws IOException {
        DeadBytes estimate = new DeadBytes(newestFirst);
        try {
            estimate.takeSamples();
        } catch (MalformedException e) {
            throw new IOException("a run was written malformed: " + e.getMessage(), e);
        }
        return estimate;
    }

    public long total() {
        return Arrays.stream(dead).sum();
    }

    /** Between 0 and 1. */
    public double share() {
        return (double) total() / Math.max(allBytes, 1);
    }

    long inLayer(int age) {
        return dead[age];
    }

    private void takeSamples() throws IOException {
        double stride = (double) allBytes / SAMPLES;
        int sample = 0;
        long start = 0;
        for (int age = 0; age < dead.length; age++) {
            long bytes = newestFirst.get(age).layer().bytes();
            int found = 0;
            for (; sample < SAMPLES && placeOf(sample) * stride < start + bytes; sample++) {
                found += isDeadAt(age, (placeOf(sample) * stride - start) / bytes) ? 1 : 0;
            }
            dead[age] = (long) (found * stride);
            start += bytes;
        }
    }

    private static double placeOf(int sample) {
        return sample + (sample * GOLDEN_RATIO) % 1;
    }

    /** Finds the cell that lies so far through a layer. */
    private boolean isDeadAt(int age, double fraction) throws IOException {
        SstReader reader = newestFirst.get(age);
        Slice slice = reader.layer().slice();
        Root root = reader.root();
        Spot segment = Spot.at(fraction, root.segments(), slice);
        if (segment == null) {
            return false;
        }
        BlockIndex blocks = reader.index(root, segment.part()).blocks();
        Spot spot = Spot.at(segment.fraction(), blocks, slice);
        if (spot == null) {
            return false;
        }
        ByteReader block = reader.blocks(blocks, new Parts(spot.part(), spot.part() + 1), 1)
                .getFirst()
                .reader();
        int offset = block.position() + (int) (spot.fraction() * block.remaining());
        CellReader cell = new CellReader();
        for (Groups group = new Groups().reset(block.array(), block.position(), block.remaining()); group.next(); ) {
            for (cell.reset(group); group.cellsStart() + group.cellsLength() > offset && cell.next(); ) {
                if (cell.end() > offset) {
                    return slice.contains(group.hash()) && isDead(Key.of(group), cell, newestFirst.subList(0, age));
                }
            }
        }
        return false;
    }

    private static boolean isDead(Key key, CellReader cell, List<SstReader> newer) throws IOException {
        if (cell.isDeletion() || RangeDeletions.isOne(cell)) {
            return true;
        }
        byte[] name = cell.copyName();
        Lookup lookup = Lookup.of(new PageQuery(key.bytes(), name, CellNames.after(name), 1));
        for (SstReader reader : newer) {
            if (reader.layer().slice().contains(key.hash())
                    && reader.root().names().mayHold(name, lookup.query().until())) {
                KeyScan scan = new KeyScan(reader, 0, lookup);
                if (scan.seek() && scan.cell.compareTo(name) == 0) {
                    return true;
                }
            }
        }
        return LayeredRead.deletionsOf(newer, key.bytes()).covering(name) != null;
    }

    /** A place so far through one segment or block. */
    private record Spot(int part, double fraction) {
        static @Nullable Spot at(double fraction, BlockIndex directory, Slice slice) {
            Parts parts = directory.partsOf(slice);
            if (parts.isEmpty()) {
                return null;
            }
            long first = directory.position(parts.from());
            double position = first + fraction * (directory.position(parts.until()) - first);
            int part = parts.from();
            while (part + 1 < parts.until() && directory.position(part + 1) <= position) {
                part++;
            }
            long start = directory.position(part);
            return new Spot(part, (position - start) / (directory.position(part + 1) - start));
        }
    }
}
