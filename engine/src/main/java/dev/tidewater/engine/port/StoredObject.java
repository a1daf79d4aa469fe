package dev.tidewater.engine.port;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One object of a store as the source of an upload, under whatever name. An upload takes small steps, so this reads ahead. */
final class StoredObject implements Disk {
    private static final int PIECE_BYTES = 2 << 20;
    private static final int MAX_PIECES = 8;

    private final ObjectStore store;
    private final String object;
    private final long size;

    /** By their starts: one for each part that is being uploaded, until it has been read to its end. */
    private final TreeMap<Long, byte[]> pieces = new TreeMap<>();

    StoredObject(ObjectStore store, String object, long size) {
        this.store = store;
        this.object = object;
        this.size = size;
    }

    @Override
    public synchronized byte[] read(String name, long position, int length) throws IOException {
        byte[] bytes = new byte[length];
        for (int done = 0; done < length; ) {
            Map.Entry<Long, byte[]> piece = pieceAt(position + done);
            int skipped = (int) (position + done - piece.getKey());
            int taken = Math.min(length - done, piece.getValue().length - skipped);
            System.arraycopy(piece.getValue(), skipped, bytes, done, taken);
            done += taken;
            if (skipped + taken == piece.getValue().length) {
                pieces.remove(piece.getKey());
            }
        }
        return bytes;
    }

    private Map.Entry<Long, byte[]> pieceAt(long position) throws IOException {
        Map.Entry<Long, byte[]> known = pieces.floorEntry(position);
        if (known != null && position < known.getKey() + known.getValue().length) {
            return known;
        }
        if (pieces.size() == MAX_PIECES) {
            pieces.pollFirstEntry();
        }
        byte[] piece = store.readInBulk(object, position, Math.clamp(size - position, 1, PIECE_BYTES));
        pieces.put(position, piece);
        return Map.entry(position, piece);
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
    public List<String> list() {
        return List.of(object);
    }
}
