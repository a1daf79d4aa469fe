package dev.tidewater.verify.sim.check;

import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.verify.sim.jobs.Ledger.Line;
import dev.tidewater.verify.sim.jobs.LedgerOracle;
import dev.tidewater.verify.sim.jobs.LedgerOracle.History;
import dev.tidewater.verify.sim.jobs.LedgerOracle.Place;
import dev.tidewater.verify.sim.jobs.LedgerOracle.Version;
import dev.tidewater.verify.sim.jobs.LedgerResult;
import dev.tidewater.verify.sim.world.Violation;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** P1: every event that Kafka acknowledged is reflected exactly once, in state and in every output. */
public final class ExactlyOnceChecker {
    private final LedgerOracle oracle;
    private final Set<Line> totals = new HashSet<>();
    private final Set<Line> entries = new HashSet<>();
    private final Set<Place> deadLetters = new HashSet<>();

    public ExactlyOnceChecker(LedgerOracle oracle) {
        this.oracle = oracle;
    }

    public void check(LedgerResult result) {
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
        if (!first) {
            throw new Violation("P1", result + " was published twice");
        }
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
        if (!Arrays.equals(sent.key(), record.key()) || !Arrays.equals(sent.value(), record.value())) {
            throw new Violation("P1", "the dead letter for " + place + " is not the record that was sent");
        }
    }

    /** Names a result that has yet to be published, if there is one. */
    public Optional<String> missing() {
        for (History history : oracle.histories()) {
            if (!history.versions().isEmpty()
                    && !totals.contains(history.versions().getLast().line())) {
                return Optional.of("no total for " + history.versions().getLast());
            }
        }
        if (entries.size() < oracle.entries()) {
            return oracle.histories().stream()
                    .flatMap(history -> history.versions().stream())
                    .filter(version -> version.book() != null && !entries.contains(version.line()))
                    .map(version -> "no entry for " + version)
                    .findFirst();
        }
        return oracle.deadLetters().keySet().stream()
                .filter(place -> !deadLetters.contains(place))
                .map(place -> "no dead letter for " + place)
                .findFirst();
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
