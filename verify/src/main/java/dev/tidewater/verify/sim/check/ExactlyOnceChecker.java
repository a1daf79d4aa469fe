package dev.tidewater.verify.sim.check;

import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.OutputRecords.Header;
import dev.tidewater.verify.sim.jobs.Ledger;
import dev.tidewater.verify.sim.jobs.Ledger.Line;
import dev.tidewater.verify.sim.jobs.LedgerOracle;
import dev.tidewater.verify.sim.jobs.LedgerOracle.History;
import dev.tidewater.verify.sim.jobs.LedgerOracle.Place;
import dev.tidewater.verify.sim.jobs.LedgerOracle.Version;
import dev.tidewater.verify.sim.jobs.LedgerResult;
import dev.tidewater.verify.sim.world.Violation;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** P1: every event that Kafka acknowledged is reflected exactly once, in state and in every output. */
public final class ExactlyOnceChecker {
    private final LedgerOracle oracle;
    private final Set<Line> totals = new HashSet<>();
    private final Set<Line> entries = new HashSet<>();
    private final Set<Place> deadLetters = new HashSet<>();

    /** By topic, what an operator has agreed to, or Kafka has lost. */
    private final Map<String, Long> allowedRepeats = new HashMap<>();

    private final Map<String, Long> allowedLosses = new HashMap<>();

    public ExactlyOnceChecker(LedgerOracle oracle) {
        this.oracle = oracle;
    }

    public void allowRepeats(String topic, long records) {
        allowedRepeats.merge(topic, records, Long::sum);
    }

    public void allowLosses(String topic, long records) {
        allowedLosses.merge(topic, records, Long::sum);
    }

    /** Returns false for a repeat that was allowed. */
    public boolean check(LedgerResult result) {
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
        if (!first && allowedRepeats.merge(result.topic(), -1L, Long::sum) < 0) {
            throw new Violation("P1", result + " was published twice");
        }
        return first;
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

    private static boolean isStartOf(byte @Nullable [] whole, Entry letter) {
        byte[] kept = letter.value();
        return whole != null
                && kept != null
                && letter.headers().contains(new Header("truncated", "true"))
                && letter.headers().contains(new Header("value-bytes", Integer.toString(whole.length)))
                && Arrays.mismatch(whole, kept) == kept.length;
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
}
