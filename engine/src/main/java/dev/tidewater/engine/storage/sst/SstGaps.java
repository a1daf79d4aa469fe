package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.storage.sst.BlockIndex.Parts;
import dev.tidewater.engine.storage.sst.SstFiles.Extent;
import dev.tidewater.engine.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Finds what a file lacks of a layer: the blocks that are missing or fail their checksums. The rest may be the last good copy, and must
 * not be written over. Its methods block, and are for one thread at a time.
 */
public final class SstGaps {
    private final String name;
    private final String id;
    private final SstVerifier.Copy file;
    private final Root root;
    private final int chunkBytes;
    private final List<Extent> gaps = new ArrayList<>();
    private Parts segmentsLeft;

    private SstGaps(SstView layer, SstVerifier.Copy file, Root root, int chunkBytes) {
        this.name = layer.run().name();
        this.id = layer.run().id();
        this.file = file;
        this.root = root;
        this.chunkBytes = chunkBytes;
        this.segmentsLeft = root.segments().partsOf(layer.slice());
    }

    /** Empty if the file lacks the root, without which no other block can be found. */
    public static Optional<SstGaps> open(SstView layer, SstVerifier.Copy file, int chunkBytes) {
        SstFile run = layer.run();
        Extent extent = SstFiles.rootOf(run);
        try {
            Root root = Root.decode(run, file.read(run.name(), extent.position(), extent.length()));
            return Optional.of(new SstGaps(layer, file, root, chunkBytes));
        } catch (IOException | MalformedException _) {
            return Optional.empty();
        }
    }

    public boolean isDone() {
        return segmentsLeft.isEmpty();
    }

    /** Goes through whole segments, until it has passed so many bytes. */
    public void advance(long bytes) {
        BlockIndex segments = root.segments();
        long start = segments.position(segmentsLeft.from());
        while (!isDone() && segments.position(segmentsLeft.from()) - start < bytes) {
            checkSegment(segmentsLeft.from());
            segmentsLeft = segmentsLeft.skip(1);
        }
    }

    /** In order, and cut at multiples of the chunk size. */
    public List<Extent> found() {
        return List.copyOf(gaps);
    }

    private void checkSegment(int segment) {
        long start = root.segments().position(segment);
        Extent index = root.indexOf(segment);
        BlockIndex blocks;
        try {
            byte[] bytes = file.read(name, index.position(), index.length());
            blocks = Index.decode(BlockFormat.read(bytes, id, index.position()), start, index.position())
                    .blocks();
        } catch (IOException | MalformedException _) {
            add(start, index.position() + index.length());
            return;
        }
        for (int block = 0; block < blocks.size(); block++) {
            long position = blocks.position(block);
            int length = (int) (blocks.position(block + 1) - position);
            try {
                BlockFormat.verify(file.read(name, position, length), 0, length, id, position);
            } catch (IOException | MalformedException _) {
                add(position, position + length);
            }
        }
    }

    private void add(long from, long until) {
        boolean continues =
                !gaps.isEmpty() && gaps.getLast().position() + gaps.getLast().length() == from;
        gaps.addAll(SstFiles.cut(continues ? gaps.removeLast().position() : from, until, chunkBytes));
    }
}
