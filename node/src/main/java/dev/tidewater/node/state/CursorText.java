package dev.tidewater.node.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.engine.protocol.Scan;
import dev.tidewater.engine.storage.cell.CellPosition;
import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.engine.wire.MalformedException;
import java.util.Base64;
import java.util.zip.CRC32C;

/** A scan's cursor as callers see it. Its checksum covers the scan too, since a cursor of another one would pass over keys unnoticed. */
final class CursorText {
    private CursorText() {}

    static String of(Scan scan, Scan.Cursor cursor) {
        byte[] fields = new ByteWriter(64)
                .writeSized(cursor.layout().getBytes(UTF_8))
                .writeVarLong(cursor.partition())
                .writeInt(cursor.position().hash())
                .writeSized(cursor.position().key())
                .writeSized(cursor.position().name())
                .toArray();
        byte[] whole = new ByteWriter(64)
                .write(fields)
                .writeInt(checksumOf(scan, fields))
                .toArray();
        return Base64.getUrlEncoder().withoutPadding().encodeToString(whole);
    }

    static Scan.Cursor parse(Scan scan, String text) {
        String advice =
                "the cursor is not one that this scan gave; pass 'next' as it came, with the same stage, name and prefix";
        Scan.Cursor cursor;
        try {
            ByteReader in = new ByteReader(Base64.getUrlDecoder().decode(text));
            cursor = new Scan.Cursor(
                    new String(in.readSized(), UTF_8),
                    in.readVarInt(),
                    new CellPosition(in.readInt(), in.readSized(), in.readSized()));
        } catch (IllegalArgumentException | MalformedException e) {
            throw new IllegalArgumentException(advice, e);
        }
        if (!of(scan, cursor).equals(text)) {
            throw new IllegalArgumentException(advice);
        }
        return cursor;
    }

    private static int checksumOf(Scan scan, byte[] fields) {
        CRC32C sum = new CRC32C();
        sum.update(new ByteWriter(64)
                .writeSized(scan.stage().getBytes(UTF_8))
                .writeSized(scan.cells().from())
                .writeSized(scan.keyPrefix())
                .write(fields)
                .toArray());
        return (int) sum.getValue();
    }
}
