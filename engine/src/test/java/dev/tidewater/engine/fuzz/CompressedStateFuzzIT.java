package dev.tidewater.engine.fuzz;

import dev.tidewater.engine.wire.MalformedException;
import dev.tidewater.engine.wire.ShuffleCompressor;
import java.util.List;
import java.util.stream.IntStream;

/** An input is what a source's compressor might give. */
class CompressedStateFuzzIT extends FuzzTarget {
    private static final int MAX_BYTES = 1 << 20;

    private final ShuffleCompressor compressor = new ShuffleCompressor();

    @Override
    protected List<byte[]> seeds() {
        return IntStream.of(1, 8, 20, 61).mapToObj(this::compressedCells).toList();
    }

    @Override
    protected boolean decode(byte[] input) {
        try {
            if (compressor.decompress(input).length > MAX_BYTES) {
                throw new AssertionError("a few bytes claimed too much memory");
            }
            return true;
        } catch (MalformedException e) {
            return false;
        }
    }

    private byte[] compressedCells(int cellBytes) {
        byte[] cells = new byte[9000];
        for (int at = 0; at < cells.length; at++) {
            cells[at] = (byte) (at % cellBytes == 1 ? at / cellBytes : at % cellBytes);
        }
        return compressor.compress(cells).orElseThrow();
    }
}
