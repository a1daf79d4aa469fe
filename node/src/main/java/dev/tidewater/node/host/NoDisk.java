package dev.tidewater.node.host;

import dev.tidewater.engine.port.Disk;
import java.util.List;

/** A controller's disk: it keeps nothing locally, so any use is a bug. */
final class NoDisk implements Disk {
    @Override
    public byte[] read(String name, long position, int length) {
        throw refusal();
    }

    @Override
    public void write(String name, long position, byte[] bytes, int length) {
        throw refusal();
    }

    @Override
    public void delete(String name) {
        throw refusal();
    }

    @Override
    public List<String> list() {
        throw refusal();
    }

    private static IllegalStateException refusal() {
        return new IllegalStateException("a controller has no disk");
    }
}
