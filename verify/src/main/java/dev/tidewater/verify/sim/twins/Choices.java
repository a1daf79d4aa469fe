package dev.tidewater.verify.sim.twins;

import dev.tidewater.verify.sim.world.Violation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The rows that a twin's lookups and plain joins have seen, as it reports them in an output of its own. Where the manual permits several
 * rows, the batch computation goes on with the one that the twin chose.
 */
final class Choices {
    /** An absent row counts as one of these if a later change deletes it. */
    static final String LATER_ROW = "sees a later change";

    private record Call(int step, String key, String text) {}

    private record Reader(int step, String key) {}

    private final Recipe recipe;
    private final RowRules.Permitted tariffs;
    private final Map<Call, Optional<String>> rows = new HashMap<>();
    private final Map<Call, Long> reportMillis = new HashMap<>();
    private final Map<Reader, Integer> tariffsSeen = new HashMap<>();

    Choices(Recipe recipe, Script script) {
        List<Sent> changes = script.in(Script.TARIFFS).toList();
        this.recipe = recipe;
        this.tariffs = new RowRules.Permitted(changes, 0, changes.size());
    }

    /** @param joined as {@link Step#joined} gives it */
    static String report(int step, String joined) {
        return step + " " + joined;
    }

    void add(String key, String report, long millis) {
        int step = Integer.parseInt(report.substring(0, report.indexOf(' ')));
        String text = report.substring(report.indexOf(' ') + 1, report.lastIndexOf('+'));
        Optional<String> row =
                Optional.of(report.substring(report.lastIndexOf('+') + 1)).filter(it -> !it.equals(Step.NO_ROW));
        rows.put(new Call(step, key, text), row);
        reportMillis.put(new Call(step, key, text), millis);
        if (recipe.steps().get(step) == Step.BROADCAST_LOOKUP) {
            requireNoOlderTable(new Reader(step, key), row, report);
        }
    }

    /** Describes how the twin's row for an item breaks a rule, if it has reported one that does. */
    Optional<String> breachOf(int step, Item item, RowRules.Permitted permitted) {
        Optional<String> row = rowOf(step, item, permitted);
        if (permitted.rows().contains(row)) {
            return Optional.empty();
        }
        List<Sent> changes = permitted.changes();
        boolean mayBeLater = new RowRules.Permitted(changes, permitted.most(), changes.size())
                .rows()
                .contains(row);
        String fault = mayBeLater ? LATER_ROW : "misses a change";
        return Optional.of("%s %s: %s of %s has %s and not one from %s to %s, for %s"
                .formatted(
                        recipe.steps().get(step),
                        fault,
                        item.text(),
                        item.key(),
                        permitted.changes().stream()
                                .filter(change -> row.isPresent() && row.get().equals(change.value()))
                                .findAny()
                                .map(Sent::toString)
                                .orElse(Step.NO_ROW),
                        permitted.rows().getFirst().orElse(Step.NO_ROW),
                        permitted.rows().getLast().orElse(Step.NO_ROW),
                        item.cause().latest()));
    }

    /** When the twin reported its row for an item, or else the end of time. */
    long reportMillisOf(int step, Item item) {
        return reportMillis.getOrDefault(new Call(step, item.key(), item.text()), Long.MAX_VALUE);
    }

    /** Until the twin has reported its row, this is the oldest that is permitted. */
    Optional<String> rowOf(int step, Item item, RowRules.Permitted permitted) {
        return rows.getOrDefault(new Call(step, item.key(), item.text()), permitted.rowAfter(permitted.least()));
    }

    private void requireNoOlderTable(Reader reader, Optional<String> row, String report) {
        int count = IntStream.rangeClosed(tariffsSeen.getOrDefault(reader, 0), tariffs.most())
                .filter(it -> tariffs.rowAfter(it).equals(row))
                .findFirst()
                .orElseThrow(() -> new Violation("PR86", reader.key() + " went back to an older table in " + report));
        tariffsSeen.put(reader, count);
    }
}
