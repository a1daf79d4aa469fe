package dev.tidewater.node.local;

import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Readiness;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.UpgradeProblem;
import dev.tidewater.node.document.Repartition;
import dev.tidewater.node.document.SavepointInfo;
import dev.tidewater.node.document.Status;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.remote.Poll;
import dev.tidewater.node.remote.RemoteJob;
import dev.tidewater.node.remote.RemoteSavepoints;
import dev.tidewater.node.remote.UnavailableException;
import dev.tidewater.node.setup.JobChoice;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Replaces a local cluster's code: for each worker, starts one with the new code and drains the old into it. That is a move
 * like any other, so nothing stalls. The controllers go last, and the job runs on while they restart.
 *
 * <p>Code with another graph cannot work beside the old. All its workers and a controller are started first, and the job then changes
 * to them by itself.
 */
final class Upgrade {
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final Duration WARM_UP_PATIENCE = Duration.ofSeconds(30);
    private static final String LABEL = "before an upgrade";

    private final ClusterDirectory directory;
    private final ClusterRecord before;
    private final Starter starter;
    private final Supplier<RemoteJob> job;
    private final Consumer<String> progress;

    /** @param job must find the nodes afresh each time, since they all change */
    Upgrade(ClusterDirectory directory, JobChoice choice, Supplier<RemoteJob> job, Consumer<String> progress) {
        this.directory = directory;
        this.before = directory.read();
        this.starter = new Starter(directory, before.with(before.blueprint().withJob(directory.keepJars(choice))));
        this.job = job;
        this.progress = progress;
    }

    /**
     * @param createTopics for those that the new code lacks, once the job has accepted it
     * @param isOneWay whether the old workers could not take over from a new one
     */
    void run(Optional<Runnable> createTopics, boolean isOneWay, boolean savesFirst) {
        List<Member> old = before.alive(Member.WORKER);
        Member first = savingFirst(
                savesFirst, () -> createTopics.map(this::startBeforeTopics).orElseGet(this::startWorker));
        progress.accept("The job has accepted the new code, on " + first.id() + ".");
        if (isOneWay || status().wantedWorkers() > 1) {
            // It can take over if the first dies, which the job insists on unless it has only one worker.
            startWorker();
        }
        // Spares go first, or a drain could hand its ranges to one that has the old code.
        for (Member worker : old) {
            if (status().spares().stream().anyMatch(spare -> spare.pid() == worker.pid())) {
                drain(worker);
            }
        }
        for (Member worker : old) {
            if (worker.isAlive()) {
                if (status().spares().isEmpty()) {
                    startWorker();
                }
                drain(worker);
            }
        }
        while (starter.record().alive(Member.WORKER).size() < old.size()) {
            startWorker();
        }
        if (starter.record().alive(Member.WORKER).size() > Math.max(1, old.size())) {
            dismissOneSpare();
        }
        restart(before.alive(Member.CONTROLLER));
    }

    void changeGraph(boolean savesFirst) {
        int wanted = Math.max(1, status().wantedWorkers());
        // An upgrade that was interrupted may have left some that the job has not taken.
        Stopper.stop(before.alive(Member.WORKER).stream()
                .filter(worker -> !isListed(worker))
                .toList());
        List<Member> old = before.alive(Member.WORKER);
        starter.expectGuest(before.blueprint());
        savingFirst(savesFirst, () -> awaitNewGraph(wanted));
        starter.commit();
        progress.accept("The job has changed to the new graph.");
        await("the new workers to take over", PATIENCE, () -> status().running() && status().activeWorkers() > 0);
        restart(before.alive(Member.CONTROLLER));
        for (Member worker : old) {
            // They are on their way out already, unless an interrupted upgrade has left some with the new code.
            if (status().workersAndSpares().stream()
                    .anyMatch(listed -> listed.pid() == worker.pid()
                            && !listed.is(JobStatus.Role.LEAVING)
                            && !listed.is(JobStatus.Role.FAILED))) {
                drain(worker);
            } else {
                awaitExit(worker);
            }
        }
        while (starter.record().alive(Member.WORKER).size() < old.size()) {
            startWorker();
        }
        // One of the cluster's own may have died meanwhile, and the guest must not be the last.
        starter.startServices();
        for (Member own : starter.record().alive(Member.CONTROLLER)) {
            await(own.id() + " to answer", PATIENCE, () -> Starter.isGuest(own) || answers(nodeOf(own)));
        }
        Stopper.stop(starter.record().alive(Member.CONTROLLER).stream()
                .filter(Starter::isGuest)
                .toList());
        starter.forgetGuests();
        // They were given the guest's address, and a controller that does not answer holds the feature level back.
        restart(starter.record().alive(Member.CONTROLLER));
        await("the cluster's own controllers to take over", PATIENCE, () -> status().running());
    }

