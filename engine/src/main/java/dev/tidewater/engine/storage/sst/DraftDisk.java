package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.port.Disk;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A disk that remembers checksums of what is written to new runs. Between writing and uploading, the disk has the only
 * copy of a run; a bit that flipped there would otherwise become the durable twin. Thread-safe.
 */
public final class DraftDisk implements Disk {
    /** Holds an upload back before it takes some more bytes. */
    public interface Pace {
        void await(int bytes) throws IOException;
    }

    private record Piece(long position, int length, long checksum) {}

    private static final int MAX_OPEN_PIECES = 8;

    private final Disk disk;
    private final Pace pace;
    private final Map<String, Checked> drafts = Collections.synchronizedMap(new HashMap<>());

    private final Set<String> written = ConcurrentHashMap.newKeySet();
    private final AtomicLong refusals = new AtomicLong();

    public DraftDisk(Disk disk, Pace pace) {
        this.pace = pace;
        this.disk = disk;
    }

    public Checked track(String name) {
        Checked file = new Checked();
        drafts.put(name, file);
        return file;
    }

    public void untrack(String name) {
        drafts.remove(name);
    }

    @Override
    public byte[] read(String name, long position, int length) throws IOException {
        return disk.read(name, position, length);
    }

    @Override
    public void willRead(String name, long position, int length) {
        disk.willRead(name, position, length);
    }

    @Override
    public byte @Nullable [] readIfCached(String name, long position, int length) {
        return disk.readIfCached(name, position, length);
    }

    @Override
    public void write(String name, long position, byte[] bytes, int length) throws IOException {
        Checked file = drafts.get(name);
        if (file != null) {
            file.remember(new Piece(position, length, checksum(bytes, length)));
        }
        written.add(name);
        try {
            disk.write(name, position, bytes, length);
        } catch (IOException e) {
            refusals.incrementAndGet();
            throw e;
        }
    }

    /** Whether this term has written to a file, and not deleted it since. */
    public boolean hasWritten(String name) {
        return written.contains(name);
    }

    /** How many writes have failed, as on a full disk. */
    public long refusals() {
        return refusals.get();
    }

    @Override
    public void delete(String name) throws IOException {
        disk.delete(name);
        written.remove(name);
    }

    @Override
    public List<String> list() throws IOException {
        return disk.list();
    }

    private static long checksum(byte[] bytes, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, length);
        return crc.getValue();
    }

    /** One new run, which reads back only what was written. */
    public final class Checked implements Disk {
        private final TreeMap<Long, Piece> pieces = new TreeMap<>();
        private volatile boolean damaged;

        /** Least recently read first. */
        private final LinkedHashMap<Piece, byte[]> open = new LinkedHashMap<>();

        public boolean isDamaged() {
            return damaged;
        }

        @Override
        public byte[] read(String name, long position, int length) throws IOException {
            byte[] bytes = new byte[length];
            for (int done = 0; done < length; ) {
                Piece piece = pieceAt(position + done);
                int skipped = (int) (position + done - piece.position());
                int taken = Math.min(length - done, piece.length() - skipped);
                System.arraycopy(contentOf(name, piece), skipped, bytes, done, taken);
                done += taken;
            }
            return bytes;
        }

        @Override
        public void write(String name, long position, byte[] bytes, int length) throws IOException {
            throw new IOException("an upload only reads");
        }

        @Override
        public void delete(String name) throws IOException {
            throw new IOException("an upload only reads");
        }

        @Override
        public List<String> list() throws IOException {
            return disk.list();
        }

        /** An upload reads each of a few parts in order, and in far smaller steps than were written. The parts share one pace. */
        private synchronized byte[] contentOf(String name, Piece piece) throws IOException {
            byte[] bytes = open.get(piece);
            if (bytes == null) {
                pace.await(piece.length());
                bytes = verified(name, piece);
            }
            open.putLast(piece, bytes);
            if (open.size() > MAX_OPEN_PIECES) {
                open.pollFirstEntry();
            }
            return bytes;
        }

        private byte[] verified(String name, Piece piece) throws IOException {
            try {
                byte[] bytes = disk.read(name, piece.position(), piece.length());
                if (checksum(bytes, bytes.length) != piece.checksum()) {
                    throw new IOException("the local file " + name + " changed after it was written; check the disk");
                }
                return bytes;
            } catch (IOException e) {
                damaged = true;
                throw e;
            }
        }

        private synchronized void remember(Piece piece) {
            pieces.put(piece.position(), piece);
        }

        private synchronized Piece pieceAt(long position) {
            return Objects.requireNonNull(pieces.floorEntry(position)).getValue();
        }
    }
}
