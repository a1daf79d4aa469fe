package dev.tidewater.node.state;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.function.LongPredicate;

/** Gathers bytes in memory, up to a limit. */
final class LimitedBuffer extends OutputStream {
    /** The buffer takes no more. */
    static final class FullException extends IOException {
        private static final long serialVersionUID = 1L;

        private final boolean atLimit;

        private FullException(String message, boolean atLimit) {
            super(message);
            this.atLimit = atLimit;
        }

        /** If not, it was refused the memory, and another try may work. */
        boolean isAtLimit() {
            return atLimit;
        }
    }

    private final int limit;
    private final LongPredicate mayGrowBy;
    private byte[] bytes = new byte[0];
    private int size;

    LimitedBuffer(int limit, LongPredicate mayGrowBy) {
        this.limit = limit;
        this.mayGrowBy = mayGrowBy;
    }

    @Override
    public void write(int value) throws FullException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] more, int offset, int length) throws FullException {
        if (length > limit - size) {
            throw new FullException("it is over " + limit + " bytes as JSON", true);
        }
        if (size + length > bytes.length) {
            int capacity = Math.clamp(2L * bytes.length, size + length, limit);
            // Twice, since it is copied when it grows and when it is taken.
            if (!mayGrowBy.test(2L * (capacity - bytes.length))) {
                throw new FullException("there is no room for it", false);
            }
            bytes = Arrays.copyOf(bytes, capacity);
        }
        System.arraycopy(more, offset, bytes, size, length);
        size += length;
    }

    int size() {
        return size;
    }

    byte[] toByteArray() {
        return Arrays.copyOf(bytes, size);
    }
}
