package dev.tidewater.verify.chaos;

import static dev.tidewater.verify.chaos.record.Entry.Goal.Kind.CONVERGENCE;
import static dev.tidewater.verify.chaos.record.Entry.Goal.Kind.TIDINESS;

import dev.tidewater.verify.chaos.check.AutonomyCheck;
import dev.tidewater.verify.chaos.clients.Administrator;
import dev.tidewater.verify.chaos.clients.Autoscaler;
import dev.tidewater.verify.chaos.clients.JobApi;
import dev.tidewater.verify.chaos.clients.Kafka;
import dev.tidewater.verify.chaos.clients.LogBounds;
import dev.tidewater.verify.chaos.clients.Numbering;
import dev.tidewater.verify.chaos.clients.Prowler;
import dev.tidewater.verify.chaos.clients.Routine;
import dev.tidewater.verify.chaos.clients.Status;
import dev.tidewater.verify.chaos.cluster.Cluster;
import dev.tidewater.verify.chaos.cluster.Nemesis;
import dev.tidewater.verify.chaos.cluster.Operation;
import dev.tidewater.verify.chaos.cluster.Operations;
import dev.tidewater.verify.chaos.cluster.Secrets;
import dev.tidewater.verify.chaos.record.Recorder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * One run, from the first record to the last. Storms of faults and rescales alternate with calms, in which the job must
 * recover under load, and then do without controllers. The shop job is also upgraded in the last storm, and at the
 * end gives way to a job that starts from one of its savepoints. With operations, the job is {@link Blocks blocked} and
 * freed before the first storm, some of them come among the faults, and {@link Drills the rest} come after the last.
 */
final class Trial implements AutoCloseable {
    private static final Duration LONGEST_STORM = Duration.ofMinutes(4);
    private static final Duration HEIRS_STORM = Duration.ofSeconds(45);
    private static final Duration STORM_PER_STRUCK_SAVEPOINT = Duration.ofSeconds(20);

    /** A worker's default, after which it exits even if faults have kept it from draining. */
    private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(3);

    private final Options options;
    private final Optional<Cluster> cluster;
    private final Recorder recorder;
    private final Goals goals;
    private final JobApi api;
    private final SplittableRandom random;
    private final Workload workload;
    private final LogBounds bounds;
    private final Footprint footprint;
    private final Autoscaler autoscaler;
    private final Optional<Nemesis> nemesis;
    private final Prowler prowler;
    private final Workload.Setting setting;
    private final Administrator administrator;
    private final Optional<Operations> operations;
    private final Optional<Operator> operator;

    private Trial(Options options, Kafka kafka, JobApi api, Optional<Cluster> cluster, Recorder recorder) {
        Status first = api.latest().orElseThrow();
        this.options = options;
        this.cluster = cluster;
        this.recorder = recorder;
        this.api = api;
        goals = new Goals(options.patience, recorder);
        random = new SplittableRandom(options.seed);
        Numbering numbering =
                new Numbering(first.partitions(), options.operations().contains(Operation.RECREATED_INPUT));
        setting = new Workload.Setting(options, kafka, numbering, api, goals, random, recorder);
        workload = options.isShop() ? new ShopWorkload(setting) : new MeteringWorkload(setting);
        bounds = new LogBounds(kafka, first.job());
        footprint = new Footprint(bounds, cluster, workload.stateBytes());
        autoscaler = new Autoscaler(api, options.minWorkers, options.maxWorkers);
        nemesis = cluster.map(
                own -> new Nemesis(own, autoscaler, recorder, random.split(), options.terminates(), options.disasters));
        // Not split from the rest, so that a seed gives the same load and faults with and without TLS.
        prowler = new Prowler(api, new SplittableRandom(~options.seed), recorder);
        administrator = new Administrator(kafka);
        operations = cluster.filter(_ -> !options.operations().isEmpty())
                .map(own -> new Operations(
                        own,
                        nemesis.orElseThrow(),
                        administrator,
                        workload,
                        options.operations(),
                        new SplittableRandom(-options.seed),
                        recorder));
        operator = operations.map(
                own -> new Operator(setting, workload, cluster.orElseThrow(), administrator, own, this::recover));
    }

    static void run(Options options, Kafka kafka, JobApi api, Optional<Cluster> cluster, Recorder recorder)
            throws IOException {
        Goals goals = new Goals(options.patience, recorder);
        if (goals.require(CONVERGENCE, "the job has started", () -> start(api, options.minWorkers))) {
            try (Trial trial = new Trial(options, kafka, api, cluster, recorder)) {
                if (trial.blockAndFree()) {
                    trial.loadAndDisturb();
                    trial.finish();
                }
            }
        }
    }

