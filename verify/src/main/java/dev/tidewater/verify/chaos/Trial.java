package dev.tidewater.verify.chaos;

import static dev.tidewater.verify.chaos.record.Entry.Goal.Kind.CONVERGENCE;
import static dev.tidewater.verify.chaos.record.Entry.Goal.Kind.TIDINESS;

import dev.tidewater.verify.chaos.check.AutonomyCheck;
import dev.tidewater.verify.chaos.clients.Autoscaler;
import dev.tidewater.verify.chaos.clients.Consumer;
import dev.tidewater.verify.chaos.clients.JobApi;
import dev.tidewater.verify.chaos.clients.LogBounds;
import dev.tidewater.verify.chaos.clients.Readers;
import dev.tidewater.verify.chaos.clients.Routine;
import dev.tidewater.verify.chaos.clients.Sender;
import dev.tidewater.verify.chaos.clients.Status;
import dev.tidewater.verify.chaos.clients.Traffic;
import dev.tidewater.verify.chaos.cluster.Cluster;
import dev.tidewater.verify.chaos.cluster.Nemesis;
import dev.tidewater.verify.chaos.record.Recorder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/**
 * One run, from the first record to the last. Storms of faults and rescales alternate with calms, in which the job must
 * recover under load, and then do without controllers. At the end every meter is billed and read.
 */
final class Trial implements AutoCloseable {
    private static final Duration LONGEST_STORM = Duration.ofMinutes(4);

    private final Options options;
    private final Optional<Cluster> cluster;
    private final Recorder recorder;
    private final Goals goals;
    private final JobApi api;
    private final SplittableRandom random;
    private final Sender sender;
    private final Consumer consumer;
    private final Readers readers;
    private final LogBounds bounds;
    private final Footprint footprint;
    private final Autoscaler autoscaler;
    private final Optional<Nemesis> nemesis;

    private Trial(Options options, String bootstrap, JobApi api, Optional<Cluster> cluster, Recorder recorder) {
        Status first = api.latest().orElseThrow();
        Traffic traffic = new Traffic(options.meters, first.partitions());
        this.options = options;
        this.cluster = cluster;
        this.recorder = recorder;
        this.api = api;
        goals = new Goals(options.patience, recorder);
        random = new SplittableRandom(options.seed);
        sender = new Sender(bootstrap, traffic, random.split(), recorder);
        consumer = new Consumer(bootstrap, first.partitions(), recorder);
        readers = new Readers(api, traffic, random.split(), recorder);
        bounds = new LogBounds(bootstrap, first.job());
        footprint = new Footprint(bounds, cluster, traffic.stateBytes());
        autoscaler = new Autoscaler(api, options.minWorkers, options.maxWorkers);
        nemesis = cluster.map(own -> new Nemesis(own, autoscaler, recorder, random.split()));
    }

    static void run(Options options, String bootstrap, List<String> urls, Optional<Cluster> cluster, Recorder recorder)
            throws IOException {
        try (JobApi api = new JobApi(urls, recorder)) {
            Goals goals = new Goals(options.patience, recorder);
            if (goals.require(CONVERGENCE, "the job has started", () -> start(api, options.minWorkers))) {
                try (Trial trial = new Trial(options, bootstrap, api, cluster, recorder)) {
                    trial.loadAndDisturb();
                    trial.finish();
                }
            }
        }
    }

    @Override
    public void close() {
        try (sender;
                consumer;
                readers;
                bounds) {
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

    private void loadAndDisturb() throws IOException {
        sender.sendHistory();
        int readsPerTurn = Math.ceilDiv(options.reads, 50);
        try (var _ = new Routine("sender", () -> sender.sendDue(options.rate));
                var _ = every(20, "readers", () -> repeat(readsPerTurn, readers::startOne));
                var _ = every(250, "watcher", api::status);
                var _ = every(1000, "sampler", () -> recorder.add(footprint.sample(recorder.nanos())))) {
            // Someone else's faults keep to no timetable of ours, so their cluster gets one long storm.
            long storms = cluster.isEmpty() ? 1 : Math.ceilDiv(options.duration.toMillis(), LONGEST_STORM.toMillis());
            for (long storm = 1; storm <= storms; storm++) {
                storm(options.duration.dividedBy(storms));
                if (!recover("after storm " + storm)) {
                    return;
                }
                if (nemesis.isPresent()) {
                    nemesis.get().withoutControllers(this::awaitFreshResults);
                    goals.require(CONVERGENCE, "controllers are back", () -> unrest(api));
                }
            }
        }
    }

    private void storm(Duration duration) {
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
        Routine.sleep(duration.toMillis());
        routines.forEach(Routine::stop);
        routines.forEach(Routine::close);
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
        Map<String, Long> due = consumer.events();
        return () -> unread.or(() -> consumer.uncovered(due));
    }

    private Optional<String> readToTheEnd() {
        return bounds.ends(consumer.assignment())
                .map(ends -> goals.await(() -> consumer.shortOf(ends)))
                .orElse(Optional.of("Kafka does not answer"));
    }

    private void finish() {
        sender.billEveryMeter();
        boolean converged = goals.require(CONVERGENCE, "every meter is billed", backlog())
                && goals.require(CONVERGENCE, "every meter is read", readers::readEveryMeter)
                && goals.require(CONVERGENCE, "the job is at rest", () -> unrest(api));
        if (converged) {
            int ranges = api.latest().orElseThrow().ranges().size();
            goals.require(TIDINESS, "the journal and the control log are trimmed", footprint.untrimmed());
            cluster.ifPresent(_ -> goals.require(TIDINESS, "garbage runs are gone", () -> footprint.excess(ranges)));
        }
        goals.require(CONVERGENCE, "every output is consumed", this::readToTheEnd);
    }

    private static Routine every(int millis, String name, Runnable step) {
        return new Routine(name, () -> {
            step.run();
            Routine.sleep(millis);
        });
    }

    private static void repeat(int times, Runnable step) {
        for (int i = 0; i < times; i++) {
            step.run();
        }
    }
}
