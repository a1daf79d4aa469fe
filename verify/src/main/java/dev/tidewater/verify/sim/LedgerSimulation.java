package dev.tidewater.verify.sim;

import dev.tidewater.api.Header;
import dev.tidewater.api.Job;
import dev.tidewater.api.OnFailure;
import dev.tidewater.engine.controller.autoscale.Scaling;
import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.problem.InputProblem;
import dev.tidewater.verify.sim.check.Audit;
import dev.tidewater.verify.sim.check.ContainmentChecker;
import dev.tidewater.verify.sim.check.ExactlyOnceChecker;
import dev.tidewater.verify.sim.check.FenceChecker;
import dev.tidewater.verify.sim.check.GroupOffsetChecker;
import dev.tidewater.verify.sim.check.HealthChecker;
import dev.tidewater.verify.sim.check.IdReader;
import dev.tidewater.verify.sim.check.OrderChecker;
import dev.tidewater.verify.sim.check.OwnershipChecker;
import dev.tidewater.verify.sim.check.ProgressChecker;
import dev.tidewater.verify.sim.check.ReadChecker;
import dev.tidewater.verify.sim.check.RequestChecker;
import dev.tidewater.verify.sim.check.ResumptionChecker;
import dev.tidewater.verify.sim.check.ScanChecker;
import dev.tidewater.verify.sim.check.TwinChecker;
import dev.tidewater.verify.sim.check.WorkingSetChecker;
import dev.tidewater.verify.sim.clients.LedgerSenders;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.clients.Readers;
import dev.tidewater.verify.sim.clients.Scanners;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Fault;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Move;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.faults.LateParts;
import dev.tidewater.verify.sim.faults.LongAbsence;
import dev.tidewater.verify.sim.faults.Nemesis;
import dev.tidewater.verify.sim.faults.SlowKafka;
import dev.tidewater.verify.sim.jobs.Ledger;
import dev.tidewater.verify.sim.jobs.LedgerOracle;
import dev.tidewater.verify.sim.jobs.LedgerResult;
import dev.tidewater.verify.sim.ports.SimKafka;
import dev.tidewater.verify.sim.world.Situation;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One seed's run of the {@link Ledger}: a storm of load, orders and faults, then calm, in which the job must prove that it lost nothing. */
final class LedgerSimulation extends Simulation {
    private static final Logger LOG = LoggerFactory.getLogger(LedgerSimulation.class);

    private enum Story {
        WHOLE,
        GROWTH,
        OUTPUTS,
        STALLS,
        OUTPUT_IDS,
        MAINTENANCE,
        PARTS,
        SLOW_COPIES,
        CALM_COPIES,
        WORKING_SETS,
        SCANS
    }

    private final Story story;
    private final Cluster cluster;
    private final LedgerOracle oracle = new LedgerOracle();
    private final LedgerSenders senders;
    private final Nemesis nemesis;
    private final Operator operator;
    private final Readers readers;
    private final ExactlyOnceChecker exactlyOnce;
    private final OrderChecker order;
    private final ReadChecker reads;
    private final OwnershipChecker ownership;
    private final FenceChecker fences;
    private final ProgressChecker progress;
    private final HealthChecker health;
    private final TwinChecker twins;
    private final Losses losses;
    private final ResumptionChecker resumptions;
    private final IdReader idReader = new IdReader(world.coverage());
    private final RequestChecker requests = new RequestChecker(world.coverage(), scenario::isIn);

    LedgerSimulation(long seed) {
        this(seed, Story.WHOLE);
    }

    /** Goes straight to the {@link OutputTrial}, which few seeds of the whole story reach. */
    static LedgerSimulation ofOutputs(long seed) {
        return new LedgerSimulation(seed, Story.OUTPUTS);
    }

    /** The same for the {@link StallTrial}. */
    static LedgerSimulation ofStalls(long seed) {
        return new LedgerSimulation(seed, Story.STALLS);
    }

