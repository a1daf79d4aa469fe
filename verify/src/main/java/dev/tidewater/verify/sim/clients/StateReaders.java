package dev.tidewater.verify.sim.clients;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Selection;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.verify.sim.check.ReadChecker;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.jobs.Ledger;
import dev.tidewater.verify.sim.jobs.LedgerOracle.History;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.SaveSituation;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Violation;
import dev.tidewater.verify.sim.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads the {@link Ledger}'s state by name through any node, and holds each answer to the same promises as a view. */
public final class StateReaders {
    private static final JobSchema.Formats ANY = new JobSchema.Formats("", List.of());

    private final World world;
    private final Dice dice;
    private final Cluster cluster;
    private final LedgerSenders senders;
    private final ReadChecker checker;
    private boolean stopped;

    public StateReaders(World world, Cluster cluster, LedgerSenders senders, ReadChecker checker) {
        this.world = world;
        this.dice = world.dice().fork();
        this.cluster = cluster;
        this.senders = senders;
        this.checker = checker;
    }

    public void start() {
        Machine machine = dice.pick(cluster.machines());
        Client client = machine.client();
        if (client != null) {
            machine.loop().run(() -> readSomething(client, senders.someKey()));
        }
        world.timeline().after(dice.uniform(0, 100 * Timeline.MILLIS), () -> {
            if (!stopped) {
                start();
            }
        });
    }

    public void stop() {
        stopped = true;
    }

    private void readSomething(Client client, History key) {
        if (dice.chance(0.5)) {
            byte[] name = CellNames.startOf(Ledger.LAST.name());
            read(
                    client,
                    key,
                    new Selection(name, CellNames.after(name), 1, ANY),
                    count -> Optional.of(
                            count == 0
                                    ? List.of()
                                    : List.of(cell(
                                            name,
                                            Ledger.Line.CODEC.encode(key.versions()
                                                    .get(count - 1)
                                                    .line())))));
            return;
        }
        long from = dice.between(-5, 100);
        long until = from + dice.between(0, 200);
        int limit = dice.between(1, 50);
        // The oracle keeps only the latest map.
        read(
                client,
                key,
                new Selection(slot(from), slot(until), limit, ANY),
                count -> count == key.versions().size()
                        ? Optional.of(slotsOf(key, from, until, limit))
                        : Optional.empty());
    }

    private void read(
            Client client, History key, Selection cells, Function<Integer, Optional<List<String>>> cellsAfter) {
        boolean allowStale = dice.chance(0.3);
        Consumer<ReadAnswer> check = checker.begin(key, allowStale);
        client.read(
                new Request.Read(Ledger.INPUT, Codecs.STRING.encode(key.key()), Optional.of(cells), allowStale),
                result -> {
                    if (result instanceof Result.Ok<ReadAnswer>(ReadAnswer answer) && !stopped) {
                        world.coverage().reached(SaveSituation.NAMED_STATE_READ);
                        int count = key.countAt(answer);
                        List<String> found = cellsIn(answer.view().orElseThrow());
                        cellsAfter
                                .apply(count)
                                .filter(due -> !due.equals(found))
                                .ifPresent(due -> {
                                    throw new Violation(
                                            "P3",
                                            cells.state() + " of " + key.key() + " reads " + found + ", not " + due);
                                });
                        Optional<byte[]> view = count == 0
                                ? Optional.empty()
                                : Optional.of(key.versions().get(count - 1).view());
                        check.accept(new ReadAnswer(view, answer.epoch(), answer.offset(), answer.partition()));
                    }
                });
    }

    private static List<String> slotsOf(History key, long from, long until, int limit) {
        List<String> cells = new ArrayList<>();
        for (Map.Entry<Long, byte[]> entry : key.state().state(Ledger.SLOTS).entries(from, until)) {
            if (cells.size() <= limit) {
                cells.add(cell(slot(entry.getKey()), cells.size() == limit ? null : entry.getValue()));
            }
        }
        return cells;
    }

    private static List<String> cellsIn(byte[] bytes) {
        List<String> cells = new ArrayList<>();
        for (CellReader cell = new CellReader().reset(bytes); cell.next(); ) {
            cells.add(cell(
                    cell.copyName(),
                    cell.isDeletion() ? null : Arrays.copyOfRange(bytes, cell.valueStart(), cell.end())));
        }
        return cells;
    }

    private static String cell(byte[] name, byte @Nullable [] value) {
        return HexFormat.of().formatHex(name)
                + (value == null ? " is next" : "=" + HexFormat.of().formatHex(value));
    }

    private static byte[] slot(long slot) {
        return new ByteWriter(16)
                .write(CellNames.startOf(Ledger.SLOTS.name()))
                .write(Codecs.LONG.encode(slot))
                .toArray();
    }
}
