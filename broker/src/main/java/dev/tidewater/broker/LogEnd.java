package dev.tidewater.broker;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * How far a replica's log goes. The leader epoch counts first, since a longer log of an earlier epoch ends in records
 * that were never acknowledged. The replica that goes furthest has all the acknowledged records that any replica has.
 *
 * @param offset the one after the last record
 */
record LogEnd(int epoch, long offset) implements Comparable<LogEnd> {
    static final LogEnd NOTHING = new LogEnd(-1, 0);

    private static final Comparator<LogEnd> ORDER =
            Comparator.comparingInt(LogEnd::epoch).thenComparingLong(LogEnd::offset);

    // A batch starts with its offset and its length. The other positions count from there.
    private static final int PREFIX_BYTES = Long.BYTES + Integer.BYTES;
    private static final int CRC_AT = 5;
    private static final int ATTRIBUTES_AT = 9;
    private static final int LAST_OFFSET_DELTA_AT = 11;
    private static final int HEADER_BYTES = 49;

    private record Scan(LogEnd end, boolean whole) {}

    /** For a log of which nothing is known to have been flushed. */
    static LogEnd of(Path log) throws IOException {
        return of(log, 0);
    }

    /**
     * Reads the files of a log, which Kafka may have open or may not have recovered yet.
     *
     * @param recoveryPoint Kafka checks the segments from the one that has this offset on, and deletes all that follows damage
     */
    static LogEnd of(Path log, long recoveryPoint) throws IOException {
        List<Path> segments = new ArrayList<>(filesOf(log, ".log"));
        int unflushed = 0;
        while (unflushed + 1 < segments.size() && Long.parseLong(stem(segments.get(unflushed + 1))) <= recoveryPoint) {
            unflushed++;
        }
        LogEnd end = NOTHING;
        for (int index = unflushed; index < segments.size(); index++) {
            Scan scan = scan(segments.get(index));
            end = scan.end().equals(NOTHING) ? end : scan.end();
            if (!scan.whole()) {
                segments.subList(index + 1, segments.size()).clear();
            }
        }
        for (int index = unflushed - 1; index >= 0 && end.equals(NOTHING); index--) {
            end = scan(segments.get(index)).end();
        }
        if (end.equals(NOTHING) && !segments.isEmpty()) {
            end = ofEmptyLog(log, Long.parseLong(stem(segments.getLast())));
        }
        // The quorum's log may be no more than a snapshot, named OFFSET-EPOCH.
        for (Path snapshot : filesOf(log, ".checkpoint")) {
            String name = stem(snapshot);
            int dash = name.indexOf('-');
            LogEnd covered =
                    new LogEnd(Integer.parseInt(name.substring(dash + 1)), Long.parseLong(name.substring(0, dash)));
            end = covered.isAfter(end) ? covered : end;
        }
        return end;
    }

    /** In the order of their offsets. */
    static List<Path> filesOf(Path log, String suffix) throws IOException {
        try (Stream<Path> files = Files.list(log)) {
            return files.filter(file -> file.toString().endsWith(suffix))
                    .sorted()
                    .toList();
        }
    }

    boolean isAfter(LogEnd other) {
        return compareTo(other) > 0;
    }

    @Override
    public int compareTo(LogEnd other) {
        return ORDER.compare(this, other);
    }

    @Override
    public String toString() {
        return "offset " + offset + " of epoch " + epoch;
    }

    /** Stops where Kafka's recovery would, at the first batch that is torn or damaged. */
    private static Scan scan(Path segment) throws IOException {
        LogEnd end = NOTHING;
        try (InputStream in = new BufferedInputStream(Files.newInputStream(segment))) {
            while (true) {
                ByteBuffer prefix = ByteBuffer.wrap(in.readNBytes(PREFIX_BYTES));
                int length = prefix.limit() < PREFIX_BYTES ? 0 : prefix.getInt(Long.BYTES);
                if (length < HEADER_BYTES) {
                    return new Scan(end, prefix.limit() == 0);
                }
                ByteBuffer batch = ByteBuffer.wrap(in.readNBytes(length));
                if (batch.limit() < length || !isIntact(batch)) {
                    return new Scan(end, false);
                }
                end = new LogEnd(batch.getInt(0), prefix.getLong(0) + batch.getInt(LAST_OFFSET_DELTA_AT) + 1);
            }
        }
    }

    private static boolean isIntact(ByteBuffer batch) {
        CRC32C crc = new CRC32C();
        crc.update(batch.duplicate().position(ATTRIBUTES_AT));
        return (int) crc.getValue() == batch.getInt(CRC_AT);
    }

    /** A log whose records have all been deleted still holds its place, so that no offset is given out twice. */
    private static LogEnd ofEmptyLog(Path log, long offset) throws IOException {
        Path epochs = log.resolve("leader-epoch-checkpoint");
        int epoch = NOTHING.epoch();
        for (String line : Files.exists(epochs) ? Files.readAllLines(epochs) : List.<String>of()) {
            int space = line.indexOf(' ');
            if (space > 0 && Long.parseLong(line.substring(space + 1)) <= offset) {
                epoch = Integer.parseInt(line.substring(0, space));
            }
        }
        return new LogEnd(epoch, offset);
    }

    private static String stem(Path file) {
        String name = file.getFileName().toString();
        return name.substring(0, name.indexOf('.'));
    }
}
