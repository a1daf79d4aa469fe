package dev.tidewater.verify.sim;

import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.verify.sim.check.AlarmChecker;
import dev.tidewater.verify.sim.check.FenceChecker;
import dev.tidewater.verify.sim.check.MarkChecker;
import dev.tidewater.verify.sim.check.OwnershipChecker;
import dev.tidewater.verify.sim.check.Patience;
import dev.tidewater.verify.sim.check.ProgressChecker;
import dev.tidewater.verify.sim.check.RequestChecker;
import dev.tidewater.verify.sim.check.TwinChecker;
import dev.tidewater.verify.sim.clients.AlarmSenders;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Fault;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.faults.Nemesis;
import dev.tidewater.verify.sim.jobs.Alarms;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Weather.Mishap;
import dev.tidewater.verify.sim.world.World;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One seed's run of the {@link Alarms} job, through the same storms as a {@link LedgerSimulation}. */
final class AlarmSimulation extends Simulation {
    private static final Logger LOG = LoggerFactory.getLogger(AlarmSimulation.class);
    private static final long PATIENCE_NANOS = 60 * Timeline.SECONDS;

    /** The manual's wait for senders, and time for the timers that then fire to pass all stages. */
    private static final long SENDERS_NANOS = (45 + 5) * Timeline.SECONDS;

    private final Alarms.Timing timing;
    private final Cluster cluster;
    private final AlarmSenders senders;
    private final Nemesis nemesis;
    private final Operator operator;
    private final AlarmChecker checker;
    private final OwnershipChecker ownership;
    private final TwinChecker twins;

    private final RequestChecker requests = new RequestChecker(
            world.coverage(), (range, key) -> key.startsWith(Alarms.TIP) || scenario.isIn(range, key));

    /** The inputs' latest epoch that was seen while results were awaited, and when it was first seen. */
    private long inputEpoch;

    private long grantedNanos;

    private boolean clocksJitter;

    AlarmSimulation(long seed) {
        this(seed, false);
    }

    AlarmSimulation(long seed, boolean clocksJitter) {
        super(seed);
        this.clocksJitter = clocksJitter;
        Dice dice = world.dice();
        timing = new Alarms.Timing(
                dice.chance(0.1) ? 0 : dice.spread(10, 1000),
                dice.chance(0.3) ? dice.spread(20, 1500) : 0,
                dice.spread(50, 3000));
        cluster = new Cluster(world, scenario, broken -> Alarms.job(timing, scenario.partitioner(), broken));
        senders = new AlarmSenders(world, scenario, timing, cluster.kafka());
        nemesis = new Nemesis(world, scenario, cluster);
        operator = new Operator(world, scenario, cluster, nemesis::lastMove);
        checker = new AlarmChecker(timing);
        ownership = new OwnershipChecker(world.coverage(), nemesis::onMove);
        twins = new TwinChecker(timeline(), cluster, ownership);
    }

    @Override
    void play() {
        LOG.info("seed {}: {} {}", seed, timing, scenario);
        cluster.kafka().observe(new FenceChecker(world.coverage(), ownership));
        cluster.kafka().observe(checker);
        cluster.kafka().observe(new MarkChecker(scenario));
        cluster.tap(requests::watch);
        storm();
        calm();
    }

    private void storm() {
        cluster.start();
        senders.start();
        operator.start();
        nemesis.start();
        if (timing.idleMillis() > 0) {
            // Its partitions then seem idle, and are not.
            timeline()
                    .after(
                            world.dice().uniform(0, scenario.stormNanos()),
                            () -> nemesis.strikeNow(Fault.DEPOSE_BROKER));
        }
        twins.start();
        jitter();
        if (world.dice().chance(0.1)) {
            overloadTheServices();
        }
        timeline().runFor(scenario.stormNanos());
        senders.stop();
        if (timing.idleMillis() == 0 && world.dice().chance(0.5)) {
            // All that is pending falls due at once, among moves and faults.
            senders.endTime();
            timeline().runFor(scenario.stormNanos() / 4);
        }
    }

