package dev.tidewater.verify.sim.faults;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;

import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.protocol.StoreMarker;
import dev.tidewater.engine.protocol.WorkerInfo;
import dev.tidewater.engine.worker.GracefulShutdown;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Fault;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Move;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.ports.SimKafka;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Situation;
import dev.tidewater.verify.sim.world.Weather;
import dev.tidewater.verify.sim.world.Weather.Mishap;
import dev.tidewater.verify.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out faults, and ends each after a while: some well within the failure timeout, some long after it. */
final class Sabotage {
    private static final Logger LOG = LoggerFactory.getLogger(Sabotage.class);
    private static final long MAX_SKEW_MILLIS = 100 * 3_600_000;

    private final World world;
    private final Dice dice;
    private final Cluster cluster;
    private final Supplier<Optional<Move>> lastMove;
    private final long failureTimeoutNanos;
    private final List<Runnable> remedies = new ArrayList<>();

    Sabotage(World world, Scenario scenario, Cluster cluster, Supplier<Optional<Move>> lastMove) {
        this.world = world;
        this.dice = world.dice().fork();
        this.cluster = cluster;
        this.lastMove = lastMove;
        this.failureTimeoutNanos = scenario.settings().failureTimeout().toNanos();
    }

    void inflict(Fault fault, Machine victim) {
        LOG.info("fault {}, near {}", fault, victim);
        Set<String> host = Set.of(victim.host());
        switch (fault) {
            case KILL -> crash(victim, false);
            case POWER_LOSS -> crash(victim, true);
            case PAUSE -> pause(victim);
            case KILL_OLD_OWNER -> crash(owner(Move::from, victim));
            case KILL_NEW_OWNER -> crash(owner(Move::to, victim));
            case KILL_BOTH_OWNERS -> {
                crash(owner(Move::from, victim));
                crash(owner(Move::to, victim));
            }
            case KILL_A_THIRD -> sample(cluster.workers(), 1 / 3.0).forEach(this::crash);
            case KILL_ALL_WORKERS -> cluster.workers().forEach(this::crash);
            case TERMINATE_WORKERS -> {
                terminate(victim);
                sample(cluster.workers(), dice.pick(List.of(0.0, 0.4, 1.0))).forEach(this::terminate);
            }
            case KILL_CONTROLLER -> crash(controllerNear(victim));
            case KILL_EVERYTHING -> cluster.machines().forEach(this::crash);
            case PAUSE_CONTROLLER -> pause(controllerNear(victim));
            case IMPOSTOR -> impersonate(victim);
            case CUT_OLD_FROM_NEW_OWNER ->
                cut(hosts(List.of(owner(Move::from, victim))), hosts(List.of(owner(Move::to, victim))));
            case CUT_FROM_CONTROLLERS -> cut(host, hosts(cluster.controllers()));
            case CUT_FROM_PEERS -> cut(host, hosts(cluster.workers()));
            case CUT_FROM_KAFKA -> cut(host, Set.of(Weather.KAFKA));
            case CUT_FROM_STORE -> endLater("store cut", world.weather().cut(host, Set.of(Weather.STORE)));
            case CUT_FROM_EVERYTHING -> {
                cut(host, hosts(cluster.machines()));
                cut(host, Set.of(Weather.KAFKA, Weather.STORE));
            }
            case KEEP_OWNER_IN_THE_DARK -> keepInTheDark(owner(Move::to, victim));
            case SPLIT_NETWORK -> {
                List<Machine> side = sample(cluster.machines(), 0.5);
                List<Machine> rest = new ArrayList<>(cluster.machines());
                rest.removeAll(side);
                cut(hosts(side), hosts(rest));
            }
            case FALSE_DISCONNECT -> victim.resetConnections();
            case FLAKY_NETWORK -> raise(Mishap.MESSAGE_LOST, Mishap.MESSAGE_LATE, Mishap.MESSAGE_DOUBLED);
            case FLAKY_KAFKA ->
                raise(Mishap.REQUEST_LOST, Mishap.REQUEST_LATE, Mishap.ANSWER_LOST, Mishap.REPLICATION_SLOW);
            case SLOW_KAFKA -> endLater("slow Kafka", SlowKafka.slowDown(world, dice, 2 * failureTimeoutNanos));
            case KAFKA_QUOTA ->
                endLater(
                        "the quota",
                        world.weather()
                                .slowness()
                                .throttle(
                                        hosts(sample(cluster.machines(), 0.6)),
                                        dice.spread(10 * MILLIS, 2 * failureTimeoutNanos)));
            case LOSE_BROKER -> endLater("broker loss", someBroker().lose());
            case DEPOSE_BROKER -> endLater("deposed broker", someBroker().depose());
            case STALL_OUTPUT_PARTITION ->
                endLater(
                        "the stall of an output",
                        OutputStall.begin(dice, cluster).end());
            case PAUSE_BROKER -> endLater("broker pause", someBroker().pause());
            case LOSE_BROKER_WITH_TAIL -> {
                SimKafka.Broker broker = someBroker();
                Runnable resume = broker.stallReplication();
                endLater("stalled replication", () -> {
                    broker.lose().run();
                    resume.run();
                });
            }
            case FOREIGN_RECORDS -> {
                scribbleIn(Cluster.TOPICS.control());
                scribbleIn(Cluster.TOPICS.journal());
            }
            case STORE_DOWN -> endLater("store outage", world.weather().raise(Mishap.STORE_ERROR, 1));
            case FLAKY_STORE -> raise(Mishap.STORE_ERROR, Mishap.STORE_SLOW, Mishap.STORE_UNSURE);
            case FLIP_STORED_BITS -> endLater("stored damage", cluster.store().flipBits());
            case LOSE_OBJECTS ->
                endLater(
                        "the loss of objects",
                        cluster.store()
                                .lose(cluster.store().runs().stream()
                                        .filter(_ -> dice.chance(0.3))
                                        .toList()));
            case WRONG_STORE -> swapStore(victim);
            case SLOW_MACHINE ->
                endLater(
                        "the slowness of " + victim,
                        dice.pick(List.of(SlowMachine.values())).afflict(world, victim));
            case DISK_FULL -> endLater("full disk", victim.disk().fill());
            case DISK_TOO_SMALL ->
                endLater(
                        "small disk",
                        victim.disk().limitTo(dice.uniform(0, victim.disk().usedBytes() + 1)));
            case FLAKY_DISKS -> raise(Mishap.DISK_ERROR, Mishap.DISK_MISWRITE);
            case FLIP_LOCAL_BITS -> victim.disk().flipBits();
            case SLOW_TASKS -> {
                raise(Mishap.TASK_LATE);
                raise(Mishap.SERVICE_SLOW);
            }
            case CLOCK_JUMP ->
                victim.loop().setWallSkewMillis(dice.spread(10, MAX_SKEW_MILLIS) * (dice.chance(0.5) ? 1 : -1));
            case BREAK_JOB -> endLater("broken job", cluster.breakJob());
        }
    }