    /** The controller creates the new topics, so it is started only once a worker has passed its checks. */
    private Member awaitNewGraph(int workers) {
        starter.startWorkers(workers, "--await-outputs");
        List<Member> fresh = starter.started();
        BooleanSupplier hasChanged = () -> fresh.stream().anyMatch(this::isListed);
        await(
                "the new workers to be checked",
                PATIENCE,
                () -> hasChanged.getAsBoolean()
                        || problem(UpgradeProblem.GRAPH_CHANGE_WAITING).isPresent());
        Member controller = starter.startGuest();
        Poll poll = new Poll(PATIENCE);
        while (!hasChanged.getAsBoolean()) {
            Optional<String> refusal = problem(UpgradeProblem.GRAPH_CHANGE_REFUSED);
            if (refusal.isPresent()) {
                throw new ProblemException(refusal.get());
            }
            starter.checkChildren();
            if (!poll.again()) {
                throw new ProblemException(
                        problem(UpgradeProblem.GRAPH_CHANGE_WAITING).orElse("the graph has not changed in time"));
            }
        }
        return controller;
    }

    /** A job that has changed its graph needs the new processes. If that is in doubt, they stay. */
    private boolean mayHaveChanged() {
        try {
            Status now = status();
            return now.codedProblems().orElse(List.of()).stream()
                            .anyMatch(problem -> problem.is(UpgradeProblem.GRAPH_CHANGING))
                    || now.workersAndSpares().stream()
                            .anyMatch(listed -> starter.started().stream().anyMatch(own -> own.pid() == listed.pid()));
        } catch (ProblemException _) {
            return true;
        }
    }

    private Optional<String> problem(UpgradeProblem code) {
        return status().codedProblems().orElse(List.of()).stream()
                .filter(problem -> problem.is(code))
                .map(Problem::text)
                .findFirst();
    }

    private void restart(List<Member> controllers) {
        for (Member controller : controllers) {
            if (Starter.isGuest(controller)) {
                continue;
            }
            Stopper.stop(List.of(controller));
            starter.startServices();
            RemoteJob restarted = nodeOf(starter.started().getLast());
            await(controller.id() + " to restart", PATIENCE, () -> answers(restarted));
            progress.accept("Restarted " + controller.id() + ".");
        }
    }

    private void dismissOneSpare() {
        List<Status.Worker> spares = status().spares();
        starter.started().stream()
                .filter(worker -> spares.stream().anyMatch(spare -> spare.pid() == worker.pid()))
                .findFirst()
                .ifPresent(this::drain);
    }

    /** The savepoint comes first, since a job that is short of workers puts a new one to work at once. */
    private Member savingFirst(boolean savesFirst, Supplier<Member> start) {
        Optional<String> savepoint = Optional.empty();
        try {
            savepoint = savesFirst ? Optional.of(takeSavepoint()) : Optional.empty();
            Member first = start.get();
            savepoint.ifPresent(id -> progress.accept(
                    "The old code cannot read what the new writes. Took savepoint " + id + " to go back to."));
            return first;
        } catch (ProblemException e) {
            if (starter.started().stream().anyMatch(Starter::isGuest) && mayHaveChanged()) {
                throw new ProblemException(
                        e.getMessage() + ". The job may have changed to the new graph; run the same command again", e);
            }
            // A worker that failed in any other way may have written what the old code cannot read.
            boolean isDiscarded =
                    (starter.hasAnyFailedToStart() || starter.started().stream().anyMatch(Starter::isGuest))
                            && savepoint.filter(this::discard).isPresent();
            starter.abandon();
            directory.write(before);
            String kept = savepoint
                    .filter(_ -> !isDiscarded)
                    .map(id -> ". Savepoint " + id + " is from before this attempt")
                    .orElse("");
            throw new ProblemException("nothing was changed: " + e.getMessage() + kept, e);
        }
    }

    /** Returns whether it could. */
    private boolean discard(String savepoint) {
        try {
            new RemoteSavepoints(job.get()).delete(savepoint, false);
            return true;
        } catch (ProblemException _) {
            return false;
        }
    }

