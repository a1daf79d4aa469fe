package dev.tidewater.verify.sim.clients;

import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Scan;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.verify.sim.world.Violation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Follows one scan to its end, and asks again for a page that fails. Keys and cells are in hexadecimal. */
public final class WholeScan {
    private final Client client;
    private final Scan scan;
    private final Map<String, List<String>> found = new TreeMap<>();
    private Optional<String> obstacle = Optional.of("its first page has not come");
    private boolean lacksLevel;

    /** Takes the step that asks for the next page. */
    private Consumer<Runnable> pace = Runnable::run;

    public WholeScan(Client client, Scan scan) {
        this.client = client;
        this.scan = scan;
        ask(Scan.Cursor.START);
    }

    /** Holds it after its next page, until the returned action is run. */
    public Runnable pause() {
        List<Runnable> held = new ArrayList<>();
        pace = held::add;
        return () -> {
            pace = Runnable::run;
            held.forEach(Runnable::run);
        };
    }

    /** Why it has not ended. */
    public Optional<String> obstacle() {
        return obstacle;
    }

    /** The cells of each key, once it has ended. Empty if the job's feature level has no scans. */
    public Optional<Map<String, List<String>>> found() {
        return lacksLevel ? Optional.empty() : Optional.of(found);
    }

    /** Without the name that a read adds to say where its next cell is. */
    public static List<String> cellsIn(byte[] bytes) {
        List<String> cells = new ArrayList<>();
        for (CellReader cell = new CellReader().reset(bytes); cell.next() && !cell.isDeletion(); ) {
            cells.add(cell(cell.copyName(), Arrays.copyOfRange(bytes, cell.valueStart(), cell.end())));
        }
        return cells;
    }

    public static String cell(byte[] name, byte[] value) {
        return HexFormat.of().formatHex(name) + "=" + HexFormat.of().formatHex(value);
    }

    private void ask(Scan.Cursor from) {
        client.scan(scan, from, result -> {
            switch (result) {
                case Result.Ok<Scan.Page>(Scan.Page page) -> {
                    page.rows()
                            .forEach(row -> found.computeIfAbsent(
                                            HexFormat.of().formatHex(row.key()), _ -> new ArrayList<>())
                                    .addAll(cellsIn(row.answer().view().orElseThrow())));
                    obstacle = page.next().map(next -> "it is in partition " + next.partition());
                    page.next().ifPresent(next -> pace.accept(() -> ask(next)));
                }
                case Result.Failed<Scan.Page> failed
                when Client.isRefusal(failed) -> {
                    if (!failed.detail().contains("feature level")) {
                        throw new Violation("P3", "a sound scan was refused: " + failed.detail());
                    }
                    lacksLevel = true;
                    obstacle = Optional.empty();
                }
                case Result.Failed<Scan.Page> failed -> {
                    obstacle = Optional.of(failed.detail());
                    ask(from);
                }
            }
        });
    }
}
