package dev.tidewater.verify.sim.check;

import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.verify.sim.jobs.Ledger.Line;
import dev.tidewater.verify.sim.jobs.LedgerOracle;
import dev.tidewater.verify.sim.jobs.LedgerOracle.History;
import dev.tidewater.verify.sim.jobs.LedgerOracle.Version;
import dev.tidewater.verify.sim.jobs.LedgerResult;
import dev.tidewater.verify.sim.world.Violation;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** P3: readers see only committed results, each of an exact prefix of the input, and never go back in time. */
public final class ReadChecker {
    private final LedgerOracle oracle;
    private final BiPredicate<History, Long> mayShow;

    /** For each key, the most events that anybody has been shown, by a read or by an output. */
    private final Map<String, Integer> shown = new HashMap<>();

    /** @param mayShow whether a key's event at an offset is committed */
    public ReadChecker(LedgerOracle oracle, BiPredicate<History, Long> mayShow) {
        this.oracle = oracle;
        this.mayShow = mayShow;
    }

    public void check(LedgerResult result) {
        switch (result) {
            case LedgerResult.Total(String _, Line line) -> show(line, "an output");
            case LedgerResult.BookEntry(String _, Line line) -> show(line, "an output");
            case LedgerResult.DeadLetter _ -> {}
        }
    }

    /** Call this as a read begins, and what it returns with the answer. */
    public Consumer<ReadAnswer> begin(History history, boolean allowStale) {
        int floor = allowStale ? 0 : shown.getOrDefault(history.key(), 0);
        return answer -> {
            String read = "a read of " + history.key() + " in " + answer.epoch() + " at offset " + answer.offset();
            int count =
                    answer.view().map(view -> checkView(history, view, read)).orElse(0);
            if (count < floor) {
                throw new Violation("P3", read + " shows " + count + " events, after " + floor + " had been seen");
            }
            if (count != history.countAt(answer)) {
                throw new Violation("P3", read + " shows " + count + " events, not " + history.countAt(answer));
            }
        };
    }

    private int checkView(History history, byte[] view, String read) {
        Line line = Line.CODEC.decode(view, 0, view.length);
        if (!line.key().equals(history.key())
                || !Arrays.equals(view, oracle.version(line).view())) {
            throw new Violation("P3", read + " shows a state that the key never had: " + line);
        }
        show(line, read);
        return line.count();
    }

    private void show(Line line, String how) {
        Version version = oracle.version(line);
        if (!mayShow.test(oracle.history(line.key()), version.offset())) {
            throw new Violation("P3", how + " shows " + line + ", but offset " + version.offset() + " is uncommitted");
        }
        shown.merge(line.key(), line.count(), Math::max);
    }
}
