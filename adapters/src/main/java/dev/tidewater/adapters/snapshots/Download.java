package dev.tidewater.adapters.snapshots;

import dev.tidewater.engine.port.Disk;
import dev.tidewater.engine.port.ObjectStore;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/**
 * A stretch of an object on its way to the local file of its name. Several requests may bring it at once. Each byte is written only by
 * the first to have it, so a request that has lost writes nothing once the caller has gone on, and perhaps deleted the file. Thread-safe.
 */
final class Download {
    private final String name;
    private final long position;
    private final int length;
    private final Disk disk;
    private int written;

    Download(String name, long position, int length, Disk disk) {
        this.name = name;
        this.position = position;
        this.length = length;
        this.disk = disk;
    }

    /** @throws UncheckedIOException if it is the disk that fails, which another request would not mend */
    void takeFrom(InputStream body) throws IOException {
        byte[] buffer = new byte[Math.min(length, ObjectStore.DOWNLOAD_BUFFER_BYTES)];
        for (int done = 0; done < length; done += buffer.length) {
            int wanted = Math.min(buffer.length, length - done);
            if (body.readNBytes(buffer, 0, wanted) < wanted) {
                throw new EOFException("the answer is too short");
            }
            writeIfNew(done, buffer, wanted);
        }
    }

    private synchronized void writeIfNew(int offset, byte[] bytes, int count) {
        if (offset == written) {
            try {
                disk.write(name, position + offset, bytes, count);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            written += count;
        }
    }
}