    private Member startBeforeTopics(Runnable createTopics) {
        starter.startWorkers(1, "--await-outputs");
        Member worker = starter.started().getLast();
        await(worker.id() + " to be checked", PATIENCE, () -> isListed(worker) || awaitsOutput(worker));
        createTopics.run();
        return awaitJoining(worker);
    }

    private boolean awaitsOutput(Member worker) {
        return status().codedProblems().orElse(List.of()).stream()
                .anyMatch(problem -> problem.is(UpgradeProblem.NEW_OUTPUT_MISSING)
                        && problem.subject().equals(worker.id()));
    }

    /** It takes as long as the state needs. */
    private String takeSavepoint() {
        try {
            requireAnOldWorker(() -> {});
            RemoteSavepoints savepoints = new RemoteSavepoints(job.get());
            String id = savepoints.list().stream()
                    // A job takes one at a time, and an upgrade that was interrupted may have begun it.
                    .filter(info -> info.isUnderWay() && info.label().equals(LABEL))
                    .findFirst()
                    .orElseGet(() -> savepoints.take(Optional.of(LABEL), false, progress))
                    .id();
            Supplier<SavepointInfo> latest = () -> Poll.whileUnavailable(PATIENCE, () -> savepoints.find(id));
            while (!Poll.until(WARM_UP_PATIENCE, () -> !latest.get().isUnderWay())) {
                // The new code must not be the one to complete it.
                requireAnOldWorker(() -> discard(id));
                progress.accept("Still taking savepoint " + id + ".");
                latest.get().problem().ifPresent(problem -> progress.accept("  ! " + problem));
            }
            SavepointInfo info = latest.get();
            if (!info.isComplete()) {
                throw new ProblemException(info.problem().orElse(info.status()));
            }
            return id;
        } catch (ProblemException e) {
            throw new ProblemException(
                    "no savepoint could be taken: " + e.getMessage() + ". To do without, give --no-savepoint", e);
        }
    }

    private void requireAnOldWorker(Runnable beforeFailing) {
        if (before.alive(Member.WORKER).isEmpty()) {
            beforeFailing.run();
            throw new ProblemException("no worker is running. Start the old code again with 'tidewater up'");
        }
    }

    private Member startWorker() {
        starter.startWorkers(1);
        return awaitJoining(starter.started().getLast());
    }

    private Member awaitJoining(Member worker) {
        await(worker.id() + " to join", PATIENCE, () -> isListed(worker));
        Poll.until(
                WARM_UP_PATIENCE,
                () -> status().workersAndSpares().stream()
                        .anyMatch(listed -> listed.pid() == worker.pid() && listed.is(Readiness.WARM)));
        return worker;
    }

    private void drain(Member worker) {
        if (isListed(worker)) {
            job.get().repartition(new Repartition("drain", Optional.of(worker.id())));
        }
        awaitExit(worker);
    }

    /** A move takes as long as its state needs, so this has no deadline. Stopping it, or running it again, is safe. */
    private void awaitExit(Member worker) {
        Set<String> shown = new HashSet<>();
        while (!Poll.until(WARM_UP_PATIENCE, () -> !worker.isAlive() || !isListed(worker))) {
            starter.checkChildren();
            status().problems().stream().filter(shown::add).forEach(problem -> progress.accept("  ! " + problem));
        }
        Stopper.stop(List.of(worker));
        // A controller that is restarted before the term has ended would list the worker again, until it gave up on it.
        await("the job to run without " + worker.id(), PATIENCE, () -> !isListed(worker) && status().running());
        progress.accept("Drained " + worker.id() + ".");
    }

    private boolean isListed(Member worker) {
        return status().workersAndSpares().stream().anyMatch(listed -> listed.pid() == worker.pid());
    }

    private Status status() {
        return job.get().status(PATIENCE);
    }

    private RemoteJob nodeOf(Member member) {
        return new RemoteJob(
                member.http().stream().toList(), before.blueprint().security().caller());
    }

    private static boolean answers(RemoteJob node) {
        try {
            node.status();
            return true;
        } catch (UnavailableException _) {
            return false;
        }
    }

    private void await(String what, Duration patience, BooleanSupplier condition) {
        boolean happened = Poll.until(patience, () -> {
            starter.checkChildren();
            return condition.getAsBoolean();
        });
        if (!happened) {
            throw new ProblemException("gave up waiting for " + what + "; see the logs in "
                    + directory.root().resolve("logs"));
        }
    }
}