    /** Ends with a growth of the input, which few seeds of the whole story do. */
    static LedgerSimulation ofGrowth(long seed) {
        return new LedgerSimulation(seed, Story.GROWTH);
    }

    static LedgerSimulation ofOutputsWithIds(long seed) {
        return new LedgerSimulation(seed, Story.OUTPUT_IDS);
    }

    static LedgerSimulation ofParts(long seed) {
        return new LedgerSimulation(seed, Story.PARTS);
    }

    static LedgerSimulation ofCalmCopies(long seed) {
        return new LedgerSimulation(seed, Story.CALM_COPIES);
    }

    static LedgerSimulation ofSlowCopies(long seed) {
        return new LedgerSimulation(seed, Story.SLOW_COPIES);
    }

    static LedgerSimulation ofMaintenance(long seed) {
        return new LedgerSimulation(seed, Story.MAINTENANCE);
    }

    /** Goes straight to failovers that restore a saved working set, which few seeds of the whole story have. */
    static LedgerSimulation ofWorkingSets(long seed) {
        return new LedgerSimulation(seed, Story.WORKING_SETS);
    }

    static LedgerSimulation ofScans(long seed) {
        return new LedgerSimulation(seed, Story.SCANS);
    }

    private LedgerSimulation(long seed, Story story) {
        super(
                seed,
                switch (story) {
                    case WORKING_SETS -> Scenario::drawWithWorkingSets;
                    case SLOW_COPIES -> Scenario::drawWithSlowCopies;
                    case CALM_COPIES -> dice -> Scenario.drawWithSlowCopies(dice, /* oddsOfNoFault= */ 1);
                    default -> Scenario::draw;
                });
        this.story = story;
        cluster = story == Story.OUTPUT_IDS
                ? new Cluster(world, scenario, this::jobWithIds)
                : new Cluster(world, scenario);
        cluster.operate(Scaling.MANUAL.followingGrowth(followsGrowth()), Duration.ZERO);
        if (seed % 3 == 0 && cluster.startedAtLatestLevel()) {
            cluster.reportAsInALargeFleet();
        }
        senders = new LedgerSenders(world, scenario, cluster.kafka(), oracle);
        nemesis = new Nemesis(world, scenario, cluster);
        operator = new Operator(world, scenario, cluster, nemesis::lastMove);
        exactlyOnce = new ExactlyOnceChecker(oracle);
        order = new OrderChecker(scenario.outputPartitions());
        resumptions = new ResumptionChecker(world.coverage(), cluster.kafka(), exactlyOnce);
        ownership = new OwnershipChecker(world.coverage(), this::onMove);
        ownership.excuse(cluster::hasReplaced);
        fences = new FenceChecker(world.coverage(), ownership);
        reads = new ReadChecker(oracle, ownership::mayShow);
        progress = new ProgressChecker(world, scenario, cluster, operator::status);
        health = new HealthChecker(world, scenario, cluster, ownership, operator::status);
        twins = new TwinChecker(world.timeline(), cluster, ownership);
        readers = new Readers(world, cluster, senders, reads);
        losses = new Losses(world, scenario, cluster, progress, operator);
    }

    @Override
    void play() {
        switch (story) {
            case WHOLE -> playWhole();
            case GROWTH -> playUpToAGrowth();
            case OUTPUTS, OUTPUT_IDS -> playOnlyOutputs();
            case MAINTENANCE -> playOnlyMaintenance();
            case PARTS -> playInParts();
            case SLOW_COPIES, CALM_COPIES -> playOnlyAStorm();
            case STALLS -> playOnlyStalls();
            case SCANS -> playWithScans();
            case WORKING_SETS -> playOnlyFailovers();
        }
    }

    private void playWhole() {
        storm(scenario.stormNanos());
        calm();
        blackout();
        if (world.dice().chance(0.05)) {
            stallOutputs();
        }
        if (world.dice().chance(0.15)) {
            loseRuns();
        }
        if (world.dice().chance(0.1)) {
            loseAKafkaTopic();
            return;
        }
        if (world.dice().chance(0.2)) {
            harmOutputs();
        }
        if (world.dice().chance(0.05)) {
            growInput();
        }
    }

