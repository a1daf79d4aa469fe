package dev.tidewater.node.local;

import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.engine.protocol.problem.JobProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.schema.Code;
import dev.tidewater.node.document.Planned;
import dev.tidewater.node.document.Status;
import dev.tidewater.node.document.UpgradePreview;
import dev.tidewater.node.host.Services;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.remote.Poll;
import dev.tidewater.node.remote.RemoteJob;
import dev.tidewater.node.remote.UnavailableException;
import dev.tidewater.node.security.KafkaAccess;
import dev.tidewater.node.setup.JobChoice;
import dev.tidewater.node.setup.Jobs;
import dev.tidewater.node.setup.LoadedJob;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What operator commands do to a cluster on this machine. */
public final class LocalCluster {
    private static final Duration START_PATIENCE = Duration.ofMinutes(3);
    private static final Duration TAKEOVER_PATIENCE = Duration.ofSeconds(15);
    private static final Duration EXIT_PATIENCE = Duration.ofSeconds(30);

    private final ClusterDirectory directory;

    public LocalCluster(Path root) {
        try {
            // Workers are recognised by their directories, so every command must spell this one alike.
            this.directory =
                    new ClusterDirectory(root.toFile().getCanonicalFile().toPath());
        } catch (IOException e) {
            throw new ProblemException("cannot use " + root + " for a cluster: " + e.getMessage(), e);
        }
    }

    /** Empty if no cluster has been started here. */
    public Optional<Blueprint> blueprint() {
        return directory.find().map(ClusterRecord::blueprint);
    }

    /**
     * Starts whichever processes are not running, and returns once the job is. If it fails, it stops them again.
     *
     * @param resize whether the blueprint's size overrules the job's own, which a drain or a remote command may have set
     */
    public Status up(Blueprint asked, boolean resize) {
        return directory.locked(() -> {
            Optional<Blueprint> before = directory.find().map(ClusterRecord::blueprint);
            Starter starter = new Starter(directory, recordFor(asked.withJob(directory.keepJars(asked.job()))));
            Blueprint blueprint = starter.record().blueprint();
            try {
                return undoingOnFailure(starter, () -> {
                    directory.write(starter.record());
                    starter.startServices();
                    int running = starter.record().alive(Member.WORKER).size();
                    starter.startWorkers(blueprint.workers() + blueprint.spares() - running);
                    Status status = awaitRunning(starter, blueprint, resize);
                    directory.write(starter.record().with(blueprint.withWorkers(status.wantedWorkers())));
                    return status;
                });
            } catch (ProblemException e) {
                // The next 'up' would take over the options that were refused, and some cannot be unsaid.
                before.ifPresent(earlier -> directory.write(starter.record().with(earlier)));
                throw e;
            }
        });
    }

    /** Follows a job that is to end, and then stops the nodes that have yet to exit. Its Kafka runs on, since the results are there. */
    public Status awaitEnd(Status first, Consumer<Status> progress) {
        RemoteJob job = job();
        Status status = first;
        while (!status.hasEnded()) {
            progress.accept(status);
            Poll.pause();
            status = job.status(START_PATIENCE);
        }
        Status last = status;
        return directory.locked(() -> {
            Stopper.stopEnded(directory.read().alive());
            return last;
        });
    }

    /** Whatever the choice leaves out stays as it was. */
    public void upgrade(JobChoice choice, boolean mayTakeSavepoint, Consumer<String> progress) {
        // Fails if the cluster is down, before the lock would create its directory.
        job();
        directory.locked(() -> {
            ClusterRecord record = directory.read();
            Blueprint blueprint = record.blueprint();
            LoadedJob loaded = Jobs.load(choice.over(blueprint.job()), directory.root());
            KafkaAccess kafka = blueprint.security().accessTo(record, directory);
            Optional<UpgradeCheck> check = check(blueprint.job(), Services.laidOut(loaded, kafka), kafka);
            Optional<UpgradePreview> previewed = check.map(it -> it.preview(kafka));
            Optional<UpgradePreview> ofGraph = previewed.filter(UpgradePreview::changesGraph);
            // Otherwise the job judges, since it knows all the code that it has had, and can list every option that is
            // needed.
            boolean isJudgedHere = ofGraph.isPresent()
                    || !choice.inheritance().stageOptions().starts().isEmpty();
            previewed.filter(_ -> isJudgedHere).flatMap(UpgradePreview::refusal).ifPresent(why -> {
                throw new ProblemException("nothing was changed: the new code is refused, since " + why);
            });
            ofGraph.ifPresent(preview -> preview.describe().lines().forEach(progress));
            boolean changesGraph = ofGraph.isPresent();
            Runnable createTopics = () -> Services.requireKafka(
                    kafka, loaded.topics(), loaded.job(), blueprint.partitions(), blueprint.replicas());
            boolean lacksTopics = !Services.missingTopics(kafka, loaded.topics().usedBy(loaded.job()))
                    .isEmpty();
            if (!lacksTopics) {
                // It only checks their settings.
                createTopics.run();
            }
            boolean isOneWay = check.map(UpgradeCheck::isOneWay).orElse(true);
            Upgrade upgrade = new Upgrade(
                    directory,
                    changesGraph ? loaded.choice().asGraphAfter(blueprint.job()) : loaded.choice(),
                    this::job,
                    progress);
            if (changesGraph) {
                upgrade.changeGraph(isOneWay && mayTakeSavepoint);
            } else {
                upgrade.run(Optional.of(createTopics).filter(_ -> lacksTopics), isOneWay, isOneWay && mayTakeSavepoint);
            }
            return record;
        });
    }

