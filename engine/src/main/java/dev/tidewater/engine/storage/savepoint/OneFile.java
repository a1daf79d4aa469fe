package dev.tidewater.engine.storage.savepoint;

import dev.tidewater.engine.port.Disk;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** Some bytes that pass for a disk, since that is what a store uploads from. */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record OneFile(byte[] content) implements Disk {
    public static final OneFile EMPTY = new OneFile(new byte[0]);

    @Override
    public byte[] read(String name, long position, int length) {
        return Arrays.copyOfRange(content, (int) position, (int) position + length);
    }

    @Override
    public void write(String name, long position, byte[] bytes, int length) throws IOException {
        throw new IOException("this disk is only for reading");
    }

    @Override
    public void delete(String name) throws IOException {
        throw new IOException("this disk is only for reading");
    }

    @Override
    public List<String> list() {
        return List.of();
    }
}
