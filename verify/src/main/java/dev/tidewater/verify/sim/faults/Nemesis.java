package dev.tidewater.verify.sim.faults;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;

import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Fault;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Move;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Situation;
import dev.tidewater.verify.sim.world.World;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Decides when faults strike, and whom. Some come at random. The rest lie in wait, for a move or for a rare path in the
 * engine, because the windows that matter are too short to hit by chance.
 */
public final class Nemesis {
    private final World world;
    private final Dice dice;
    private final Scenario scenario;
    private final Cluster cluster;
    private final Sabotage sabotage;
    private final LateCommits lateCommits;
    private final Map<CoverageMark, Fault> ambushes = new EnumMap<>(CoverageMark.class);
    private final List<Fault> awaitingMove = new ArrayList<>();
    private Optional<Move> lastMove = Optional.empty();
    private boolean stopped;

    public Nemesis(World world, Scenario scenario, Cluster cluster) {
        this.world = world;
        this.dice = world.dice().fork();
        this.scenario = scenario;
        this.cluster = cluster;
        this.sabotage = new Sabotage(world, scenario, cluster, this::lastMove);
        this.lateCommits = new LateCommits(world, cluster.kafka());
    }

    public void start() {
        if (scenario.faults().isEmpty()) {
            world.coverage().reached(Situation.NO_FAULTS);
        } else {
            cluster.witness(this::onRarePath);
            cluster.kafka().observe(lateCommits);
            plotLater();
        }
    }

    /** Ends every fault. Some of the machines that are down stay down. */
    public void stop() {
        stopped = true;
        lateCommits.stop();
        sabotage.endAll();
    }

    public Optional<Move> lastMove() {
        return lastMove;
    }

    private void plotLater() {
        world.timeline().after(dice.uniform(0, 2 * scenario.faultGapNanos()), () -> {
            if (!stopped) {
                plot(dice.pick(scenario.faults()));
                plotLater();
            }
        });
    }

    private void plot(Fault fault) {
        switch (dice.below(3)) {
            case 0 -> strike(fault, dice.pick(cluster.machines()));
            case 1 -> awaitingMove.add(fault);
            default -> {
                // Most marks never come up in a given run, so one fault waits at several.
                for (int i = 0; i < 4; i++) {
                    ambushes.put(dice.pick(List.of(CoverageMark.values())), fault);
                }
            }
        }
    }

    /** For a run that knows when a fault would hurt most. A seed that is to have no faults still has none. */
    public void strikeNow(Fault fault) {
        if (!scenario.faults().isEmpty()) {
            strike(fault, dice.pick(cluster.machines()));
        }
    }

    public void onMove(Move move) {
        lastMove = Optional.of(move);
        for (Fault fault : awaitingMove) {
            world.timeline().after(dice.spread(MILLIS / 10, 500 * MILLIS), () -> {
                world.coverage().reached(Situation.FAULT_AIMED_AT_A_MOVE);
                cluster.machineAt((dice.chance(0.5) ? move.from() : move.to()).address())
                        .ifPresent(victim -> strike(fault, victim));
            });
        }
        awaitingMove.clear();
    }

    private void onRarePath(Machine machine, CoverageMark mark) {
        Fault fault = ambushes.remove(mark);
        if (fault == null || stopped) {
            return;
        }
        world.coverage().reached(Situation.FAULT_AIMED_AT_A_RARE_PATH);
        if (dice.chance(0.5)) {
            strike(fault, machine);
        } else {
            world.timeline().after(dice.spread(MILLIS / 10, 50 * MILLIS), () -> strike(fault, machine));
        }
    }

    private void strike(Fault fault, Machine victim) {
        if (!stopped) {
            world.coverage().reached(fault);
            sabotage.inflict(fault, victim);
        }
    }
}
