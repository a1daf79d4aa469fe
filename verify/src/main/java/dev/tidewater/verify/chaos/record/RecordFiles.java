package dev.tidewater.verify.chaos.record;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.zip.GZIPInputStream;

/** A file for each kind of entry and each partition, so that a long run can be checked one partition at a time. */
public record RecordFiles(Path directory) {
    static final ObjectMapper JSON = new ObjectMapper();
    static final int WHOLE_JOB = -1;

    public <T extends Entry> List<T> read(Class<T> kind) throws IOException {
        return read(kind, WHOLE_JOB);
    }

    public <T extends Entry> List<T> read(Class<T> kind, int partition) throws IOException {
        Path file = fileOf(kind, partition);
        if (!Files.exists(file)) {
            return List.of();
        }
        try (InputStream in = new GZIPInputStream(Files.newInputStream(file))) {
            return JSON.readerFor(kind).<T>readValues(in).readAll();
        }
    }

    /** A partition's input, without what remedies said that they gave up. */
    public List<Entry.Input> inputForTheJob(int partition) throws IOException {
        List<Entry.GivenUp> givenUp = read(Entry.GivenUp.class, partition);
        return read(Entry.Input.class, partition).stream()
                .filter(input -> givenUp.stream().noneMatch(each -> each.covers(input)))
                .toList();
    }

    public boolean has(Class<? extends Entry> kind, int partition) {
        return Files.exists(fileOf(kind, partition));
    }

    /** Every run sends to every partition, if only records that do not belong there. */
    public int partitions() {
        int count = 0;
        while (has(Entry.Sent.class, count)) {
            count++;
        }
        return count;
    }

    Path fileOf(Class<? extends Entry> kind, int partition) {
        String name = kind.getSimpleName().toLowerCase(Locale.ROOT);
        return directory.resolve(name + (partition == WHOLE_JOB ? "" : "-" + partition) + ".jsonl.gz");
    }
}
