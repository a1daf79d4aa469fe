package dev.tidewater.verify.sim.check;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.protocol.Scan;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellPosition;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.verify.sim.jobs.Ledger;
import dev.tidewater.verify.sim.jobs.LedgerOracle;
import dev.tidewater.verify.sim.jobs.LedgerOracle.History;
import dev.tidewater.verify.sim.world.Violation;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * P3 for scans of the ledger's value. A page stands for a read of every key between its two cursors: of those that it shows, and of those
 * that it leaves out. Since cursors only go forward, each key is in one page.
 */
public final class ScanChecker {
    private static final byte[] NAME = CellNames.startOf(Ledger.LAST.name());
    private static final Comparator<Scan.Cursor> ORDER = Comparator.comparingInt(Scan.Cursor::partition)
            .thenComparingInt(cursor -> cursor.position().hash())
            .thenComparing(cursor -> cursor.position().key(), Arrays::compareUnsigned)
            .thenComparing(cursor -> cursor.position().name(), Arrays::compareUnsigned);

    private final LedgerOracle oracle;
    private final ReadChecker reads;

    public ScanChecker(LedgerOracle oracle, ReadChecker reads) {
        this.oracle = oracle;
        this.reads = reads;
    }

    /** Call this as a page is asked for, and what it returns with the page. */
    public Consumer<Scan.Page> begin(Scan.Cursor from) {
        Map<String, Consumer<ReadAnswer>> checks = new LinkedHashMap<>();
        oracle.histories().forEach(key -> checks.put(key.key(), reads.begin(key, false)));
        return page -> {
            if (page.next().filter(next -> ORDER.compare(next, from) <= 0).isPresent()) {
                throw new Violation("P3", "a scan did not advance in partition " + from.partition());
            }
            for (Scan.Row row : page.rows()) {
                History key = oracle.history(Codecs.STRING.decode(row.key(), 0, row.key().length));
                if (!isWithin(key, from, page.next())) {
                    throw new Violation("P3", "a scan shows " + key.key() + " in a page that is not its own");
                }
                Optional.ofNullable(checks.remove(key.key()))
                        .orElseGet(() -> reads.begin(key, true))
                        .accept(asView(key, row.answer()));
            }
            checks.forEach((name, check) -> {
                if (isWithin(oracle.history(name), from, page.next())) {
                    check.accept(new ReadAnswer(Optional.empty(), new Epoch(0), 0));
                }
            });
        };
    }

    private static boolean isWithin(History key, Scan.Cursor from, Optional<Scan.Cursor> until) {
        byte[] bytes = Codecs.STRING.encode(key.key());
        Scan.Cursor place = new Scan.Cursor("", key.partition(), new CellPosition(Keys.hash(bytes), bytes, NAME));
        return ORDER.compare(from, place) <= 0
                && until.map(end -> ORDER.compare(place, end) < 0).orElse(true);
    }

    private ReadAnswer asView(History key, ReadAnswer answer) {
        CellReader cell = new CellReader().reset(answer.view().orElseThrow());
        cell.next();
        Ledger.Line line = Ledger.Line.CODEC.decode(cell.array(), cell.valueStart(), cell.valueLength());
        LedgerOracle.Version version = oracle.version(line);
        if (!line.key().equals(key.key()) || !line.equals(version.line())) {
            throw new Violation("P3", "a scan shows a value that " + key.key() + " never had: " + line);
        }
        return new ReadAnswer(Optional.of(version.view()), answer.epoch(), answer.offset(), answer.partition());
    }
}
