package dev.tidewater.engine.port;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** One object of a store as the source of an upload, under whatever name. An upload takes small steps, so this reads ahead. */
final class StoredObject implements Disk {
    private static final int PIECE_BYTES = 8 << 20;

    private final ObjectStore store;
    private final String object;
    private final long size;
    private long pieceStart;
    private byte[] piece = new byte[0];

    StoredObject(ObjectStore store, String object, long size) {
        this.store = store;
        this.object = object;
        this.size = size;
    }

    @Override
    public synchronized byte[] read(String name, long position, int length) throws IOException {
        if (position < pieceStart || position + length > pieceStart + piece.length) {
            piece = store.readInBulk(object, position, (int) Math.max(length, Math.min(PIECE_BYTES, size - position)));
            pieceStart = position;
        }
        int offset = (int) (position - pieceStart);
        return Arrays.copyOfRange(piece, offset, offset + length);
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