    private void playWithScans() {
        Scanners scanners = new Scanners(world, cluster, oracle, new ScanChecker(oracle, reads));
        scanners.start();
        playOnlyAStorm();
        scanners.stop();
        scanners.audit(operator.client(), progress);
        blackout();
        scanners.scanAcross(operator.client(), progress, this::growInput);
        scanners.audit(operator.client(), progress);
    }

    private void playUpToAGrowth() {
        storm(scenario.stormNanos());
        calm();
        blackout();
        growInput();
    }

    /** The limits are lowered while the job runs, from when its feature level allows for parts. */
    private void playInParts() {
        LateParts lateParts = new LateParts(world, cluster.kafka());
        cluster.kafka().observe(lateParts);
        if (!scenario.faults().isEmpty()) {
            lateParts.holdOneFor(5 * scenario.settings().failureTimeout().toNanos());
        }
        cluster.kafka().readFromFollowers();
        fences.listen(event -> {
            if (event instanceof ControlEvent.FeatureLevelRaised) {
                limitMessages();
            }
        });
        if (cluster.startedAtLatestLevel()) {
            limitMessages();
        }
        new GroupOffsetChecker(timeline(), ownership, operator::status).start();
        storm(scenario.stormNanos());
        lateParts.stop();
        calm();
        blackout();
    }

    private void playOnlyAStorm() {
        storm(scenario.stormNanos());
        calm();
    }

    private void limitMessages() {
        cluster.kafka()
                .setMaxMessageBytes(Cluster.TOPICS.control(), (int) world.dice().spread(600, 2_000));
        cluster.kafka()
                .setMaxMessageBytes(Cluster.TOPICS.journal(), (int) world.dice().spread(1_100, 8_000));
    }

    private Job jobWithIds(BooleanSupplier broken) {
        boolean alwaysBroken = scenario.onFailure() == OnFailure.DEAD_LETTER;
        return Ledger.jobWithIds(
                scenario.partitioner(), scenario.onFailure(), () -> alwaysBroken || broken.getAsBoolean());
    }

    private void playOnlyOutputs() {
        comeToRest();
        harmOutputs();
    }

    private void playOnlyStalls() {
        comeToRest();
        stallOutputs();
    }

    /** A finisher trusts a floor only at the latest feature level, which some seeds have yet to reach. */
    private void playOnlyMaintenance() {
        comeToRest();
        MaintenanceTrial trial = new MaintenanceTrial(world, scenario, cluster, senders, this::settleAndAudit);
        for (int rounds = cluster.startedAtLatestLevel() ? 2 : 0; rounds > 0; rounds--) {
            trial.moveEmptyOutputs();
        }
    }

    private void comeToRest() {
        storm(Timeline.SECONDS);
        operator.stop();
        nemesis.stop();
        senders.stop();
        health.expectTrouble();
        settleAndAudit();
    }

    /** Kafka is far away, so a new owner has its runs well before the spans that it must read from a journal. */
    private void playOnlyFailovers() {
        Runnable cure = world.weather()
                .slowness()
                .moveBrokersAway(world.dice().uniform(10 * Timeline.MILLIS, 60 * Timeline.MILLIS));
        storm(0);
        while (timeline().now() < scenario.stormNanos()) {
            timeline().runFor(world.dice().uniform(3 * Timeline.SECONDS, 5 * Timeline.SECONDS));
            nemesis.strikeNow(Fault.KILL_ALL_WORKERS);
        }
        timeline().runFor(3 * Timeline.SECONDS);
        cure.run();
        calm();
    }

    private void onMove(Move move) {
        nemesis.onMove(move);
        senders.onMove();
    }