    @Override
    public void close() {
        try (workload;
                bounds;
                administrator) {
            recorder.note("the clients stop");
        }
    }

    private static Optional<String> start(JobApi api, int workers) {
        if (api.status().filter(status -> status.wantedWorkers() == 0).isPresent()) {
            api.rescale(workers);
        }
        return unrest(api);
    }

    private static Optional<String> unrest(JobApi api) {
        return api.status().map(Status::unrest).orElse(Optional.of("no node gives a status"));
    }

    /** Says whether the job runs again after each block. */
    private boolean blockAndFree() throws IOException {
        try (var _ = Routine.every(250, "watcher", this::watch)) {
            return operator.isEmpty() || new Blocks(operator.get()).run();
        }
    }

    private void watch() {
        api.status()
                .ifPresent(status -> recorder.add(workload.headway()
                        .beside(recorder.nanos(), status.health().healthy())));
    }

    private void loadAndDisturb() throws IOException {
        List<Routine> load = new ArrayList<>(workload.startLoad());
        if (api.credentials().isPresent()) {
            load.add(Routine.every(50, "prowler", prowler::act));
        }
        int readsPerTurn = Math.ceilDiv(options.reads, 50);
        try (var _ = Routine.every(20, "readers", () -> repeat(readsPerTurn, workload::startRead));
                var _ = Routine.every(250, "watcher", this::watch);
                var _ = Routine.every(1000, "sampler", () -> recorder.add(footprint.sample(recorder.nanos())))) {
            // Someone else's faults keep to no timetable of ours, so their cluster gets one long storm.
            long storms = cluster.isEmpty() ? 1 : Math.ceilDiv(options.duration.toMillis(), LONGEST_STORM.toMillis());
            for (long storm = 1; storm <= storms; storm++) {
                storm(
                        options.duration.dividedBy(storms),
                        options.isShop() && nemesis.isPresent() && storm == storms,
                        operations);
                String when = "after storm " + storm;
                if (!operator.map(own -> new Blocks(own).recoverFromStorm(() -> recover(when)))
                        .orElseGet(() -> recover(when))) {
                    return;
                }
                if (nemesis.isPresent()) {
                    calm(nemesis.get());
                }
                if (options.tls && storm == 1) {
                    renewSecrets(cluster.orElseThrow());
                }
            }
            if (operator.isPresent() && !new Drills(operator.get()).run()) {
                return;
            }
            if (workload instanceof ShopWorkload shop && nemesis.isPresent()) {
                strikeSavepoints(shop);
            }
        } finally {
            load.forEach(Routine::close);
        }
    }

    /** A storm seldom lets a savepoint be cut. So these begin in peace, and a fault hits their cut or their copying. */
    private void strikeSavepoints(ShopWorkload shop) throws IOException {
        SplittableRandom striking = random.split();
        for (long left = options.duration.dividedBy(STORM_PER_STRUCK_SAVEPOINT); left > 0; left--) {
            shop.beginSavepoint(striking);
            Routine.sleep(striking.nextInt(1200));
            nemesis.orElseThrow().strike(striking);
            if (!recover("after a fault in a savepoint")) {
                return;
            }
        }
    }

    private void calm(Nemesis own) throws IOException {
        Status before = api.latest().orElseThrow();
        own.withoutControllers(this::awaitFreshResults);
        goals.require(
                CONVERGENCE,
                "controllers are back",
                () -> unrest(api).or(() -> api.latest().orElseThrow().lossSince(before)));
        if (options.disasters) {
            own.loseEverything(random.split());
            recover("after the loss of every node and disk");
        }
        if (options.terminates()) {
            goals.require(CONVERGENCE, "workers have drained on SIGTERM", own.terminateOwners(random.split()));
            recover("after the drain");
        }
    }

    private void renewSecrets(Cluster own) throws IOException {
        Secrets secrets = own.secrets().orElseThrow();
        recorder.note("the secrets are renewed");
        secrets.renew(api::useTokensOf);
        prowler.pickUp(secrets.old());
        try (JobApi newcomer = new JobApi(own.urls(), Optional.of(secrets.renewed()), recorder)) {
            goals.require(CONVERGENCE, "every node has the new certificate and tokens", newcomer::silentNode);
        }
        recover("after the renewal");
    }

