package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.storage.sst.BlockIndex.Parts;
import dev.tidewater.engine.storage.sst.SstFiles.Extent;
import dev.tidewater.engine.wire.MalformedException;
import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Goes through the checksums of one copy of a layer, a little at a time and past every cache. After damage or a failed read, the next
 * step tries the same block again. It is for one thread at a time.
 */
public final class SstVerifier {
    /** A disk or a store. */
    public interface Copy {
        byte[] read(String name, long position, int length) throws IOException;
    }

    /** What one step reads, unless a single block is larger. */
    public static final int STEP_BYTES = 1 << 20;

    /** A request counts as this much at least, since a store charges for each. */
    private static final int REQUEST_BYTES = STEP_BYTES / 2;

    private final SstView layer;
    private final SstFile run;
    private final Copy copy;
    private @Nullable Root root;
    private @Nullable BlockIndex blocks;
    private Parts segmentsLeft = new Parts(0, 0);
    private Parts blocksLeft = new Parts(0, 0);
    private Extent current;
    private long spent;

    public SstVerifier(SstView layer, Copy copy) {
        this.layer = layer;
        this.run = layer.run();
        this.copy = copy;
        this.current = SstFiles.rootOf(run);
    }

    public boolean isDone() {
        return root != null && segmentsLeft.isEmpty() && blocksLeft.isEmpty();
    }

    /** It blocks, so it belongs in a task. */
    public Optional<Damage> step() throws IOException {
        boolean isSmall = run.size() <= STEP_BYTES && layer.slice().covers(run.slice());
        Copy source = isSmall ? inMemory(copy.read(run.name(), 0, (int) run.size())) : this::readCounted;
        try {
            for (spent = 0; spent < STEP_BYTES && !isDone(); ) {
                readNext(source);
            }
            return Optional.empty();
        } catch (MalformedException _) {
            return Optional.of(new Damage(run, current.position(), current.length()));
        }
    }

    /** As {@link #step}, with a second reading that tells damage in the copy from damage on the way. */
    public Optional<Damage> confirmedStep() throws IOException {
        Optional<Damage> damage = step();
        return damage.isPresent() && step().equals(damage) ? damage : Optional.empty();
    }

    private static Copy inMemory(byte[] file) {
        return (_, position, length) -> Arrays.copyOfRange(file, (int) position, (int) position + length);
    }

    private byte[] readCounted(String name, long position, int length) throws IOException {
        spent += Math.max(length, REQUEST_BYTES);
        return copy.read(name, position, length);
    }

    private void readNext(Copy source) throws IOException {
        if (root == null) {
            root = Root.decode(run, source.read(run.name(), current.position(), current.length()));
            segmentsLeft = root.segments().partsOf(layer.slice());
        } else if (blocks == null || blocksLeft.isEmpty()) {
            current = root.indexOf(segmentsLeft.from());
            byte[] bytes = source.read(run.name(), current.position(), current.length());
            Block index = BlockFormat.read(bytes, run.id(), current.position());
            blocks = Index.decode(index, root.segments().position(segmentsLeft.from()), current.position())
                    .blocks();
            blocksLeft = blocks.partsOf(layer.slice());
            segmentsLeft = segmentsLeft.skip(1);
        } else {
            readBlocks(source, blocks);
        }
    }

    private void readBlocks(Copy source, BlockIndex directory) throws IOException {
        long start = directory.position(blocksLeft.from());
        int until = blocksLeft.from() + 1;
        while (until < blocksLeft.until() && directory.position(until + 1) - start <= STEP_BYTES - spent) {
            until++;
        }
        byte[] bytes = source.read(run.name(), start, (int) (directory.position(until) - start));
        for (; blocksLeft.from() < until; blocksLeft = blocksLeft.skip(1)) {
            long position = directory.position(blocksLeft.from());
            current = new Extent(position, (int) (directory.position(blocksLeft.from() + 1) - position));
            BlockFormat.verify(bytes, (int) (position - start), current.length(), run.id(), position);
        }
    }
}