    private void checkOutput(Partition partition, Entry entry, long producerId) {
        LedgerResult.decode(partition, entry)
                .filter(_ -> !idReader.drops(partition, entry))
                .ifPresent(result -> {
                    LOG.debug("{} has {}", partition, result);
                    if (entry.headers().contains(new Header("truncated", "true"))) {
                        world.coverage().reached(Situation.DEAD_LETTER_TRUNCATED);
                    }
                    if (exactlyOnce.check(result, producerId, id -> resumptions.hasResumed(partition, id))) {
                        order.check(partition, result);
                        reads.check(result);
                    }
                });
    }

    private void storm(long nanos) {
        LOG.info("seed {}: {}", seed, scenario);
        cluster.tap(requests::watch);
        twins.listen(new WorkingSetChecker(cluster.store(), oracle)::check);
        cluster.kafka().observe(fences);
        cluster.kafka().observeWriters((partition, _, entry, producerId) -> checkOutput(partition, entry, producerId));
        cluster.start();
        senders.start();
        operator.start();
        readers.start();
        nemesis.start();
        twins.start();
        health.start(scenario.faults().isEmpty());
        timeline().runFor(nanos);
    }

    private void calm() {
        LOG.info("the faults stop");
        operator.stop();
        nemesis.stop();
        timeline().runFor(world.dice().uniform(0, Timeline.SECONDS));
        LongAbsence absence = new LongAbsence(world, cluster);
        if (scenario.longAbsence() && !scenario.faults().isEmpty()) {
            absence.begin();
        }
        senders.stop();
        absence.sitOut();
        settleAndAudit();
        if (scenario.faults().isEmpty()) {
            ownership.requireNoFailover("there were no faults");
            health.expectTrouble();
            sickenABroker();
            slowKafkaDown();
        }
    }

    /** The commits of healthy workers are stuck behind it, and fencing them would gain nothing. */
    private void sickenABroker() {
        // An order that was long delayed may yet begin a move, and a release that is stuck is a reason to fence.
        timeline().runFor(World.LONGEST_DELAY_NANOS);
        progress.await("the job to rest", progress::unrest);
        LOG.info("a broker stops replicating");
        world.coverage().reached(Situation.BROKER_SICK_UNDER_HEALTHY_WORKERS);
        Runnable cure =
                cluster.kafka().broker(world.dice().below(SimKafka.BROKERS)).stallReplication();
        senders.touchEveryKey();
        timeline().runFor(8 * scenario.settings().failureTimeout().toNanos());
        cure.run();
        settleAndAudit();
        ownership.requireNoFailover("only a broker was sick");
    }

    /** Slow is not dead: while the job gains a worker and moves its ranges, nobody is fenced and no leader is deposed. */
    private void slowKafkaDown() {
        long timeoutNanos = scenario.settings().failureTimeout().toNanos();
        long generation = fences.generation();
        Runnable cure = SlowKafka.slowDownOrThrottle(world, cluster, timeoutNanos);
        senders.touchEveryKey();
        cluster.addWorker("latecomer");
        operator.client().command(new Command.Rescale(world.dice().between(1, 4)), _ -> {});
        timeline().runFor(30 * timeoutNanos);
        cure.run();
        settleAndAudit();
        ownership.requireNoFailover("Kafka was only slow or throttling");
        fences.requireGeneration(generation, "Kafka was only slow or throttling");
    }

    /** With the committed input gone too, all state has to come from the journals and the store. */
    private void blackout() {
        // Half the runs lose everything while state is still in the journals, and half once it is all in runs.
        if (world.dice().chance(0.5)) {
            progress.awaitCollection(fences, twins::runsInUse);
        }
        if (world.dice().chance(0.2)) {
            runWithoutControllers();
        }
        LOG.info("every machine loses its power and its disk");
        operator.trimInput();
        for (Machine machine : cluster.machines()) {
            machine.losePower();
            machine.disk().wipe();
            cluster.boot(machine);
        }
        senders.touchEveryKey();
        settleAndAudit();
        progress.awaitCollection(fences, twins::runsInUse);
    }

