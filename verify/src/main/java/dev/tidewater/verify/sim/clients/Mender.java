package dev.tidewater.verify.sim.clients;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Stage;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.spi.MendRule;
import dev.tidewater.api.spi.StoredExpiry;
import dev.tidewater.api.spi.StoredState;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Mend;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Selection;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.verify.sim.check.Patience;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.MendSituation;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Violation;
import dev.tidewater.verify.sim.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * An operator who reads cells and mends them. It sends each request until it has a verdict, and again later whatever that was. A request
 * must never have two verdicts, and in the end a key's audit records must be those of the mends that were made.
 */
public final class Mender {
    /** @param value without the stamp of a time to live; empty if it does not exist */
    public record Cell(Optional<byte[]> at, String version, Optional<byte[]> value) {}

    private record Key(String stage, String key) {}

    private static final int MOST_COPIES = 3;

    private final World world;
    private final Client client;
    private final Dice dice;
    private final Map<String, Mend> sent = new LinkedHashMap<>();
    private final Map<String, Boolean> wasMade = new HashMap<>();
    private Predicate<String> hasStage = _ -> true;
    private int openCount;

    public Mender(World world, Client client) {
        this.world = world;
        this.client = client;
        this.dice = world.dice().fork();
    }

    /** Its requests to a stage are given up once the job no longer has that. */
    public void followStages(Predicate<String> exists) {
        hasStage = exists;
    }

    /** Passes on the cells that exist, unless the read fails. */
    public void read(Stage<?, ?> stage, String key, String state, Consumer<List<Cell>> then) {
        StateSpec stored = Objects.requireNonNull(StoredState.of(stage).get(state));
        boolean isStamped = StoredExpiry.of(stage).containsKey(state);
        client.read(readOf(stage.name(), key, stored), result -> {
            if (result instanceof Result.Ok<ReadAnswer>(ReadAnswer answer)) {
                then.accept(cellsIn(answer, isStamped));
            }
        });
    }

    /** @param value empty to delete the cell */
    public Mend mend(Stage<?, ?> stage, String key, String state, Cell read, Optional<byte[]> value) {
        Mend mend = new Mend(
                stage.name(),
                Codecs.STRING.encode(key),
                "m" + sent.size(),
                "a test",
                state,
                read.at(),
                read.version(),
                value,
                JobSchema.formatsOf(Objects.requireNonNull(StoredState.of(stage).get(state))));
        sent.put(mend.id(), mend);
        for (int copy = dice.between(1, MOST_COPIES); copy > 0; copy--) {
            openCount++;
            long delayNanos = copy == 1 ? dice.uniform(0, 20 * Timeline.MILLIS) : dice.spread(1, 5 * Timeline.SECONDS);
            world.timeline().after(delayNanos, () -> send(mend));
        }
        return mend;
    }

    public boolean wasMade(String id) {
        return wasMade.getOrDefault(id, false);
    }

    public Optional<String> missing() {
        return openCount == 0 ? Optional.empty() : Optional.of(openCount + " mends have no verdict");
    }

    /** @param keepsRecords whether a stage does so for good; one that erases keys may have lost some */
    public void audit(Patience patience, Predicate<String> keepsRecords) {
        patience.await("the verdicts on mends", this::missing);
        Map<Key, Set<String>> made = new LinkedHashMap<>();
        for (Mend mend : sent.values()) {
            Set<String> ids = made.computeIfAbsent(
                    new Key(mend.stage(), Codecs.STRING.decode(mend.key(), 0, mend.key().length)),
                    _ -> new HashSet<>());
            if (wasMade(mend.id())) {
                ids.add(mend.id());
            }
        }
        made.forEach((key, ids) -> {
            if (hasStage.test(key.stage())) {
                openCount++;
                compareRecords(key, ids, keepsRecords.test(key.stage()));
            }
        });
        patience.await("the audit records of mends", this::missing);
    }

    private void compareRecords(Key key, Set<String> made, boolean hasAll) {
        client.read(readOf(key.stage(), key.key(), MendRule.RECORDS), result -> {
            if (!(result instanceof Result.Ok<ReadAnswer>(ReadAnswer answer))) {
                compareRecords(key, made, hasAll);
                return;
            }
            List<String> ids = cellsIn(answer, false).stream()
                    .map(cell ->
                            Mend.Audit.FORMAT.decode(cell.value().orElseThrow()).id())
                    .toList();
            if (Set.copyOf(ids).size() < ids.size() || !made.containsAll(ids) || (hasAll && !ids.containsAll(made))) {
                throw new Violation("P19", key + " has the audit records " + ids + ", but " + made + " were made");
            }
            if (!ids.isEmpty()) {
                world.coverage().reached(MendSituation.RECORDS_COMPARED);
            }
            openCount--;
        });
    }

    private void send(Mend mend) {
        if (!hasStage.test(mend.stage())) {
            openCount--;
            return;
        }
        client.mend(mend, result -> {
            if (result instanceof Result.Ok<Mend.Answer>(Mend.Answer answer)) {
                onVerdict(mend, answer);
            } else {
                world.coverage().reached(MendSituation.OUTCOME_UNKNOWN);
                world.timeline().after(Timeline.SECONDS / 2, () -> send(mend));
            }
        });
    }

    private void onVerdict(Mend mend, Mend.Answer answer) {
        openCount--;
        world.coverage().reached(MendSituation.valueOf(answer.verdict().name()));
        Boolean earlier = wasMade.put(mend.id(), answer.verdict().isMade());
        if (earlier != null && earlier != answer.verdict().isMade()) {
            throw new Violation("P19", "mend " + mend.id() + " was both made and refused; lastly " + answer);
        }
    }

    private static Request.Read readOf(String stage, String key, StateSpec stored) {
        return new Request.Read(
                stage, Codecs.STRING.encode(key), Optional.of(Selection.allOf(stored, Selection.MAX_CELLS)), false);
    }

    private static List<Cell> cellsIn(ReadAnswer answer, boolean isStamped) {
        List<Cell> cells = new ArrayList<>();
        for (CellReader cell = new CellReader().reset(answer.view().orElseThrow()); cell.next(); ) {
            byte[] value = Arrays.copyOfRange(cell.array(), cell.valueStart(), cell.valueStart() + cell.valueLength());
            int start = CellNames.stateLength(cell.name(), cell.nameLength());
            cells.add(new Cell(
                    Optional.of(Arrays.copyOfRange(cell.name(), start, cell.nameLength()))
                            .filter(at -> at.length > 0),
                    Mend.versionOf(value, 0, value.length),
                    Optional.ofNullable(
                            isStamped
                                    ? StoredExpiry.unstamp(value, 0, value.length)
                                            .value()
                                    : value)));
        }
        return cells;
    }
}