    /** Compares the new code with the cluster's, and changes nothing. */
    public UpgradePreview previewUpgrade(JobChoice choice) {
        ClusterRecord record = directory.read();
        Blueprint blueprint = record.blueprint();
        LoadedJob loaded = Jobs.load(choice.over(blueprint.job()), directory.root());
        KafkaAccess kafka = blueprint.security().accessTo(record, directory);
        return new UpgradeCheck(codeOf(blueprint.job(), kafka), Services.laidOut(loaded, kafka)).preview(kafka);
    }

    private Code codeOf(JobChoice running, KafkaAccess kafka) {
        return Services.laidOut(Jobs.load(running, directory.root()), kafka).code();
    }

    /** Empty if the running code cannot be loaded any more. The job then judges the new code alone. */
    private Optional<UpgradeCheck> check(JobChoice running, LoadedJob next, KafkaAccess kafka) {
        try {
            return Optional.of(new UpgradeCheck(codeOf(running, kafka), next));
        } catch (ProblemException _) {
            return Optional.empty();
        }
    }

    /** Returns how many processes were running. */
    public int down() {
        directory.read();
        return directory.locked(() -> {
            List<Member> alive = directory.read().alive();
            if (alive.stream().anyMatch(member -> member.is(Member.WORKER))) {
                Stopper.finishWorkers(alive, this::hasWorkers);
            }
            Stopper.stop(alive);
            return alive.size();
        });
    }

    private boolean hasWorkers() {
        try {
            return !job().status().workers().isEmpty();
        } catch (ProblemException e) {
            return false;
        }
    }

    /** Starts the workers that are lacking and lets them join first, so that the rescale is one plan. */
    public Planned rescale(int workers, RemoteJob job) {
        return directory.locked(() -> {
            Starter starter = new Starter(directory, directory.read());
            Census census = undoingOnFailure(
                    starter, () -> awaitWorkers(starter, workers, job, first -> first.usable() + first.leaving()));
            Planned planned = job.rescale(workers);
            directory.write(starter.record().with(starter.record().blueprint().withWorkers(workers)));
            if (census.usable() < workers) {
                // A leaving worker that was counted on may have been dismissed just before the command.
                Starter replacer = new Starter(directory, directory.read());
                undoingOnFailure(replacer, () -> awaitWorkers(replacer, workers, job, Census::usable));
            }
            return planned;
        });
    }

    /** Waits for the workers that a plan has released, which exit by themselves. */
    public void awaitExits(Status before, RemoteJob job) {
        Set<Long> pids =
                before.workersAndSpares().stream().map(Status.Worker::pid).collect(Collectors.toSet());
        Supplier<List<String>> lingering =
                () -> Census.of(directory, directory.read(), job.status(TAKEOVER_PATIENCE)).joining().stream()
                        .filter(member -> pids.contains(member.pid()))
                        .map(Member::id)
                        .toList();
        if (!Poll.until(EXIT_PATIENCE, () -> lingering.get().isEmpty())) {
            throw new ProblemException("the plan has finished, but the workers " + lingering.get()
                    + " have left the job without exiting; are they paused?");
        }
    }

    public RemoteJob job() {
        ClusterRecord record = directory.read();
        List<String> urls = urlsOf(record);
        if (urls.isEmpty()) {
            throw new ProblemException(
                    "the cluster is down; start it with 'tidewater up --dir " + directory.root() + "'");
        }
        return new RemoteJob(urls, record.blueprint().security().caller());
    }

    /** The broker or controllers that have died, which the job's own status cannot name. */
    public List<Problem> problems() {
        return directory.read().processes().stream()
                .filter(member -> !member.is(Member.WORKER) && !Starter.isGuest(member) && !member.isAlive())
                .map(this::notRunning)
                .toList();
    }

    private Problem notRunning(Member member) {
        String command = "tidewater up --dir " + directory.root();
        String text = "%s is not running (see %s); '%s' starts it again"
                .formatted(member.id(), directory.log(member.id()), command);
        return JobProblem.PROCESS_DOWN.of(member.id(), text).withRemedy(command);
    }

