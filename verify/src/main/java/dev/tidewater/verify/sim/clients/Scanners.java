package dev.tidewater.verify.sim.clients;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.StateSpec;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Scan;
import dev.tidewater.engine.protocol.Selection;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.verify.sim.check.ProgressChecker;
import dev.tidewater.verify.sim.check.ScanChecker;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.jobs.Ledger;
import dev.tidewater.verify.sim.jobs.LedgerOracle;
import dev.tidewater.verify.sim.jobs.LedgerOracle.History;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.ScanSituation;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Violation;
import dev.tidewater.verify.sim.world.World;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** Scans the {@link Ledger} over and over. Each page goes through any node, zombies included, so a cursor meets every change of ranges. */
public final class Scanners {
    private final World world;
    private final Dice dice;
    private final Cluster cluster;
    private final LedgerOracle oracle;
    private final ScanChecker checker;
    private Scan.Cursor cursor = Scan.Cursor.START;
    private boolean stopped;

    public Scanners(World world, Cluster cluster, LedgerOracle oracle, ScanChecker checker) {
        this.world = world;
        this.dice = world.dice().fork();
        this.cluster = cluster;
        this.oracle = oracle;
        this.checker = checker;
    }

    /** It does not wait for a page, whose node may die, so several may be under way. */
    public void start() {
        if (stopped) {
            return;
        }
        Machine machine = dice.pick(cluster.machines());
        Client client = machine.client();
        if (client != null) {
            machine.loop().run(() -> askForPage(client, cursor));
        }
        world.timeline().after(dice.uniform(0, 200 * Timeline.MILLIS), this::start);
    }

    public void stop() {
        stopped = true;
    }

    /** For a job at rest: whole scans of its value and its map must give just what the oracle has. */
    public void audit(Client client, ProgressChecker progress) {
        for (StateSpec spec : List.of(Ledger.LAST, Ledger.SLOTS)) {
            WholeScan scan = new WholeScan(client, scanOf(spec, dice.between(50, 500)));
            progress.await("a scan of " + spec.name(), scan::obstacle);
            scan.found().ifPresent(found -> compare(spec, found));
        }
    }

    /** Begins a scan before something, and ends it afterwards. Each key that had a value before must come once. */
    public void scanAcross(Client client, ProgressChecker progress, Runnable change) {
        List<History> keys = oracle.histories().stream()
                .filter(key -> !key.versions().isEmpty())
                .toList();
        WholeScan scan = new WholeScan(client, scanOf(Ledger.LAST, Math.max(1, keys.size() / 4)));
        Runnable resume = scan.pause();
        world.timeline().runFor(Timeline.SECONDS);
        change.run();
        resume.run();
        progress.await("the rest of a scan", scan::obstacle);
        scan.found()
                .ifPresent(found -> keys.forEach(key -> {
                    List<String> cells = found.getOrDefault(hexOf(key), List.of());
                    if (cells.size() != 1) {
                        throw new Violation("P3", "a scan across a change shows " + cells + " for " + key.key());
                    }
                }));
    }

    private static String hexOf(History key) {
        return HexFormat.of().formatHex(Codecs.STRING.encode(key.key()));
    }

    private void compare(StateSpec spec, Map<String, List<String>> found) {
        world.coverage().reached(ScanSituation.WHOLE_STATE_COMPARED);
        for (History key : oracle.histories()) {
            List<String> shown = Objects.requireNonNullElse(found.remove(hexOf(key)), List.of());
            List<String> due = cellsOf(key, spec);
            if (!shown.equals(due)) {
                throw new Violation("P3", "a scan shows " + shown + " for " + key.key() + ", not " + due);
            }
        }
        if (!found.isEmpty()) {
            throw new Violation("P3", "a scan shows keys that had no events: " + found.keySet());
        }
    }

    private static List<String> cellsOf(History key, StateSpec spec) {
        byte[] start = CellNames.startOf(spec.name());
        List<String> cells = new ArrayList<>();
        if (spec.equals(Ledger.SLOTS)) {
            for (Map.Entry<Long, byte[]> entry : key.state().state(Ledger.SLOTS).entries()) {
                ByteWriter name = new ByteWriter(16).write(start).write(Codecs.LONG.encode(entry.getKey()));
                cells.add(WholeScan.cell(name.toArray(), entry.getValue()));
            }
        } else if (!key.versions().isEmpty()) {
            cells.add(WholeScan.cell(
                    start, Ledger.Line.CODEC.encode(key.versions().getLast().line())));
        }
        return cells;
    }

    private void askForPage(Client client, Scan.Cursor from) {
        Consumer<Scan.Page> check = checker.begin(from);
        client.scan(scanOf(Ledger.LAST, dice.between(1, 20)), from, result -> {
            if (result instanceof Result.Ok<Scan.Page>(Scan.Page page) && !stopped) {
                world.coverage().reached(ScanSituation.PAGE_CHECKED);
                check.accept(page);
                cursor = page.next().orElse(Scan.Cursor.START);
            } else if (result instanceof Result.Failed<Scan.Page> failed && !Client.isRefusal(failed)) {
                world.coverage().reached(ScanSituation.PAGE_FAILED);
            }
        });
    }

    private static Scan scanOf(StateSpec spec, int limit) {
        return new Scan(Ledger.INPUT, Selection.allOf(spec, limit), new byte[0]);
    }
}
