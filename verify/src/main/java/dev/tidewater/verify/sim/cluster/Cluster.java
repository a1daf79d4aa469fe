package dev.tidewater.verify.sim.cluster;

import dev.tidewater.api.Job;
import dev.tidewater.api.OnFailure;
import dev.tidewater.engine.controller.Controller;
import dev.tidewater.engine.controller.KeyLayoutLookup;
import dev.tidewater.engine.controller.autoscale.Scaling;
import dev.tidewater.engine.controller.graph.Orders;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.controller.savepoints.SavepointSchedule;
import dev.tidewater.engine.controller.storage.Site;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Network;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.TopicUse;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.protocol.WorkerInfo;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.engine.storage.schema.Code;
import dev.tidewater.engine.storage.schema.KeyLayouts;
import dev.tidewater.engine.wire.FeatureLevels;
import dev.tidewater.engine.worker.Worker;
import dev.tidewater.verify.sim.jobs.Ledger;
import dev.tidewater.verify.sim.ports.SimKafka;
import dev.tidewater.verify.sim.ports.SimLog;
import dev.tidewater.verify.sim.ports.SimLoop;
import dev.tidewater.verify.sim.ports.SimNetwork;
import dev.tidewater.verify.sim.ports.SimStore;
import dev.tidewater.verify.sim.ports.SimTasks;
import dev.tidewater.verify.sim.world.LevelChange;
import dev.tidewater.verify.sim.world.Situation;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Violation;
import dev.tidewater.verify.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The shipped workers and controllers, wired to simulated ports. */
public final class Cluster {
    public static final Topics TOPICS = new Topics("ledger");

    private static final Logger LOG = LoggerFactory.getLogger(Cluster.class);

    /** @param onUnfit is told why the worker gave up with an error, before its machine is switched off */
    public record Build(Job job, String name, Consumer<String> onUnfit, Orders orders) {
        public Build(Job job, String name, Consumer<String> onUnfit) {
            this(job, name, onUnfit, Orders.NONE);
        }
    }

    private final World world;
    private final Scenario scenario;
    private final SimKafka kafka;
    private final SimStore store;
    private final SimNetwork network;
    private final Job job;
    private final FleetLevels levels;
    private final List<Machine> controllers = new ArrayList<>();
    private final List<Machine> workers = new ArrayList<>();
    private final Map<String, Integer> lifeEndedByRollout = new HashMap<>();
    private final Map<Long, String> buildsByNonce = new HashMap<>();
    private final Set<Long> noncesOfOlderBuilds = new HashSet<>();
    private final List<BiConsumer<Machine, Message>> eavesdroppers = new ArrayList<>(List.of(this::noteRefusals));
    private Optional<UnaryOperator<Message>> workersEditor = Optional.empty();
    private BiConsumer<Machine, CoverageMark> witness = (_, _) -> {};
    private BiConsumer<Machine, Worker> onWorkerStart = (_, _) -> {};
    private BiFunction<Machine, Ports, Ports> tap = (_, ports) -> ports;
    private BiConsumer<String, String> onRefusal = (_, why) -> {
        throw new Violation("P11", "the job's only code was refused: " + why);
    };
    private Scaling scaling = Scaling.MANUAL;
    private long warmUpNanos;
    private Optional<Settings> workerSettings = Optional.empty();
    private Supplier<Build> builds;
    private Job controllersJob;
    private Optional<Function<Machine, Build>> buildOfEach = Optional.empty();
    private Optional<Origin> origin = Optional.empty();
    private Optional<SavepointSchedule> savepointSchedule = Optional.empty();
    private Site site = Site.UNNAMED;
    private int breakages;
    private boolean reportsRarely;

    public Cluster(World world, Scenario scenario) {
        this(world, scenario, broken -> ledger(scenario, broken));
    }

