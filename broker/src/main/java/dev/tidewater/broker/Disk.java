package dev.tidewater.broker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.io.Reader;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Utils;

/** A node's directory. Its logs may be read at any time, and replaced only while Kafka does not have them open. */
final class Disk {
    private static final String CLEAN_SHUTDOWN = ".kafka_cleanshutdown";
    private static final String RECOVERY_POINTS = "recovery-point-offset-checkpoint";
    private static final String HIGH_WATERMARKS = "replication-offset-checkpoint";
    private static final Pattern OFFSET_LINE = Pattern.compile("(\\S+) (\\d+) (\\d+)");

    private final Path directory;

    Disk(Path directory) {
        this.directory = directory.toAbsolutePath();
    }

    Path logs() {
        return directory.resolve("log");
    }

    /** Exists once Kafka has formatted the disk. */
    Path label() {
        return logs().resolve("meta.properties");
    }

    boolean isEmpty() {
        return !Files.exists(label());
    }

    /** Drawn when the disk is formatted. A vote in the quorum belongs to it. */
    Uuid id() throws IOException {
        return Uuid.fromString(readLabel().getProperty("directory.id"));
    }

    String clusterId() throws IOException {
        return readLabel().getProperty("cluster.id");
    }

    /** Makes an empty disk the successor of one that was lost. */
    void writeLabel(String clusterId, int node, Uuid id) throws IOException {
        Path draft = directory.resolve("meta.properties.tmp");
        Files.writeString(
                draft, "version=1\ncluster.id=%s\nnode.id=%d\ndirectory.id=%s\n".formatted(clusterId, node, id));
        flush(draft);
        Files.move(draft, label(), ATOMIC_MOVE);
        flush(logs());
    }

    Optional<Path> find(LogId log) throws IOException {
        Path place = child(logs(), log.name());
        Path topic = place.resolve("partition.metadata");
        boolean found = log.equals(LogId.QUORUM)
                ? Files.isDirectory(place)
                : Files.exists(topic) && Files.readString(topic, ISO_8859_1).contains("topic_id: " + log.topicId());
        return found ? Optional.of(place) : Optional.empty();
    }

    LogEnd endOf(LogId log) throws IOException {
        Optional<Path> place = find(log);
        return place.isPresent() ? endOf(log, place.get()) : LogEnd.NOTHING;
    }

    /** Where these files would end as that log, once Kafka had recovered them on this disk. */
    LogEnd endOf(LogId log, Path files) throws IOException {
        return LogEnd.of(files, offsetsIn(RECOVERY_POINTS).getOrDefault(log.name(), 0L));
    }

    /** Goes by the list that Kafka writes every few seconds, and before it deletes a log. */
    boolean hasAllItsLogs() throws IOException {
        List<String> names = new ArrayList<>(offsetsIn(HIGH_WATERMARKS).keySet());
        names.add(LogId.QUORUM.name());
        for (String name : names) {
            Path log = child(logs(), name);
            if (!Files.isDirectory(log) || LogEnd.filesOf(log, ".log").isEmpty()) {
                return false;
            }
        }
        return true;
    }

    /** Goes by the times of change, which no program can choose. */
    boolean hasChangedSince(Instant time) throws IOException {
        try (Stream<Path> files = Files.walk(logs())) {
            for (Path file : files.toList()) {
                if (((FileTime) Files.getAttribute(file, "unix:ctime"))
                        .toInstant()
                        .isAfter(time)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Reads one of Kafka's files that has a topic, a partition and an offset on each line, by the names of the logs. */
    private Map<String, Long> offsetsIn(String name) throws IOException {
        Path file = logs().resolve(name);
        Map<String, Long> offsets = new HashMap<>();
        for (String line : Files.exists(file) ? Files.readAllLines(file, ISO_8859_1) : List.<String>of()) {
            Matcher entry = OFFSET_LINE.matcher(line);
            if (entry.matches()) {
                offsets.put(entry.group(1) + "-" + entry.group(2), Long.parseLong(entry.group(3)));
            }
        }
        return offsets;
    }

    /** An empty directory, in which to gather a log for {@link #replace}. */
    Path clearIncoming() throws IOException {
        Path incoming = directory.resolve("incoming");
        Utils.delete(incoming.toFile());
        return Files.createDirectories(incoming);
    }

    /** What was there is kept under {@code set-aside}. A crash half-way leaves no log, which the next start copies again. */
    void replace(LogId log, Path incoming) throws IOException {
        for (Path file : LogEnd.filesOf(incoming, "")) {
            flush(file);
        }
        flush(incoming);
        Files.createDirectories(logs());
        // The copy is of files that were open.
        markAsCrashed();
        Path place = child(logs(), log.name());
        if (Files.exists(place)) {
            Path aside = directory.resolve("set-aside").resolve(Long.toString(System.currentTimeMillis()));
            Files.move(place, Files.createDirectories(aside).resolve(log.name()), ATOMIC_MOVE);
        }
        Files.move(incoming, place, ATOMIC_MOVE);
        flush(logs());
    }

    /** Has Kafka recover the logs, and stop counting them as complete until they have caught up. */
    void markAsCrashed() throws IOException {
        if (Files.deleteIfExists(logs().resolve(CLEAN_SHUTDOWN))) {
            flush(logs());
        }
    }

    /** For a name that came over the network. */
    static Path child(Path parent, String name) throws IOException {
        if (!name.matches("[\\w.-]+") || List.of(".", "..").contains(name)) {
            throw new IOException("'" + name + "' is not the name of one of Kafka's files");
        }
        return parent.resolve(name);
    }

    private Properties readLabel() throws IOException {
        Properties label = new Properties();
        try (Reader in = Files.newBufferedReader(label())) {
            label.load(in);
        }
        return label;
    }

    private static void flush(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, READ)) {
            channel.force(true);
        }
    }
}