    /** A timer that has been found due may then wait for state, and go on when the clock says that it is not. */
    private void jitter() {
        if (clocksJitter) {
            cluster.workers()
                    .forEach(worker ->
                            worker.loop().setWallSkewMillis(-world.dice().uniform(0, 200)));
            timeline().after(world.dice().uniform(0, 40 * Timeline.MILLIS), this::jitter);
        }
    }

    /** Requests are then waiting for their places when a range is released. */
    private void overloadTheServices() {
        timeline().after(scenario.stormNanos(), world.weather().raise(Mishap.SERVICE_SLOW, 1));
        senders.rush(scenario.stormNanos() / 2);
    }

    private void calm() {
        LOG.info("the faults stop");
        clocksJitter = false;
        operator.stop();
        nemesis.stop();
        timeline().runFor(world.dice().uniform(0, 3 * Timeline.SECONDS));
        boolean blackout = world.dice().chance(0.5);
        for (Machine machine : cluster.machines()) {
            machine.loop().setWallSkewMillis(0);
            if (blackout) {
                machine.losePower();
                machine.disk().wipe();
                cluster.boot(machine);
            }
        }
        if (timing.idleMillis() == 0 && world.dice().chance(0.15)) {
            loseJournal();
        }
        // Where partitions go idle, that alone must bring everything to an end.
        if (timing.idleMillis() == 0) {
            senders.endTime();
        }
        awaitResults(senders.sent());
    }

    /** The journal goes while all that is pending falls due, and records are on their way between the stages. */
    private void loseJournal() {
        ProgressChecker progress = new ProgressChecker(world, scenario, cluster, operator::status);
        timeline().runFor(2 * World.LONGEST_DELAY_NANOS);
        progress.await(
                "the moves to end",
                () -> operator.status()
                                .filter(job -> job.plan().finished()
                                        && job.workers().size()
                                                == cluster.workers().size())
                                .isPresent()
                        ? Optional.empty()
                        : Optional.of("they have not"));
        twins.awaitAnotherJournal();
        new Losses(world, scenario, cluster, progress, operator).loseJournalUnderLiveWorkers(senders::endTime);
    }

    private void awaitResults(List<Alarms.Sent> log) {
        boolean isLate = outwait(PATIENCE_NANOS, log).isPresent();
        if (isLate && timing.idleMillis() > 0) {
            checker.requireEveryCall(log);
            // A range's new owner must wait for senders before its partition goes idle.
            long waitNanos = SENDERS_NANOS + timing.idleMillis() * Timeline.MILLIS;
            outwait(grantedNanos + waitNanos - timeline().now(), log);
        }
        // Anything that comes twice has time to show.
        timeline().runFor(2 * scenario.settings().failureTimeout().toNanos());
        checker.audit(log);
        // Where partitions go idle, a call that a failure undoes can come at another point when it is made again.
        if (timing.idleMillis() == 0) {
            requests.audit(checker::isInTheDiary);
        }
    }

    private Optional<String> outwait(long nanos, List<Alarms.Sent> log) {
        return new Patience(world, cluster, nanos, 500 * Timeline.MILLIS).outwait(() -> {
            long latest =
                    operator.status().map(AlarmSimulation::latestInputEpochIn).orElse(0L);
            if (latest > inputEpoch) {
                inputEpoch = latest;
                grantedNanos = timeline().now();
            }
            return checker.missing(log);
        });
    }

    private static long latestInputEpochIn(JobStatus job) {
        return job.ranges().stream()
                .filter(range ->
                        job.stages().stream().anyMatch(stage -> stage.senders().isEmpty() && stage.has(range.range())))
                .mapToLong(range -> range.epoch().number())
                .max()
                .orElse(0);
    }
}
