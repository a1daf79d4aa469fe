package dev.tidewater.verify.chaos.cluster;

import dev.tidewater.verify.chaos.clients.Autoscaler;
import dev.tidewater.verify.chaos.clients.Routine;
import dev.tidewater.verify.chaos.record.Entry;
import dev.tidewater.verify.chaos.record.Recorder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Deals faults from a shuffled deck, so that every kind comes up before any comes twice. Several threads may strike at
 * once, which is how faults come to overlap.
 */
public final class Nemesis {
    private static final int ATTEMPTS = 6;

    private final Cluster cluster;
    private final Autoscaler autoscaler;
    private final Recorder recorder;
    private final SplittableRandom shuffler;
    private final boolean terminates;
    private final boolean disasters;
    private final Deque<Fault> deck = new ArrayDeque<>();

    /** Kafka promises nothing with two of three brokers gone. */
    final Semaphore brokerTurn = new Semaphore(1, true);

    private final Semaphore storeTurn = new Semaphore(1);

    public Nemesis(
            Cluster cluster,
            Autoscaler autoscaler,
            Recorder recorder,
            SplittableRandom shuffler,
            boolean terminates,
            boolean disasters) {
        this.cluster = cluster;
        this.autoscaler = autoscaler;
        this.recorder = recorder;
        this.shuffler = shuffler;
        this.terminates = terminates;
        this.disasters = disasters;
    }

    /** Makes the next fault, holds it for some seconds, and undoes it. One that finds no victim is dropped in the end. */
    public void strike(RandomGenerator random) throws IOException {
        Fault fault = deal();
        Semaphore turn = switch (fault.target()) {
            case A_BROKER, ALL_BROKERS -> brokerTurn;
            case STORE -> storeTurn;
            default -> new Semaphore(1);
        };
        turn.acquireUninterruptibly();
        try {
            for (int attempt = 0; attempt < ATTEMPTS && !tryToStrike(fault, random); attempt++) {
                Routine.sleep(500);
            }
        } finally {
            turn.release();
        }
    }

    /** Kills every controller for as long as the step takes. Nothing else may be going on. */
    public void withoutControllers(Runnable step) throws IOException {
        for (Node controller : cluster.controllers) {
            controller.kill();
        }
        recorder.note("fault: every controller is dead");
        long startNanos = recorder.nanos();
        step.run();
        recorder.add(new Entry.Interregnum(startNanos, recorder.nanos()));
        recorder.add(new Entry.Fault(startNanos, recorder.nanos(), "KILL ALL_CONTROLLERS", false));
        for (Node controller : cluster.controllers) {
            controller.start();
        }
        recorder.note("mended: the controllers start again");
    }

    /** Starts a move, and in it kills every worker and controller and empties every disk. Nothing else may be going on. */
    public void loseEverything(RandomGenerator random) throws IOException {
        boolean duringMove = !aim(random).at(Fault.Target.BOTH_OWNERS).isEmpty();
        recorder.note("fault: every worker and controller is dead, and every disk is empty");
        long startNanos = recorder.nanos();
        cluster.stopJob();
        cluster.startJob();
        recorder.add(new Entry.Fault(startNanos, recorder.nanos(), "WIPE THE_WHOLE_JOB", duringMove));
    }

    /**
     * Sends SIGTERM to some or all of the workers that have ranges, and returns a condition that holds once each has exited
     * as a drained worker does. Nothing else may be going on.
     */
    public Supplier<Optional<String>> terminateOwners(RandomGenerator random) throws IOException {
        List<Node> victims = aim(random).someOwners();
        recorder.note("fault: TERMINATE " + victims + ", and nothing else");
        recorder.add(new Entry.Fault(recorder.nanos(), recorder.nanos(), "TERMINATE " + victims, false));
        Map<Node, Process> processes = new HashMap<>();
        for (Node victim : victims) {
            victim.terminate().ifPresent(process -> processes.put(victim, process));
        }
        return () -> processes.entrySet().stream()
                .filter(each -> each.getValue().isAlive() || each.getValue().exitValue() != 0)
                .map(each -> each.getKey() + " is " + each.getValue())
                .findFirst();
    }

    /**
     * Gives every node new code as an orchestrator would: SIGTERM to each in turn, and the new code to any that starts
     * meanwhile. Faults may go on. Names the node that did not exit in time, if there was one.
     */
    public Optional<String> upgrade(List<String> job, Duration patience) {
        cluster.assign(job);
        try {
            for (Node node : cluster.jobNodes()) {
                recorder.note("upgrade: " + node);
                Optional<Process> old = node.terminate();
                if (old.isPresent() && !old.get().waitFor(patience)) {
                    return Optional.of(node + " still runs " + patience.toSeconds() + " s after SIGTERM");
                }
                Routine.sleep(1000);
            }
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException("the checker could not upgrade the job: " + e, e);
        }
        return Optional.empty();
    }

    Aim aim(RandomGenerator random) {
        return new Aim(cluster, autoscaler, random);
    }

    private synchronized Fault deal() {
        if (deck.isEmpty()) {
            List<Fault> faults = new ArrayList<>(Fault.deck());
            if (terminates) {
                faults.addAll(Fault.terminations());
            }
            if (disasters) {
                faults.addAll(Fault.disasters());
            }
            faults.removeIf(fault -> fault.harm().needsSandbox() && cluster.sandbox.isEmpty());
            Collections.shuffle(faults, shuffler);
            deck.addAll(faults);
        }
        return deck.remove();
    }

    private boolean tryToStrike(Fault fault, RandomGenerator random) throws IOException {
        List<Node> victims =
                aim(random).at(fault.target()).stream().filter(Node::claim).toList();
        if (victims.isEmpty() && fault.target() != Fault.Target.STORE) {
            return false;
        }
        String what = fault.harm() + " " + fault.target() + " " + victims;
        boolean duringMove = autoscaler
                .api()
                .latest()
                .filter(status -> !status.plan().finished())
                .isPresent();
        recorder.note("fault: " + what);
        long startNanos = recorder.nanos();
        Sabotage sabotage = new Sabotage(cluster, recorder, random);
        List<Repair> repairs = new ArrayList<>();
        if (fault.target() == Fault.Target.STORE) {
            repairs.add(sabotage.harmStore(fault.harm()));
        }
        for (Node victim : victims) {
            repairs.add(sabotage.harm(victim, fault.harm()));
        }
        // A quick restart meets its own former life; anything else must outlast the failure timeout to matter.
        Routine.sleep(random.nextInt(fault.harm() == Fault.Harm.KILL ? 0 : 2000, 7000));
        for (Repair repair : repairs) {
            repair.run();
        }
        victims.forEach(Node::release);
        recorder.note("mended: " + what);
        recorder.add(new Entry.Fault(startNanos, recorder.nanos(), what, duringMove));
        return true;
    }
}
