package dev.tidewater.verify.sim.twins;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.spi.StoredState;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Scan;
import dev.tidewater.engine.protocol.Selection;
import dev.tidewater.verify.sim.check.Patience;
import dev.tidewater.verify.sim.clients.WholeScan;
import dev.tidewater.verify.sim.world.Violation;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Once a twin has been through everything, a scan of each state of each stage must agree with reads by name. They share no path: a read
 * goes through the cache, and a scan by the lineage.
 */
final class ScanAudit {
    private static final int PAGE_CELLS = 40;

    private final Twin twin;
    private final Patience patience;
    private final Set<String> keys = new TreeSet<>();
    private int openReads;

    ScanAudit(Twin twin, Patience patience) {
        this.twin = twin;
        this.patience = patience;
        twin.script.records().forEach(sent -> keys.add(HexFormat.of().formatHex(Codecs.STRING.encode(sent.key()))));
    }

    void check(List<Stage<?, ?>> stages) {
        for (Stage<?, ?> stage : stages) {
            if (stage.partitioner() != Partitioner.NONE && !stage.isFront()) {
                List<StateSpec> states = List.copyOf(new TreeMap<>(StoredState.of(stage)).values());
                states.forEach(state -> check(stage.name(), state));
            }
        }
    }

    /** Timers may still change a state, so only one that is the same before and after the reads is judged. */
    private void check(String stage, StateSpec state) {
        scan(stage, state).ifPresent(before -> {
            keys.addAll(before.keySet());
            Map<String, List<String>> read = read(stage, state);
            if (!scan(stage, state).equals(Optional.of(before))) {
                return;
            }
            if (!read.equals(before)) {
                throw new Violation(
                        "P3",
                        "a scan of " + state.name() + " in " + stage + " shows " + before + ", and reads " + read);
            }
            if (!before.isEmpty()) {
                twin.world.coverage().reached(TwinSituation.SCAN_AGREED_WITH_READS);
            }
        });
    }

    private Optional<Map<String, List<String>>> scan(String stage, StateSpec state) {
        WholeScan scan =
                new WholeScan(twin.operator.client(), new Scan(stage, Selection.allOf(state, PAGE_CELLS), new byte[0]));
        patience.await("a scan of " + stage, scan::obstacle);
        return scan.found();
    }

    private Map<String, List<String>> read(String stage, StateSpec state) {
        Map<String, List<String>> found = new TreeMap<>();
        openReads = keys.size();
        for (String key : new ArrayList<>(keys)) {
            read(
                    new Request.Read(
                            stage,
                            HexFormat.of().parseHex(key),
                            Optional.of(Selection.allOf(state, Selection.MAX_CELLS)),
                            false),
                    found);
        }
        patience.await(
                "reads of " + stage, () -> openReads == 0 ? Optional.empty() : Optional.of(openReads + " are open"));
        found.values().removeIf(List::isEmpty);
        return found;
    }

    private void read(Request.Read request, Map<String, List<String>> found) {
        twin.operator.client().read(request, result -> {
            if (result instanceof Result.Ok<ReadAnswer>(ReadAnswer answer)) {
                found.put(
                        HexFormat.of().formatHex(request.key()),
                        WholeScan.cellsIn(answer.view().orElseThrow()));
                openReads--;
            } else {
                read(request, found);
            }
        });
    }
}
