package dev.tidewater.verify.sim.twins;

import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.world.Dice;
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
        WRONG_CLOCKS;

        static Kind draw(Dice dice) {
            return dice.chance(0.6) ? NONE : dice.pick(List.of(STALLS, WRONG_CLOCKS));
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
        Disturbance disturbance = kind == Kind.WRONG_CLOCKS
                ? Disturbance.CLOCK_JUMP
                : dice.pick(List.of(Disturbance.PAUSE, Disturbance.ONE_CONTROLLER_DOWN, Disturbance.ELECTION));
        twin.note(disturbance);
        switch (disturbance) {
            case CLOCK_JUMP ->
                dice.pick(twin.cluster.machines())
                        .loop()
                        .setWallSkewMillis(dice.spread(50, WORST_SKEW_MILLIS) * (dice.chance(0.5) ? 1 : -1));
            case PAUSE -> {
                Machine machine = dice.pick(twin.cluster.machines());
                keepAway(machine, machine.loop().pause());
            }
            case ONE_CONTROLLER_DOWN -> {
                Machine controller = dice.pick(twin.cluster.controllers());
                controller.kill();
                keepAway(controller, () -> twin.cluster.boot(controller));
            }
            default ->
                twin.cluster.kafka().takeOffline(dice.pick(twin.inputs())).run();
        }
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