    void endAll() {
        List<Runnable> left = List.copyOf(remedies);
        remedies.clear();
        left.forEach(Runnable::run);
    }

    private void crash(Machine machine) {
        crash(machine, dice.chance(0.4));
    }

    private void crash(Machine machine, boolean powerLoss) {
        if (!machine.alive()) {
            return;
        }
        LOG.info("{} {}", machine, powerLoss ? "loses power" : "is killed");
        if (powerLoss) {
            machine.losePower();
        } else {
            machine.kill();
        }
        endLater("the outage of " + machine, () -> restart(machine));
    }

    private void terminate(Machine machine) {
        Duration patience = Duration.ofNanos(dice.spread(failureTimeoutNanos, 10 * failureTimeoutNanos));
        machine.terminate(patience, outcome -> {
            world.coverage()
                    .reached(
                            outcome == GracefulShutdown.Outcome.DRAINED
                                    ? Situation.DRAINED_ON_SIGTERM
                                    : Situation.EXITED_UNDRAINED);
            world.timeline().after(dice.spread(MILLIS, failureTimeoutNanos), () -> restart(machine));
        });
    }

    private void restart(Machine machine) {
        List<Machine> peers = machine.workerId() == null ? cluster.controllers() : cluster.workers();
        boolean othersLeft = peers.stream().anyMatch(peer -> peer.alive() && !peer.equals(machine));
        if (othersLeft && dice.chance(0.2)) {
            machine.retire();
            return;
        }
        switch (dice.below(3)) {
            case 0 -> {
                world.coverage().reached(Situation.RESTART_WITH_OLD_DISK);
                if (machine.alive()) {
                    // A blackout has started it meanwhile, and no disk turns into an older one under a running process.
                    LOG.info("{} loses power again, to come back with an old disk", machine);
                    machine.losePower();
                }
                machine.disk().restoreImage();
            }
            case 1 -> {
                world.coverage().reached(Situation.RESTART_WITH_EMPTY_DISK);
                machine.disk().wipe();
            }
            default -> machine.disk().takeImage();
        }
        cluster.boot(machine);
    }