    /** @param jobWhen makes the job, given whether it is to fail for now */
    public Cluster(World world, Scenario scenario, Function<BooleanSupplier, Job> jobWhen) {
        this.world = world;
        this.scenario = scenario;
        this.kafka = new SimKafka(world, scenario.firstSequence());
        this.store = new SimStore(world);
        this.network = new SimNetwork(world);
        this.job = jobWhen.apply(() -> breakages > 0);
        this.controllersJob = job;
        this.levels = new FleetLevels(world);
        this.builds = () -> new Build(job, "", why -> {
            throw new Violation("P11", why);
        });
        job.stages().stream()
                .filter(stage -> !stage.isInternal())
                .forEach(stage -> kafka.grow(stage.input(), scenario.partitions()));
        job.broadcastTables().forEach(table -> kafka.grow(table.topic(), 1));
        TOPICS.outputsOf(KeyLayouts.OF_NEW_JOB.applyTo(job, List.of()))
                .forEach(topic -> kafka.grow(topic, scenario.outputPartitions()));
        TOPICS.outputsOf(KeyLayouts.OF_NEW_JOB.applyTo(job, List.of())).stream()
                .filter(topic -> TOPICS.useOf(topic) == TopicUse.BETWEEN_STAGES)
                .forEach(topic -> kafka.setMaxMessageBytes(topic, Topics.MAX_INTERNAL_BATCH_BYTES));
        if (scenario.outputClockLagMillis() > 0) {
            job.outputTopics().stream()
                    .flatMap(topic -> kafka.partitions(topic).stream())
                    .forEach(partition -> partition.stampByOwnClock(scenario.outputClockLagMillis()));
        }
        kafka.observe(new FalseAlarms(kafka));
        kafka.grow(TOPICS.control(), 1);
        kafka.grow(TOPICS.journal(), world.dice().between(1, 4));
        kafka.grow(TOPICS.ticks(), 1);
        for (int i = 1; i <= scenario.controllers(); i++) {
            controllers.add(new Machine(world, "c" + i, null));
        }
        switch (world.levelChange()) {
            case NONE -> {}
            case RAISE -> levels.raiseWithin(scenario.stormNanos() / 2, this::connect);
            case ROLLOUT -> new Rollout(world, this, levels).startWithin(scenario.stormNanos() / 2);
        }
    }

    private static Job ledger(Scenario scenario, BooleanSupplier broken) {
        // What goes to the dead letters must not depend on when it ran, or there would be no one right answer.
        boolean alwaysBroken = scenario.onFailure() == OnFailure.DEAD_LETTER;
        return Ledger.job(scenario.partitioner(), scenario.onFailure(), () -> alwaysBroken || broken.getAsBoolean());
    }

    public void start() {
        controllers.forEach(this::boot);
        ensureWorkers(scenario.workers() + scenario.spares());
    }

    /** Adds machines until this many have not been retired. */
    public void ensureWorkers(int count) {
        while (workers().size() < count) {
            addWorker("w" + (workers.size() + 1));
        }
    }

    public Machine addWorker(String id) {
        workers.add(new Machine(world, "w" + (workers.size() + 1), id));
        boot(workers.getLast());
        return workers.getLast();
    }

    /** Starts the machine's process, unless it runs already or is not wanted. */
    public void boot(Machine machine) {
        if (machine.alive() || machine.retired()) {
            return;
        }
        LOG.info("starting {}", machine);
        Network endpoint = machine.boot(world, network);
        Ports ports = tap.apply(
                machine, ports(machine, machine.workerId() == null ? overheard(machine, endpoint) : edited(endpoint)));
        String id = machine.workerId();
        Build build = buildOfEach.map(of -> of.apply(machine)).orElseGet(builds);
        Job authors = id != null || buildOfEach.isPresent() ? build.job() : controllersJob;
        Consumer<Job> start = code -> {
            Build own = new Build(code, build.name(), build.onUnfit(), build.orders());
            machine.client(id == null ? startController(machine, ports, own) : startWorker(machine, id, ports, own));
        };
        machine.loop()
                .runAfter(world.dice().uniform(0, 30 * Timeline.MILLIS), () -> layOut(machine, ports, authors, start));
    }

    /** As a node does before it starts its engine. */
    private void layOut(Machine machine, Ports ports, Job code, Consumer<Job> then) {
        if (!KeyLayouts.matterTo(code)) {
            then.accept(code);
            return;
        }
        KeyLayoutLookup lookup = new KeyLayoutLookup(
                TOPICS,
                site.recoveredJob(),
                origin.map(Origin::savepoint),
                Optional.of(levels.ofController(machine).wanted()).filter(_ -> machine.workerId() == null));
        new Backoff(ports.loop())
                .<KeyLayouts>persist(
                        answer -> lookup.find(ports.loop(), ports.log(), ports.tasks(), ports.store(), answer),
                        layouts -> then.accept(layouts.applyTo(code, List.of())));
    }

    private Client startController(Machine machine, Ports ports, Build build) {
        return Controller.start(
                        ports,
                        scenario.settings(),
                        TOPICS.job(),
                        build.job(),
                        controllerAddresses(),
                        origin,
                        scaling,
                        site,
                        levels.ofController(machine))
                .takingSavepoints(savepointSchedule)
                .following(build.orders())
                .client();
    }

    /** For the controllers that boot from now on. */
    public void takeSavepoints(SavepointSchedule schedule) {
        savepointSchedule = Optional.of(schedule);
    }

    /** Whether a {@link Rollout} has killed this very process. */
    public boolean hasReplaced(WorkerInfo process) {
        return lifeEndedByRollout.getOrDefault(process.id(), -1) == process.pid();
    }

