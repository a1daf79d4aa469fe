package dev.tidewater.node.host;

import dev.tidewater.adapters.snapshots.OpenStore;
import dev.tidewater.engine.port.memory.MemoryDisk;
import dev.tidewater.node.problem.ProblemException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/** Does to two small objects of its own what a job does to its files, and lists what the store refuses. */
public final class StoreTrial {
    private interface Step {
        void run() throws IOException;
    }

    private final OpenStore store;
    private final String name = "check-" + UUID.randomUUID();
    private final byte[] content = name.getBytes(StandardCharsets.UTF_8);
    private final List<String> objections = new ArrayList<>();

    private StoreTrial(OpenStore store) {
        this.store = store;
    }

    public static List<String> findObjections(String location) {
        try (OpenStore store = Services.openStore(location)) {
            return new StoreTrial(store).run();
        } catch (ProblemException e) {
            return List.of(String.valueOf(e.getMessage()));
        }
    }

    private List<String> run() {
        String copy = name + ".copy";
        if (attempt("write an object", this::upload)) {
            attempt("read part of an object", this::readPart);
            attempt("list an object that it has just written", () -> requireListed(true));
            attempt("copy an object, as savepoints do", () -> store.copy(name, copy, content.length));
            if (attempt("delete the objects " + name + "*", () -> store.deleteAll(List.of(name, copy)))) {
                attempt("list objects", () -> requireListed(false));
            }
        }
        return objections;
    }

    private void upload() throws IOException {
        MemoryDisk disk = new MemoryDisk();
        disk.write(name, 0, content, content.length);
        store.upload(name, disk, content.length);
    }

    private void readPart() throws IOException {
        if (!Arrays.equals(store.read(name, 1, 8), Arrays.copyOfRange(content, 1, 9))) {
            throw new IOException("it answers with other bytes");
        }
    }

    private void requireListed(boolean expected) throws IOException {
        if (store.list(name).contains(name) != expected) {
            throw new IOException("its listing is out of date");
        }
    }

    private boolean attempt(String action, Step step) {
        try {
            step.run();
            return true;
        } catch (IOException e) {
            objections.add("in the store " + store.location() + ", the job cannot " + action + ": " + e.getMessage());
            return false;
        }
    }
}