    private void pause(Machine machine) {
        boolean suspended = dice.chance(0.3);
        LOG.info("{} is {}", machine, suspended ? "suspended" : "paused");
        machine.disk().takeImage();
        endLater(
                "the pause of " + machine,
                suspended ? machine.loop().suspend() : machine.loop().pause());
    }

    private void impersonate(Machine victim) {
        String id = victim.workerId();
        if (id != null) {
            cluster.addWorker(id);
            endLater("the second " + id, () -> {
                List<Machine> namesakes = cluster.workers().stream()
                        .filter(machine -> id.equals(machine.workerId()))
                        .toList();
                if (namesakes.size() > 1) {
                    dice.pick(namesakes).retire();
                }
            });
        }
    }

    /**
     * No node can tell the store from a copy that has the last marker it heard of, so this copy's marker is older than any. And
     * until there is a second marker, the job may yet take whichever store its leader has.
     */
    private void swapStore(Machine victim) {
        NavigableMap<String, byte[]> other = cluster.store().copy();
        List<StoreMarker> markers = other.keySet().stream()
                .flatMap(name -> StoreMarker.parse(name).stream())
                .toList();
        if (markers.stream().noneMatch(marker -> marker.number() > 1)) {
            return;
        }
        if (dice.chance(0.5)) {
            other.clear();
        } else {
            world.coverage().reached(Situation.STALE_COPY_MOUNTED);
            markers.forEach(marker -> other.remove(marker.name()));
            other.put(new StoreMarker(markers.getFirst().prefix(), 0, 0).name(), new byte[0]);
        }
        endLater("the wrong store of " + victim, cluster.store().mountReplica(victim.host(), other));
    }

    private void scribbleIn(String topic) {
        for (SimPartition partition : cluster.kafka().partitions(topic)) {
            Entry record = new Entry(null, dice.chance(0.2) ? null : new byte[dice.below(20)], List.of());
            partition.writeStray(record);
        }
    }

    private void keepInTheDark(Machine machine) {
        Set<String> informers = new HashSet<>(hosts(cluster.controllers()));
        informers.add(Weather.KAFKA);
        endLater("the darkness of " + machine, world.weather().cut(informers, Set.of(machine.host())));
    }

    /** One way, the other way, or both. */
    private void cut(Set<String> one, Set<String> other) {
        int ways = dice.below(4);
        Runnable mendThere = ways == 0 ? () -> {} : world.weather().cut(one, other);
        Runnable mendBack = ways == 1 ? () -> {} : world.weather().cut(other, one);
        LOG.info("cutting {} {} {}", one, ways == 0 ? "<-" : ways == 1 ? "->" : "<->", other);
        endLater("the cut of " + one, () -> {
            mendThere.run();
            mendBack.run();
        });
    }

    private void raise(Mishap... mishaps) {
        for (Mishap mishap : mishaps) {
            if (mishaps.length == 1 || dice.chance(0.6)) {
                endLater(mishap.name(), world.weather().raise(mishap, dice.spread(20, 600) / 1000.0));
            }
        }
    }

    private void endLater(String what, Runnable remedy) {
        Runnable end = () -> {
            LOG.info("ending {}", what);
            remedy.run();
        };
        remedies.add(end);
        long nanos = dice.chance(0.3)
                ? dice.spread(5 * MILLIS, failureTimeoutNanos)
                : dice.spread(failureTimeoutNanos, 4 * failureTimeoutNanos);
        world.timeline().after(nanos, () -> {
            if (remedies.remove(end)) {
                end.run();
            }
        });
    }

    private Machine owner(Function<Move, WorkerInfo> side, Machine otherwise) {
        return lastMove.get()
                .flatMap(move -> cluster.machineAt(side.apply(move).address()))
                .orElse(otherwise);
    }

    private Machine controllerNear(Machine victim) {
        return victim.workerId() == null ? victim : dice.pick(cluster.controllers());
    }

    private SimKafka.Broker someBroker() {
        return cluster.kafka().broker(dice.below(SimKafka.BROKERS));
    }

    private List<Machine> sample(List<Machine> machines, double share) {
        return machines.stream().filter(_ -> dice.chance(share)).toList();
    }

    private static Set<String> hosts(Collection<Machine> machines) {
        return machines.stream().map(Machine::host).collect(Collectors.toSet());
    }
}
