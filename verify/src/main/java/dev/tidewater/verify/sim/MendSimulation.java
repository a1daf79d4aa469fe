package dev.tidewater.verify.sim;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.protocol.Mend;
import dev.tidewater.verify.sim.check.CreditChecker;
import dev.tidewater.verify.sim.check.Patience;
import dev.tidewater.verify.sim.check.RequestChecker;
import dev.tidewater.verify.sim.clients.Mender;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.jobs.Credits;
import dev.tidewater.verify.sim.jobs.Ledger;
import dev.tidewater.verify.sim.ports.SimLoop;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** One seed's run of the {@link Credits} job through a storm, in which an operator mends the keys that events are changing. */
final class MendSimulation extends StormSimulation {
    private static final int MAX_KEYS = 30;
    private static final int MAX_MENDS = 300;

    private final Cluster cluster = new Cluster(world, scenario, _ -> Credits.job(scenario.partitioner()));
    private final Stage<?, ?> stage = cluster.job().stages().getFirst();
    private final CreditChecker checker = new CreditChecker();
    private final Mender mender = new Mender(world, cluster.connect(new SimLoop(world, "mender")));
    private long sent;

    MendSimulation(long seed) {
        super(seed);
    }

    @Override
    void play() {
        // It finds a request that is made twice, as it would be if a mend came between it and its call's turn.
        cluster.tap(new RequestChecker(world.coverage(), scenario::isIn)::watch);
        playStorm(
                cluster,
                (partition, _, entry) -> checker.check(partition, entry),
                () -> mender.missing().or(() -> checker.missing(mender::wasMade)));
        mender.audit(new Patience(world, cluster, 60 * Timeline.SECONDS, 250 * Timeline.MILLIS), _ -> true);
    }

    /** State with a time to live blocks a worker whose clock is wrong, so that fault must end too. */
    @Override
    void sendLast() {
        cluster.machines().forEach(machine -> machine.loop().setWallSkewMillis(0));
    }

    @Override
    void sendBurst() {
        for (int left = dice.between(1, 7); left > 0; left--) {
            String key = drawKey();
            Entry record = new Entry(Codecs.STRING.encode(key), Codecs.LONG.encode(++sent), List.of());
            checker.onSent(key, sent);
            cluster.kafka()
                    .partitions(Ledger.INPUT)
                    .get(scenario.partitionOf(key))
                    .produce(List.of(record), timeline().wallMillis(), 0);
        }
        if (dice.chance(8.0 * MAX_MENDS / scenario.events())) {
            String key = drawKey();
            String state = dice.pick(List.of(Credits.BALANCE.name(), Credits.SLOTS.name(), Credits.LEASED.name()));
            mender.read(stage, key, state, cells -> mend(key, state, cells));
        }
    }

    private String drawKey() {
        return "k" + dice.skewed(Math.min(scenario.keys(), MAX_KEYS), scenario.skew());
    }

    private void mend(String key, String state, List<Mender.Cell> cells) {
        Optional<Long> slot =
                Optional.of((long) dice.below(Credits.SLOT_COUNT)).filter(_ -> state.equals(Credits.SLOTS.name()));
        Optional<byte[]> at = slot.map(Codecs.LONG::encode);
        Mender.Cell read = cells.stream()
                .filter(cell -> Arrays.equals(cell.at().orElse(null), at.orElse(null)))
                .findAny()
                .orElse(new Mender.Cell(at, Mend.NONE, Optional.empty()));
        Optional<Long> written = Optional.of((long) dice.below(Credits.CIRCLE)).filter(_ -> dice.chance(0.8));
        checker.onMend(
                mender.mend(stage, key, state, read, written.map(Codecs.LONG::encode))
                        .id(),
                slot.map(Credits::cellOfSlot).orElse(state),
                read.value().map(bytes -> Codecs.LONG.decode(bytes, 0, bytes.length)),
                written);
    }
}
