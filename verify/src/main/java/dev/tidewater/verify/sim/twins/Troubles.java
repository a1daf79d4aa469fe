package dev.tidewater.verify.sim.twins;

import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.faults.TickLosses;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.ArrayList;
import java.util.List;

/** Faults of single nodes that go on beside a twin's chain of disturbances. They are aimed at whoever records the order of the inputs. */
final class Troubles {
    private static final long WORST_SKEW_MILLIS = 600_000;

    /** Which of them a recipe has. */
    enum Kind {
        NONE,
        /** Nodes are paused, a controller stays down, and an input's partitions elect new leaders. */
        STALLS,
        /** The time of day jumps on one node or another. */
        WRONG_CLOCKS,
        /** The topic of ticks loses records or is out of reach, so any time may be a gap. */
        LOST_TICKS,
        /** The workers are down at the script's growth, and the leader is paused, so that only the standby sees it. */
        PAUSED_LEADER_AT_THE_GROWTH,
        /** The workers are down at the script's growth from two partitions to four, which has three for a moment in which nothing is sent. */
        GROWTH_IN_TWO_STEPS;

        /** These are never drawn by chance, since few recipes can have them. */
        boolean aimsAtTheGrowth() {
            return this == PAUSED_LEADER_AT_THE_GROWTH || this == GROWTH_IN_TWO_STEPS;
        }

        static Kind draw(Dice dice) {
            return dice.chance(0.6) ? NONE : dice.pick(List.of(STALLS, STALLS, WRONG_CLOCKS, LOST_TICKS));
        }
    }

    private final Twin twin;
    private final Witnesses witnesses;
    private final Dice dice;
    private final List<Runnable> remedies = new ArrayList<>();

    Troubles(Twin twin, Witnesses witnesses, Dice dice) {
        this.twin = twin;
        this.witnesses = witnesses;
        this.dice = dice;
    }

    /** Begins one, which ends by itself within seconds. A wrong clock stays until its node restarts. */
    void beginOne(Kind kind) {
        Disturbance disturbance = switch (kind) {
            case NONE, PAUSED_LEADER_AT_THE_GROWTH, GROWTH_IN_TWO_STEPS ->
                throw new IllegalArgumentException(kind + " does not recur");
            case STALLS -> dice.pick(List.of(Disturbance.PAUSE, Disturbance.ONE_CONTROLLER_DOWN, Disturbance.ELECTION));
            case WRONG_CLOCKS -> Disturbance.CLOCK_JUMP;
            case LOST_TICKS -> Disturbance.TICK_LOSSES;
        };
        twin.note(disturbance);
        switch (disturbance) {
            case CLOCK_JUMP -> {
                dice.pick(twin.cluster.machines())
                        .loop()
                        .setWallSkewMillis(dice.spread(50, WORST_SKEW_MILLIS) * (dice.chance(0.5) ? 1 : -1));
                twin.history.noteClockJump(twin.nowMillis());
            }
            case PAUSE -> {
                Machine machine = dice.pick(twin.cluster.machines());
                keepAway(machine, machine.loop().pause());
            }
            case ONE_CONTROLLER_DOWN -> {
                Machine controller = dice.pick(twin.cluster.controllers());
                controller.kill();
                keepAway(controller, () -> twin.cluster.boot(controller));
            }
            case TICK_LOSSES -> {
                new TickLosses(twin.world.timeline(), dice, twin.cluster.kafka()).strikeWithin(5 * Timeline.SECONDS);
                twin.history.gaps().add(0, twin.script.records().getLast().arrivalMillis());
            }
            default ->
                twin.cluster.kafka().takeOffline(dice.pick(twin.inputs())).run();
        }
    }

    /** Runs until the script's growth is over. */
    void besetGrowth(Kind kind) {
        Script.Growth growth = twin.script.growth().orElseThrow();
        List<Machine> workers = twin.cluster.workers();
        passUntil(growth.millis() - dice.uniform(3_000, 6_000));
        twin.note(Disturbance.BACKLOG);
        Runnable over = witnesses.unsettleWorkers();
        workers.forEach(Machine::kill);
        if (kind == Kind.GROWTH_IN_TWO_STEPS) {
            passUntil(growth.millis() - 500);
            twin.grow(growth.topic(), twin.scenario.partitions() + 1);
        } else {
            // The script's last records before a growth are a second old.
            passUntil(growth.millis() - dice.uniform(1_200, 2_500));
            twin.note(Disturbance.PAUSE);
            Machine leader = twin.cluster
                    .machineAt(twin.operator.status().orElseThrow().controller())
                    .orElseThrow();
            Runnable noteReturn = witnesses.lose(leader);
            Runnable wake = leader.loop().pause();
            passUntil(growth.millis() + 10);
            wake.run();
            noteReturn.run();
        }
        passUntil(growth.millis() + dice.uniform(2_000, 5_000));
        workers.forEach(twin.cluster::boot);
        over.run();
    }

    private void passUntil(long millis) {
        twin.world.timeline().runFor(Math.max(0, millis - twin.nowMillis()) * Timeline.MILLIS);
    }

    void endAll() {
        List.copyOf(remedies).forEach(this::end);
    }

    private void keepAway(Machine machine, Runnable bringBack) {
        Runnable noteReturn = witnesses.lose(machine);
        Runnable remedy = () -> {
            bringBack.run();
            noteReturn.run();
        };
        remedies.add(remedy);
        twin.at(twin.nowMillis() + dice.spread(300, 10_000), () -> end(remedy));
    }

    private void end(Runnable remedy) {
        if (remedies.remove(remedy)) {
            remedy.run();
        }
    }
}