    private ClusterRecord recordFor(Blueprint blueprint) {
        Optional<ClusterRecord> before = directory.find();
        if (before.isEmpty() || before.get().alive().isEmpty()) {
            return ClusterRecord.lay(blueprint, System.getenv().getOrDefault("TIDEWATER_LIB", ""), before);
        }
        Blueprint running = before.get().blueprint();
        if (!blueprint.job().repeats(running.job())) {
            throw new ProblemException(
                    "the cluster in " + directory.root()
                            + " is running another jar or other parameters; use 'tidewater upgrade', or run 'tidewater down' first");
        }
        if (running.controllers() != blueprint.controllers()
                || !running.controllerOptions().equals(blueprint.controllerOptions())
                || !running.featureLevel().equals(blueprint.featureLevel())
                || !running.security().equals(blueprint.security())
                || !running.settings().equals(blueprint.settings())) {
            throw new ProblemException(
                    "the cluster in " + directory.root()
                            + " is running, and all its nodes must agree on --controllers, --controller-option, --feature-level, --set, --secrets and --kafka-config; run 'tidewater down' first");
        }
        if (running.unflushed() != blueprint.unflushed() && before.get().isRunning(Member.BROKER)) {
            throw new ProblemException("the Kafka of the cluster in " + directory.root()
                    + " is running, and takes up --unflushed only at its start; run 'tidewater down' first");
        }
        return before.get().with(blueprint.withJob(running.job()));
    }

    private Status awaitRunning(Starter starter, Blueprint blueprint, boolean resize) {
        Poll poll = new Poll(START_PATIENCE);
        String obstacle;
        do {
            starter.checkChildren();
            // Afresh, so that the controller is asked first: the address that answers is shown, and a worker may be
            // released.
            RemoteJob job =
                    new RemoteJob(urlsOf(starter.record()), blueprint.security().caller());
            try {
                Status status = job.status();
                if (status.hasEnded()) {
                    return status;
                }
                int workers = resize || status.wantedWorkers() == 0 ? blueprint.workers() : status.wantedWorkers();
                int processes = workers + blueprint.spares();
                Census census = Census.of(directory, starter.record(), status);
                // A job that comes back smaller releases workers that were meant to be its spares.
                starter.startWorkers(
                        processes - census.usable() - census.joining().size());
                if (census.usable() < processes || census.dead() > 0) {
                    obstacle = census.usable() + " of " + processes + " workers have joined " + status.problems();
                } else if (status.wantedWorkers() != workers) {
                    obstacle = "plan " + job.rescale(workers).plan() + " has only just been made";
                } else if (!status.running() || status.activeWorkers() != workers) {
                    obstacle = "not every range has been taken up " + status.problems();
                } else {
                    return status;
                }
            } catch (UnavailableException e) {
                obstacle = String.valueOf(e.getMessage());
                if (obstacle.contains(Client.REFUSES)) {
                    throw new ProblemException(obstacle, e);
                }
                if (obstacle.contains(Client.NEEDS_OLD_CODE)) {
                    throw new ProblemException(obstacle + ". Start that code, and then run 'tidewater upgrade'", e);
                }
                if (obstacle.contains(Client.MOVES_STATE)) {
                    long alive = starter.record().alive().stream()
                            .filter(member -> member.is(Member.WORKER))
                            .count();
                    starter.startWorkers(blueprint.workers() + blueprint.spares() - (int) alive);
                }
                if (obstacle.contains(Client.PREPARES_TABLE) || obstacle.contains(Client.MOVES_STATE)) {
                    poll = new Poll(START_PATIENCE);
                }
            }
        } while (poll.again());
        throw gaveUp("the job is not running", obstacle);
    }

    private Census awaitWorkers(Starter starter, int workers, RemoteJob job, ToIntFunction<Census> available) {
        Poll poll = new Poll(START_PATIENCE);
        Census census;
        do {
            starter.checkChildren();
            census = Census.of(directory, starter.record(), job.status(TAKEOVER_PATIENCE));
            if (available.applyAsInt(census) >= workers) {
                return census;
            }
            // Any other worker that is alive but not listed may be paused or on its way out, so it is not counted on.
            long coming = census.joining().stream()
                    .filter(starter.started()::contains)
                    .count();
            starter.startWorkers(workers - available.applyAsInt(census) - (int) coming);
        } while (poll.again());
        throw gaveUp("the new workers are not ready", census.usable() + " of " + workers + " have joined");
    }

    private ProblemException gaveUp(String what, @Nullable String obstacle) {
        return new ProblemException("%s after %d s: %s; see the logs in %s"
                .formatted(
                        what,
                        START_PATIENCE.toSeconds(),
                        obstacle,
                        directory.root().resolve("logs")));
    }

    /** Ctrl-C counts as a failure. */
    private static <T> T undoingOnFailure(Starter starter, Supplier<T> action) {
        Thread undo = new Thread(starter::abandon, "undo-start");
        Runtime.getRuntime().addShutdownHook(undo);
        try {
            return action.get();
        } catch (RuntimeException e) {
            starter.abandon();
            throw e;
        } finally {
            starter.keep();
        }
    }

    /** Controllers come first, being the only nodes that a rescale leaves alone. A guest comes before them, since they may not know of it. */
    private static List<String> urlsOf(ClusterRecord record) {
        return Stream.concat(
                        record.alive(Member.CONTROLLER).stream()
                                .sorted(Comparator.comparing(member -> !Starter.isGuest(member))),
                        record.alive(Member.WORKER).stream())
                .flatMap(member -> member.http().stream())
                .toList();
    }
}
