package dev.tidewater.verify.sim;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.engine.protocol.StoreMarker;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.engine.protocol.problem.KafkaProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.StoreProblem;
import dev.tidewater.engine.storage.checkpoint.SstName;
import dev.tidewater.verify.sim.check.FenceChecker;
import dev.tidewater.verify.sim.check.ProgressChecker;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.world.Situation;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Violation;
import dev.tidewater.verify.sim.world.World;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the world takes from a job that is at rest, at the end of a run. Unlike the storm's faults, nobody undoes these. */
final class Losses {
    private static final Logger LOG = LoggerFactory.getLogger(Losses.class);

    private final World world;
    private final Cluster cluster;
    private final ProgressChecker progress;
    private final Operator operator;
    private final long collectionNanos;

    Losses(World world, Scenario scenario, Cluster cluster, ProgressChecker progress, Operator operator) {
        this.world = world;
        this.cluster = cluster;
        this.progress = progress;
        this.operator = operator;
        this.collectionNanos = scenario.settings().collectionInterval().toNanos();
    }

    /** The workers must put everything back, even if they are restarted first, as long as one disk has all of a file. */
    void loseRunsThatWorkersHave(Supplier<Set<String>> runsInUse) {
        boolean restart = world.dice().chance(0.5);
        List<String> victims = cluster.store().runs().stream()
                .filter(name -> runsInUse.get().contains(name) && (!restart || isWholeOnADisk(name)))
                .toList();
        LOG.info("the store loses {}", victims);
        var _ = cluster.store().lose(victims);
        if (restart) {
            cluster.workers().forEach(Machine::kill);
            cluster.workers().forEach(cluster::boot);
        }
        progress.await(
                "the workers to mend the store",
                () -> runsInUse.get().stream()
                        .filter(cluster.store().lost()::contains)
                        .map(name -> "it still lacks " + name)
                        .findFirst());
        world.coverage().reached(Situation.LOST_RUNS_MENDED);
    }

    /** The job must say so, and delete nothing until the backup is restored. A working set it can do without. */
    void loseTheLastCopyOfARun(Supplier<Set<String>> runsInUse, Predicate<String> isWorkingSet) {
        Optional<String> victim = cluster.store().runs().stream()
                .filter(runsInUse.get()::contains)
                .findFirst();
        if (victim.isEmpty()) {
            return;
        }
        LOG.info("{} is lost, with every disk", victim.get());
        Runnable restore = cluster.store().lose(List.of(victim.get()));
        for (Machine machine : cluster.machines()) {
            machine.losePower();
            machine.disk().wipe();
        }
        // Deletions that the store did not answer may still be on their way.
        world.timeline().runFor(2 * World.LONGEST_DELAY_NANOS);
        String garbage = new SstName(SstName.parse(victim.get()).orElseThrow().instance(), new Term(0), 0).toString();
        cluster.store().plant(garbage);
        cluster.machines().forEach(cluster::boot);
        if (isWorkingSet.test(victim.get())) {
            progress.await("the job to rest without a working set", progress::unrest);
        } else if (runsInUse.get().contains(victim.get())) {
            awaitProblem(
                    victim.get(),
                    problem -> problem.is(StoreProblem.STORE_FILE_LOST)
                            && problem.subject().equals(victim.get()));
            world.timeline().runFor(3 * collectionNanos);
            if (!cluster.store().names().contains(garbage)) {
                throw new Violation("P8", "garbage was collected while the store lacked " + victim.get());
            }
            world.coverage().reached(Situation.NOTHING_COLLECTED_WHILE_A_RUN_WAS_LOST);
        }
        restore.run();
    }

    /** The workers have all the state, so an operator's order must bring the job back with nothing lost. */
    void loseJournalUnderLiveWorkers(Runnable load) {
        load.run();
        world.timeline().runFor(world.dice().uniform(0, 200 * Timeline.MILLIS));
        recreate(Cluster.TOPICS.journal());
        load.run();
        awaitProblem("the lost journal", problem -> problem.is(KafkaProblem.JOURNAL_LOST));
        world.timeline().runFor(world.dice().uniform(0, 10 * Timeline.SECONDS));
        awaitReplacement(RemedyAnswer.Kind.APPLIED);
        if (world.dice().chance(0.5)) {
            world.timeline().runFor(world.dice().uniform(0, 300 * Timeline.MILLIS));
            cluster.controllers().forEach(Machine::kill);
            cluster.controllers().forEach(cluster::boot);
        }
    }