    private void loseRuns() {
        if (world.dice().chance(0.7)) {
            losses.loseRunsThatWorkersHave(twins::runsInUse);
            settleAndAudit();
            blackout();
        } else {
            losses.loseTheLastCopyOfARun(twins::runsInUse, twins::isWorkingSet);
            senders.touchEveryKey();
            settleAndAudit();
        }
    }

    private void loseAKafkaTopic() {
        // An order that was long delayed may yet begin a move, whose state would be neither in a worker nor in the
        // store.
        timeline().runFor(World.LONGEST_DELAY_NANOS);
        progress.await("the job to rest", progress::unrest);
        int way = world.dice().below(3);
        if (way == 0) {
            twins.awaitAnotherJournal();
        } else {
            twins.stop();
        }
        switch (way) {
            case 0 -> {
                losses.loseJournalUnderLiveWorkers(senders::touchEveryKey);
                settleAndAudit();
                blackout();
            }
            case 1 -> losses.loseJournalWithItsWorkers(fences);
            default -> losses.loseControlLog(fences);
        }
    }

    private void stallOutputs() {
        ContainmentChecker containment = new ContainmentChecker(scenario, oracle, exactlyOnce);
        new StallTrial(world, scenario, cluster, senders, operator, progress, containment).play();
        settleAndAudit();
        progress.awaitCollection(fences, twins::runsInUse);
    }

    private void harmOutputs() {
        fences.listen(resumptions::onDecision);
        OutputTrial trial = new OutputTrial(world, scenario, cluster, senders, operator, exactlyOnce);
        for (int rounds = world.dice().between(1, 2); rounds > 0; rounds--) {
            trial.playRound(this::settleAndAudit);
            settleAndAudit();
        }
        // A real job would not run on outputs that ignore their senders' stamps.
        if (scenario.outputClockLagMillis() == 0 && world.dice().chance(0.3)) {
            trial.holdOutputsBack();
            settleAndAudit();
        }
    }

    private void runWithoutControllers() {
        // An order that was long delayed may yet begin a move, and that cannot end without a controller.
        timeline().runFor(World.LONGEST_DELAY_NANOS);
        progress.await("the job to rest", progress::unrest);
        LOG.info("every controller is killed");
        world.coverage().reached(Situation.RAN_WITHOUT_CONTROLLERS);
        cluster.controllers().forEach(Machine::kill);
        timeline().runFor(2 * scenario.settings().failureTimeout().toNanos());
        senders.touchEveryKey();
        progress.await("results while there is no controller", exactlyOnce::missing);
    }

    private void settleAndAudit() {
        progress.awaitWithoutStalls(
                "the job to catch up", () -> progress.unrest().or(exactlyOnce::missing));
        requests.audit(oracle::makes);
        readers.stop();
        Audit audit = Audit.begin(
                timeline(), oracle, exactlyOnce, (key, then) -> readers.read(operator.client(), key, false, then));
        progress.await("the audit", audit::missing);
    }

    private boolean followsGrowth() {
        return seed % 2 != 0;
    }

    /** The records of keys that change their partition count once, but not while the job is asking. */
    private void growInput() {
        LOG.info("the input gains a partition");
        world.coverage().reached(Situation.INPUT_GAINED_PARTITIONS);
        // It finds a key's state by the offset in one partition. The audit compares the states that follow.
        twins.stop();
        cluster.kafka().grow(Ledger.INPUT, scenario.partitions() + 1);
        Runnable expectResults = senders.sendAfterGrowth(scenario.partitions() + 1);
        if (followsGrowth()) {
            expectResults.run();
        } else {
            progress.await("the job to notice", () -> {
                boolean noticed = operator.status().stream().anyMatch(job -> job.has(InputProblem.INPUT_GREW));
                return noticed ? Optional.empty() : Optional.of("it reports no problem with its input's partitions");
            });
            timeline().runFor(Timeline.SECONDS);
            expectResults.run();
            operator.client().remedy(new Remedy.FollowInput("", List.of()), true, _ -> {});
        }
        settleAndAudit();
    }
}
