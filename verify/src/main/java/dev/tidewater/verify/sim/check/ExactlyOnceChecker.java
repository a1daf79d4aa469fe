package dev.tidewater.verify.sim.check;

import dev.tidewater.api.Header;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.verify.sim.jobs.Ledger;
import dev.tidewater.verify.sim.jobs.Ledger.Line;
import dev.tidewater.verify.sim.jobs.LedgerOracle;
import dev.tidewater.verify.sim.jobs.LedgerOracle.History;
import dev.tidewater.verify.sim.jobs.LedgerOracle.Place;
import dev.tidewater.verify.sim.jobs.LedgerOracle.Version;
import dev.tidewater.verify.sim.jobs.LedgerResult;
import dev.tidewater.verify.sim.world.Violation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** P1: every event that Kafka acknowledged is reflected exactly once, in state and in every output. */
public final class ExactlyOnceChecker {
    /** What may be left of a size limit for the framing of a batch and its record, and for compression that fails. */
    private static final int FRAMING_BYTES = 150;

    /** The results of one input key under one key of an output. They are published in order, so only the last can be in doubt. */
    private record Series(String topic, String outputKey, Object source) {}

    private final LedgerOracle oracle;
    private final Map<Series, List<Object>> published = new HashMap<>();
    private final Map<Object, Long> firstWriters = new HashMap<>();
    private final Set<Line> totals = new HashSet<>();
    private final Set<Line> entries = new HashSet<>();
    private final Set<Place> deadLetters = new HashSet<>();

    /** How often each result may come again with nobody asked, because Kafka has lost a copy of it. */
    private final Map<Object, Integer> lostCopies = new HashMap<>();

    /** By topic, what an operator has agreed to. */
    private final Map<String, List<Allowance>> allowedRepeats = new HashMap<>();

    private final Map<String, Long> allowedLosses = new HashMap<>();

    private int lowestDeadLetterLimit = Integer.MAX_VALUE;

    public ExactlyOnceChecker(LedgerOracle oracle) {
        this.oracle = oracle;
    }

    public void allowRepeats(String topic, long records) {
        allowedRepeats.computeIfAbsent(topic, _ -> new ArrayList<>()).add(new Allowance(records));
    }

    public void onLostByKafka(Partition partition, Entry record) {
        LedgerResult.decode(partition, record)
                .ifPresent(result -> lostCopies.merge(identityOf(result), 1, Integer::sum));
    }

    public void onSizeLimit(String topic, int bytes) {
        if (topic.equals(Ledger.DEAD_LETTERS)) {
            lowestDeadLetterLimit = Math.min(lowestDeadLetterLimit, bytes);
        }
    }

    public void allowLosses(String topic, long records) {
        allowedLosses.merge(topic, records, Long::sum);
    }

    /** Returns false for a repeat that was allowed. */
    public boolean check(LedgerResult result) {
        return check(result, 0, _ -> true);
    }

    /** @param isResumed whether a remedy has named a producer in this copy's partition, which may then repeat what it had itself written */
    public boolean check(LedgerResult result, long producerId, LongPredicate isResumed) {
        boolean first = switch (result) {
            case LedgerResult.Total(String key, Line line) -> {
                requireTrue(line, key.equals(line.key()));
                yield totals.add(line);
            }
            case LedgerResult.BookEntry(String book, Line line) -> {
                requireTrue(line, book.equals(oracle.version(line).book()));
                yield entries.add(line);
            }
            case LedgerResult.DeadLetter(Place place, Entry record) -> {
                requireRejected(place, record);
                yield deadLetters.add(place);
            }
        };
        if (first) {
            published.computeIfAbsent(seriesOf(result), _ -> new ArrayList<>()).add(identityOf(result));
            firstWriters.put(identityOf(result), producerId);
        }
        if (!first
                && !replacesALostCopy(result)
                && !(isResumed.test(producerId)
                        && Objects.equals(firstWriters.get(identityOf(result)), producerId)
                        && spendAllowance(result))) {
            throw new Violation("P1", result + " was published twice");
        }
        return first;
    }

    /** The oldest allowance goes first, since resends come in the order of their remedies. */
    private boolean spendAllowance(LedgerResult result) {
        for (Allowance allowance : allowedRepeats.getOrDefault(result.topic(), List.of())) {
            if (allowance.records > 0 && allowance.covers(result)) {
                allowance.records--;
                return true;
            }
        }
        return false;
    }

    private boolean replacesALostCopy(LedgerResult result) {
        int copies = lostCopies.getOrDefault(identityOf(result), 0);
        lostCopies.put(identityOf(result), Math.max(0, copies - 1));
        return copies > 0;
    }

    private static Series seriesOf(LedgerResult result) {
        return switch (result) {
            case LedgerResult.Total(String key, Line line) -> new Series(result.topic(), key, line.key());
            case LedgerResult.BookEntry(String book, Line line) -> new Series(result.topic(), book, line.key());
            case LedgerResult.DeadLetter(Place place, Entry record) ->
                // Those with no key may go to any partition, so each stands alone.
                new Series(
                        result.topic(),
                        Arrays.toString(record.key()),
                        record.key() == null ? place : place.partition());
        };
    }

