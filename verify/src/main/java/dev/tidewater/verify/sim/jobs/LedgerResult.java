package dev.tidewater.verify.sim.jobs;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Header;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.verify.sim.jobs.Ledger.Line;
import dev.tidewater.verify.sim.jobs.LedgerOracle.Place;
import dev.tidewater.verify.sim.world.Violation;
import java.util.Objects;
import java.util.Optional;

/** A record that a plain consumer of the {@link Ledger}'s outputs has seen. */
public sealed interface LedgerResult {
    record Total(String key, Line line) implements LedgerResult {}

    record BookEntry(String book, Line line) implements LedgerResult {}

    record DeadLetter(Place place, Entry record) implements LedgerResult {}

    default String topic() {
        return switch (this) {
            case Total _ -> Ledger.TOTALS.topic();
            case BookEntry _ -> Ledger.ENTRIES.topic();
            case DeadLetter _ -> Ledger.DEAD_LETTERS;
        };
    }

    /** Empty if the partition is not of an output. */
    static Optional<LedgerResult> decode(Partition partition, Entry record) {
        if (partition.topic().equals(Ledger.TOTALS.topic())) {
            return Optional.of(new Total(key(record), line(record)));
        }
        if (partition.topic().equals(Ledger.ENTRIES.topic())) {
            return Optional.of(new BookEntry(key(record), line(record)));
        }
        if (partition.topic().equals(Ledger.DEAD_LETTERS)) {
            Place place = new Place((int) number(record, "partition"), number(record, "offset"));
            return Optional.of(new DeadLetter(place, record));
        }
        return Optional.empty();
    }

    private static String key(Entry record) {
        byte[] key = Objects.requireNonNull(record.key());
        return Codecs.STRING.decode(key, 0, key.length);
    }

    private static Line line(Entry record) {
        byte[] value = Objects.requireNonNull(record.value());
        return Line.CODEC.decode(value, 0, value.length);
    }

    private static long number(Entry record, String header) {
        return record.headers().stream()
                .filter(candidate -> candidate.name().equals(header))
                .map(Header::text)
                .map(Long::parseLong)
                .findFirst()
                .orElseThrow(() -> new Violation("P1", "a dead letter has no header " + header));
    }
}
