package dev.tidewater.node.local;

import dev.tidewater.engine.protocol.Stance;
import dev.tidewater.node.document.Repartition;
import dev.tidewater.node.document.Status;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.remote.Poll;
import dev.tidewater.node.remote.RemoteJob;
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
 */
final class Upgrade {
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final Duration WARM_UP_PATIENCE = Duration.ofSeconds(30);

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

    void run() {
        List<Member> old = before.alive(Member.WORKER);
        Member first = admitFirst();
        progress.accept("The job has accepted the new code, on " + first.id() + ".");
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
        for (Member controller : before.alive(Member.CONTROLLER)) {
            Stopper.stop(List.of(controller));
            starter.startServices();
            RemoteJob restarted = nodeOf(starter.started().getLast());
            await(controller.id() + " to restart", PATIENCE, () -> answers(restarted));
            progress.accept("Restarted " + controller.id() + ".");
        }
    }

    private Member admitFirst() {
        try {
            return startWorker();
        } catch (ProblemException e) {
            starter.abandon();
            directory.write(before);
            throw new ProblemException("nothing was changed: " + e.getMessage(), e);
        }
    }

    private Member startWorker() {
        starter.startWorkers(1);
        Member worker = starter.started().getLast();
        await(worker.id() + " to join", PATIENCE, () -> isListed(worker));
        Poll.until(
                WARM_UP_PATIENCE,
                () -> status().workersAndSpares().stream()
                        .anyMatch(listed -> listed.pid() == worker.pid() && listed.is(Stance.WARM)));
        return worker;
    }

    /** A move takes as long as its state needs, so this has no deadline. Stopping it, or running it again, is safe. */
    private void drain(Member worker) {
        if (isListed(worker)) {
            job.get().repartition(new Repartition("drain", Optional.of(worker.id())));
        }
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