    private static Object identityOf(LedgerResult result) {
        return result instanceof LedgerResult.DeadLetter letter ? letter.place() : result;
    }

    private void requireTrue(Line line, boolean rightKey) {
        Version version = oracle.version(line);
        if (!rightKey || !line.equals(version.line())) {
            throw new Violation("P1", line + " was published, but offset " + version.offset() + " gives " + version);
        }
    }

    private void requireRejected(Place place, Entry record) {
        Entry sent = oracle.deadLetters().get(place);
        if (sent == null) {
            throw new Violation("P1", "the good record at " + place + " was rejected: " + record.headers());
        }
        if (!Arrays.equals(sent.key(), record.key())
                || !(Arrays.equals(sent.value(), record.value()) || isStartOf(sent.value(), record))) {
            throw new Violation("P1", "the dead letter for " + place + " is not the record that was sent");
        }
    }

    /** It may lose its end only where it has filled a limit that its topic has had. */
    private boolean isStartOf(byte @Nullable [] whole, Entry letter) {
        byte[] kept = letter.value();
        return whole != null
                && kept != null
                && letter.headers().contains(new Header("truncated", "true"))
                && letter.headers().contains(new Header("value-bytes", Integer.toString(whole.length)))
                && Arrays.mismatch(whole, kept) == kept.length
                && sizeOf(letter) + FRAMING_BYTES >= lowestDeadLetterLimit;
    }

    private static int sizeOf(Entry record) {
        ByteWriter out = new ByteWriter(512);
        OutputRecords.write(out, record);
        return out.size();
    }

    boolean has(LedgerResult result) {
        return switch (result) {
            case LedgerResult.Total total -> totals.contains(total.line());
            case LedgerResult.BookEntry entry -> entries.contains(entry.line());
            case LedgerResult.DeadLetter letter -> deadLetters.contains(letter.place());
        };
    }

    /** Names a result that has yet to be published, if there is one. */
    public Optional<String> missing() {
        return beyondAllowance(
                        "total",
                        Ledger.TOTALS.topic(),
                        oracle.histories().stream()
                                .filter(history -> !history.versions().isEmpty())
                                .map(history -> history.versions().getLast())
                                .filter(version -> !totals.contains(version.line())))
                .or(() -> entries.size() == oracle.entries() ? Optional.empty() : missingEntry())
                .or(() -> beyondAllowance(
                        "dead letter",
                        Ledger.DEAD_LETTERS,
                        oracle.deadLetters().keySet().stream().filter(place -> !deadLetters.contains(place))));
    }

    private Optional<String> missingEntry() {
        return beyondAllowance(
                "entry",
                Ledger.ENTRIES.topic(),
                oracle.histories().stream()
                        .flatMap(history -> history.versions().stream())
                        .filter(version -> version.book() != null && !entries.contains(version.line())));
    }

    private Optional<String> beyondAllowance(String what, String topic, Stream<?> missing) {
        return missing.skip(allowedLosses.getOrDefault(topic, 0L)).findFirst().map(it -> "no " + what + " for " + it);
    }

    /** Checks a key's whole state once all its results are out. */
    void audit(History history, Optional<byte[]> view) {
        byte[] expected = history.versions().isEmpty()
                ? null
                : history.versions().getLast().view();
        if (!Arrays.equals(expected, view.orElse(null))) {
            throw new Violation("P1", "the final state of " + history.key() + " is not what its events give");
        }
    }

    /** What one remedy may repeat: so many records, only results of events that had been sent by then, and none that so many later ones had followed. */
    private final class Allowance {
        private final Map<String, Integer> events = new HashMap<>();
        private final Set<Place> rejected = Set.copyOf(oracle.deadLetters().keySet());
        private final Set<Object> settled = new HashSet<>();
        private long records;

        Allowance(long records) {
            this.records = records;
            for (List<Object> series : published.values()) {
                // A result that Kafka has lost follows nothing until it is published again.
                List<Object> kept = series.stream()
                        .filter(result -> lostCopies.getOrDefault(result, 0) == 0)
                        .toList();
                settled.addAll(kept.subList(0, (int) Math.max(0, kept.size() - records)));
                series.stream()
                        .limit(Math.max(0, series.size() - records))
                        .filter(result -> lostCopies.getOrDefault(result, 0) > 0)
                        .forEach(settled::add);
            }
            oracle.histories()
                    .forEach(history ->
                            events.put(history.key(), history.versions().size()));
        }

        boolean covers(LedgerResult result) {
            return !settled.contains(identityOf(result))
                    && switch (result) {
                        case LedgerResult.Total total -> covers(total.line());
                        case LedgerResult.BookEntry entry -> covers(entry.line());
                        case LedgerResult.DeadLetter letter -> rejected.contains(letter.place());
                    };
        }

        private boolean covers(Line line) {
            return line.count() <= events.getOrDefault(line.key(), 0);
        }
    }
}
