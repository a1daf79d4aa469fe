package dev.tidewater.verify.chaos.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.GZIPOutputStream;

/** Writes the record, and beside it a timeline for people, whose times match those in the nodes' logs. Thread-safe. */
public final class Recorder implements AutoCloseable {
    private final RecordFiles files;
    private final PrintWriter timeline;
    private final long originNanos = System.nanoTime();
    private final Map<Path, OutputStream> open = new HashMap<>();
    private boolean closed;

    public Recorder(Path directory) throws IOException {
        files = new RecordFiles(Files.createDirectories(directory));
        timeline = new PrintWriter(Files.newBufferedWriter(directory.resolve("timeline.log"), UTF_8), true);
    }

    public long nanos() {
        return System.nanoTime() - originNanos;
    }

    public void note(String text) {
        timeline.printf("%s %8.3f %s%n", Instant.now(), nanos() / 1e9, text);
    }

    /** Adds an entry about the whole job. */
    public void add(Entry entry) {
        add(RecordFiles.WHOLE_JOB, entry);
    }

    public synchronized void add(int partition, Entry entry) {
        if (closed) {
            return;
        }
        try {
            Path file = files.fileOf(entry.getClass(), partition);
            OutputStream out = open.get(file);
            if (out == null) {
                out = new BufferedOutputStream(new GZIPOutputStream(Files.newOutputStream(file)));
                open.put(file, out);
            }
            out.write(RecordFiles.JSON.writeValueAsBytes(entry));
            out.write('\n');
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write the record", e);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        closed = true;
        timeline.close();
        for (OutputStream out : open.values()) {
            out.close();
        }
    }
}