    void restart(Machine machine) {
        String id = machine.workerId();
        if (id != null) {
            lifeEndedByRollout.put(id, machine.lives());
        }
        machine.kill();
        boot(machine);
    }

    /** Changes what the workers that start from now on send, as a controller that skips a field would read it. */
    public void editWorkersMessages(UnaryOperator<Message> editor) {
        workersEditor = Optional.of(editor);
    }

    private Network edited(Network endpoint) {
        return workersEditor
                .<Network>map(editor -> new Wiretap(endpoint, _ -> {}, editor))
                .orElse(endpoint);
    }

    private Network overheard(Machine controller, Network endpoint) {
        return new Wiretap(
                endpoint,
                message -> eavesdroppers.forEach(it -> it.accept(controller, message)),
                this::asInALargeFleet);
    }

    /** From now on workers are told to send the pulses that otherwise only hundreds of them would. */
    public void reportAsInALargeFleet() {
        reportsRarely = true;
    }

    private Message asInALargeFleet(Message message) {
        return reportsRarely && message instanceof Message.Unchanged answer ? answer.withPulsesPerReport(3) : message;
    }

    /** Refusals are taken from the wire, since a worker that has been admitted before leaves as if it had been released. */
    private void noteRefusals(Machine controller, Message message) {
        if (message instanceof Message.Join join) {
            buildsByNonce.put(join.nonce(), join.code().build());
            if (!join.info().featureLevels().equals(FeatureLevels.OF_THIS_BUILD)) {
                noncesOfOlderBuilds.add(join.nonce());
            }
        } else if (message instanceof Message.Unfit(long nonce, String why)
                && !(noncesOfOlderBuilds.contains(nonce) && Rollout.isRefusalOfOlderBuild(why))) {
            onRefusal.accept(Objects.requireNonNull(buildsByNonce.get(nonce)), why);
        }
    }

    private Client startWorker(Machine machine, String id, Ports ports, Build build) {
        FeatureLevels supported = levels.ofWorker(machine);
        WorkerInfo info = new WorkerInfo(
                id,
                ports.network().address(),
                "http://" + machine,
                machine.lives(),
                "/data",
                supported.min(),
                supported.max());
        SimLoop loop = machine.loop();
        long warmNanos = world.timeline().now() + warmUpNanos;
        Runnable exit = () -> loop.run(() -> {
            world.coverage().reached(Situation.WORKER_DISMISSED);
            machine.retire();
        });
        Worker worker = Worker.start(
                ports,
                workerSettings.orElse(scenario.settings()),
                TOPICS.job(),
                build.job(),
                info,
                controllerAddresses(),
                exit);
        AtomicBoolean hasServed = new AtomicBoolean();
        worker.whenGranted(() -> hasServed.set(true));
        worker.introduce(
                Code.of(build.job(), build.name(), List.of())
                        .withGraphVersion(build.orders().graphVersion()),
                why -> {
                    if (hasServed.get()) {
                        throw new Violation("P5", machine + " had been at work, and gave up with an error: " + why);
                    }
                    if (world.levelChange() == LevelChange.ROLLOUT && Rollout.isRefusalOfOlderBuild(why)) {
                        loop.run(() -> restart(machine));
                        return;
                    }
                    build.onUnfit().accept(why);
                    loop.run(machine::retire);
                });
        machine.worker(worker);
        onWorkerStart.accept(machine, worker);
        worker.warmWhen(() -> world.timeline().now() >= warmNanos);
        return worker.client();
    }

    private Ports ports(Machine machine, Network endpoint) {
        SimLoop loop = machine.loop();
        SimStore.Session session = store.connect(machine.host());
        return new Ports(
                loop,
                new SimLog(world, kafka, loop, scenario.logTimeoutNanos()),
                endpoint,
                new SimTasks(world, loop, session, machine.disk()),
                machine.disk(),
                session,
                world.dice().generator(),
                mark -> {
                    world.coverage().reached(mark);
                    witness.accept(machine, mark);
                });
    }

    /** A client on a host of its own, which no fault picks on. */
    public Client connect(SimLoop loop) {
        return Client.start(loop, bind(loop), world.dice().generator(), scenario.settings(), controllerAddresses());
    }

    public Network bind(SimLoop loop) {
        return network.bind(loop, new Address(loop.host() + ":7000"));
    }

    private List<Address> controllerAddresses() {
        return controllers.stream().map(machine -> machine.address(0)).toList();
    }

    /** Sets who is told, from inside the engine's own step, that a machine is on a rare path. */
    public void witness(BiConsumer<Machine, CoverageMark> witness) {
        this.witness = witness;
    }

