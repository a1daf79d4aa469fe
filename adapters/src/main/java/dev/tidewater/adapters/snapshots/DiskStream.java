package dev.tidewater.adapters.snapshots;

import dev.tidewater.engine.port.Disk;
import java.io.IOException;
import java.io.InputStream;

/** Part of a file on a {@link Disk}, as a stream, so that an upload holds little of it in memory. */
final class DiskStream extends InputStream {
    private final Disk disk;
    private final String name;
    private final long end;
    private long position;

    DiskStream(Disk disk, String name, long start, long length) {
        this.disk = disk;
        this.name = name;
        this.position = start;
        this.end = start + length;
    }

    @Override
    public int read() throws IOException {
        return position == end ? -1 : Byte.toUnsignedInt(next(1)[0]);
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        if (position == end && length > 0) {
            return -1;
        }
        byte[] bytes = next((int) Math.min(length, end - position));
        System.arraycopy(bytes, 0, into, offset, bytes.length);
        return bytes.length;
    }

    private byte[] next(int length) throws IOException {
        byte[] bytes = disk.read(name, position, length);
        position += length;
        return bytes;
    }
}