    /** It goes on beyond its duration until each of the operations has come once. */
    private void storm(Duration duration, boolean upgrades, Optional<Operations> among) {
        List<Routine> routines = new ArrayList<>();
        SplittableRandom scaling = random.split();
        routines.add(new Routine("autoscaler", () -> {
            autoscaler.act(scaling);
            Routine.sleep(scaling.nextInt(500, 7000));
        }));
        nemesis.ifPresent(own -> repeat(options.faultsAtOnce, () -> {
            SplittableRandom striking = random.split();
            routines.add(new Routine("nemesis", () -> {
                own.strike(striking);
                Routine.sleep(striking.nextInt(5000));
            }));
        }));
        Optional<Routine> operating = among.map(own -> new Routine("operations", own::strike));
        operating.ifPresent(routines::add);
        Routine.sleep(duration.toMillis() / 2);
        CompletableFuture<?> upgrade = upgrades
                ? CompletableFuture.runAsync(this::upgrade, Trial::onOwnThread)
                : CompletableFuture.completedFuture(true);
        Routine.sleep(duration.toMillis() / 2);
        while (operating.filter(Routine::isRunning).isPresent()
                && !among.orElseThrow().areAllMade()) {
            Routine.sleep(100);
        }
        routines.forEach(Routine::stop);
        routines.forEach(Routine::close);
        upgrade.join();
    }

    private void upgrade() {
        long startNanos = recorder.nanos();
        Optional<String> stuck =
                nemesis.orElseThrow().upgrade(ShopWorkload.job(2), DRAIN_TIMEOUT.plus(options.patience));
        goals.record(CONVERGENCE, "every node has the new code", startNanos, stuck);
    }

    private boolean recover(String when) {
        System.out.printf("%5.0f s: waiting for the job to recover %s%n", recorder.nanos() / 1e9, when);
        Supplier<Optional<String>> behind = backlog();
        return goals.require(
                CONVERGENCE,
                "the job has caught up and every move has ended " + when,
                () -> behind.get().or(() -> unrest(api)));
    }

    /** Whether they came is for the checker to say. */
    private void awaitFreshResults() {
        Routine.sleep(AutonomyCheck.GRACE.plusSeconds(2).toMillis());
        Optional<String> _ = goals.await(backlog());
    }

    /** A condition that holds once results cover all that is in the input now. */
    private Supplier<Optional<String>> backlog() {
        Optional<String> unread = goals.await(this::readToTheEnd);
        Supplier<Optional<String>> uncovered = workload.backlog();
        return () -> unread.or(uncovered);
    }

    private Optional<String> readToTheEnd() {
        return bounds.ends(workload.follower().assignment())
                .map(ends -> goals.await(() -> workload.follower().shortOf(ends)))
                .orElse(Optional.of("Kafka does not answer"));
    }

    private void finish() throws IOException {
        String last = workload.sendLast();
        boolean converged = goals.require(CONVERGENCE, last, backlog())
                && workload.readEverything()
                && goals.require(CONVERGENCE, "the job is at rest", () -> unrest(api));
        if (converged) {
            int ranges = api.latest().orElseThrow().ranges().size();
            goals.require(TIDINESS, "the journal and the control log are trimmed", footprint.untrimmed());
            cluster.ifPresent(_ -> goals.require(TIDINESS, "garbage runs are gone", () -> footprint.excess(ranges)));
        }
        goals.require(CONVERGENCE, "every output is consumed", this::readToTheEnd);
        if (converged && workload instanceof ShopWorkload shop && cluster.isPresent() && shop.bequeath(cluster.get())) {
            disturbHeir();
        }
        if (converged && options.operations().contains(Operation.DOUBLED_PARTITIONS)) {
            new Doubling(operator.orElseThrow()).run();
        }
    }

    /** The faults begin as soon as it has been given workers, while it still reads from the savepoint. */
    private void disturbHeir() {
        Supplier<Optional<String>> started = () -> api.status().isPresent() && api.rescale(options.maxWorkers)
                ? Optional.empty()
                : Optional.of("it takes no order");
        if (goals.require(CONVERGENCE, "the heir has started", started)) {
            try (var _ = Routine.every(250, "watcher", api::status)) {
                storm(Collections.min(List.of(HEIRS_STORM, options.duration.dividedBy(4))), false, Optional.empty());
            }
            recover("in the heir");
            goals.require(CONVERGENCE, "every output of the heir is consumed", this::readToTheEnd);
        }
    }

    private static void repeat(int times, Runnable step) {
        for (int i = 0; i < times; i++) {
            step.run();
        }
    }

    /** On two cores the common pool has one thread, and every wait for a process's exit needs it. */
    private static void onOwnThread(Runnable task) {
        Thread.ofPlatform().name("upgrade").daemon().start(task);
    }
}