    /** Sets who is shown each worker that starts from now on. */
    public void onWorkerStart(BiConsumer<Machine, Worker> listener) {
        onWorkerStart = listener;
    }

    /** Sets what stands between each process that starts from now on and its ports. */
    public void tap(BiFunction<Machine, Ports, Ports> tap) {
        this.tap = tap;
    }

    /** Sets the policies of controllers, and the warm-up of workers, that start from now on. */
    public void operate(Scaling scaling, Duration warmUp) {
        this.scaling = scaling;
        this.warmUpNanos = warmUp.toNanos();
    }

    /** Gives the workers that start from now on other settings than the controllers have. */
    public void configureWorkers(Settings settings) {
        workerSettings = Optional.of(settings);
    }

    /** Shows the listener every message that a controller sends or hears. */
    public void overhearControllers(BiConsumer<Machine, Message> listener) {
        eavesdroppers.add(listener);
    }

    /**
     * Sets the code of each worker that starts from now on.
     *
     * @param refusals is told the build and the reason whenever a controller refuses a worker, even if that never hears
     */
    public void deploy(Supplier<Build> newBuilds, BiConsumer<String, String> refusals) {
        builds = newBuilds;
        onRefusal = refusals;
    }

    /** As {@link #deploy}, for workers and controllers alike, each with code of its own. */
    public void deployEach(Function<Machine, Build> newBuilds, BiConsumer<String, String> refusals) {
        buildOfEach = Optional.of(newBuilds);
        onRefusal = refusals;
    }

    /** Sets the code of each controller that starts from now on. */
    public void deployControllers(Job code) {
        controllersJob = code;
    }

    /** Controllers that start from now on have {@code --feature-level}. */
    public void pinFeatureLevel(int level) {
        levels.pin(level);
    }

    /** Takes the pin away, and asks for the latest level until a leader answers. */
    public void raiseFeatureLevel(Client client) {
        levels.raise(client);
    }

    public void unpinFeatureLevel() {
        levels.unpin();
    }

    /** Sets the build of Tidewater itself, by the levels that it supports, for each process that starts from now on. */
    public void installTidewater(Function<Machine, FeatureLevels> supported) {
        levels.install(supported);
    }

    /** Whether the job has had every feature all along. */
    public boolean startedAtLatestLevel() {
        return levels.startedAtLatest();
    }

    /** Stops every machine, and leaves nothing of the job but its savepoints and its results. */
    public void destroyJob() {
        machines().forEach(Machine::losePower);
        world.timeline().runFor(2 * World.LONGEST_DELAY_NANOS);
        machines().forEach(machine -> machine.disk().wipe());
        kafka.empty(TOPICS.control());
        kafka.empty(TOPICS.journal());
        store.names().removeIf(name -> !name.startsWith("savepoint."));
    }

    /** Boots every machine as part of a new job. */
    public void startFrom(Origin newOrigin) {
        origin = Optional.of(newOrigin);
        machines().forEach(this::boot);
    }

    /** Sets what controllers that start from now on are told of earlier jobs. */
    public void abandon(String instance) {
        site = new Site(site.kafkaCluster(), List.of(instance), site.recoveredJob(), site.topicsWithOldRows());
    }

    /** Controllers that start from now on have {@code --recover-job}. */
    public void recover(String instance) {
        site = new Site(site.kafkaCluster(), site.abandonedJobs(), Optional.of(instance), site.topicsWithOldRows());
    }

    /** Controllers that start from now on have {@code --accept-old-rows}. */
    public void acceptOldRows(String topic) {
        site = new Site(site.kafkaCluster(), site.abandonedJobs(), site.recoveredJob(), List.of(topic));
    }

    /** Sets the id that Kafka has, for controllers that start from now on. */
    public void nameKafka(String clusterId) {
        site = new Site(clusterId, site.abandonedJobs(), site.recoveredJob(), site.topicsWithOldRows());
    }

    public Job job() {
        return job;
    }

    /** Returns what mends it. */
    public Runnable breakJob() {
        breakages++;
        return () -> breakages--;
    }

    public List<Machine> controllers() {
        return controllers;
    }

    /** Those that are not retired, running or not. */
    public List<Machine> workers() {
        return workers.stream().filter(machine -> !machine.retired()).toList();
    }

    public List<Machine> machines() {
        return Stream.concat(controllers.stream(), workers().stream()).toList();
    }

    public Optional<Machine> machineAt(Address address) {
        return machines().stream()
                .filter(machine -> address.text().startsWith(machine.host() + ":"))
                .findFirst();
    }

    public SimKafka kafka() {
        return kafka;
    }

    public SimStore store() {
        return store;
    }
}