    /** The job must say what happened, and close no epoch by what is left of the journal. */
    void loseJournalWithItsWorkers(FenceChecker fences) {
        cluster.workers().forEach(Machine::kill);
        boolean trimmed = world.dice().chance(0.5);
        if (trimmed) {
            world.coverage().reached(Situation.JOURNAL_TRIMMED_BY_A_STRANGER);
            trim(Cluster.TOPICS.journal());
        } else {
            recreate(Cluster.TOPICS.journal());
        }
        fences.listen(event -> {
            if (event instanceof ControlEvent.Closed) {
                throw new Violation("P4", "the journal is gone, and yet " + event);
            }
        });
        cluster.workers().forEach(cluster::boot);
        KafkaProblem code = trimmed ? KafkaProblem.JOURNAL_TRIMMED : KafkaProblem.JOURNAL_LOST_WITH_WORKER;
        awaitProblem(code.code(), problem -> problem.is(code));
        awaitProblem("a savepoint as a way out", problem -> problem.text().contains("from a savepoint"));
        awaitReplacement(RemedyAnswer.Kind.REFUSED);
        world.timeline().runFor(5 * Timeline.SECONDS);
    }

    /** No job may begin in its place until an operator has given it up by name. */
    void loseControlLog(FenceChecker fences) {
        String instance = cluster.store().names().stream()
                .flatMap(name -> StoreMarker.parse(name).stream())
                .findFirst()
                .orElseThrow()
                .instance();
        fences.listen(event -> {
            if (event instanceof ControlEvent.Created) {
                throw new Violation("P8", "the job has started again with no state");
            }
        });
        int way = world.dice().below(4);
        if (way == 0) {
            cluster.controllers().forEach(Machine::kill);
            world.timeline().runFor(World.LONGEST_DELAY_NANOS);
            trim(Cluster.TOPICS.control());
        } else {
            recreate(Cluster.TOPICS.control());
            world.timeline().runFor(world.dice().uniform(0, 5 * Timeline.SECONDS));
            cluster.controllers().forEach(Machine::kill);
        }
        if (way == 1) {
            recreate(Cluster.TOPICS.journal());
        } else if (way == 2) {
            cluster.workers().forEach(Machine::kill);
            cluster.store().names().clear();
        }
        cluster.controllers().forEach(cluster::boot);
        this.<JobStatus>awaitAnswer(
                "a controller to say why it waits",
                operator.client()::status,
                answer -> answer instanceof Result.Failed<JobStatus> failed
                        && failed.detail().contains(Client.REFUSES));
        if (way == 1 || way == 3) {
            List<ControlEvent> decided = new ArrayList<>();
            fences.listen(decided::add);
            cluster.machines().forEach(Machine::kill);
            recreate(Cluster.TOPICS.journal());
            cluster.abandon(instance);
            cluster.controllers().forEach(cluster::boot);
            progress.await(
                    "the new job", () -> decided.isEmpty() ? Optional.of("it has not been created") : Optional.empty());
            world.coverage().reached(Situation.LOST_JOB_ABANDONED);
        }
    }

    private void recreate(String topic) {
        LOG.info("{} is deleted and created again", topic);
        cluster.kafka().empty(topic);
    }

    private void trim(String topic) {
        LOG.info("{} is emptied", topic);
        cluster.kafka()
                .partitions(topic)
                .forEach(partition -> partition.trim(partition.extent().end()));
    }

    private void awaitReplacement(RemedyAnswer.Kind wanted) {
        this.<RemedyAnswer>awaitAnswer(
                "replace-journal to be " + wanted,
                then -> operator.client().remedy(new Remedy.ReplaceJournal(), true, then),
                answer -> answer instanceof Result.Ok<RemedyAnswer>(RemedyAnswer given) && given.kind() == wanted);
    }

    /** Asks again after each answer that is not the wanted one. */
    private <T> void awaitAnswer(String goal, Consumer<Consumer<Result<T>>> question, Predicate<Result<T>> wanted) {
        Deque<Result<T>> answers = new ArrayDeque<>();
        question.accept(answers::add);
        progress.await(goal, () -> {
            Result<T> answer = answers.pollFirst();
            if (answer == null) {
                return Optional.of("there is no such answer");
            }
            if (wanted.test(answer)) {
                return Optional.empty();
            }
            question.accept(answers::add);
            return Optional.of(answer.toString());
        });
    }

    private void awaitProblem(String what, Predicate<Problem> isIt) {
        progress.await("the status to speak of " + what, () -> {
            boolean said = operator.status().stream()
                    .flatMap(job -> job.problems().stream())
                    .anyMatch(isIt);
            return said ? Optional.empty() : Optional.of("it does not");
        });
    }

    private boolean isWholeOnADisk(String name) {
        byte[] object = cluster.store().bytesOf(name).orElseThrow();
        return cluster.workers().stream().anyMatch(worker -> {
            try {
                return Arrays.equals(object, worker.disk().read(name, 0, object.length));
            } catch (IOException e) {
                return false;
            }
        });
    }
}
