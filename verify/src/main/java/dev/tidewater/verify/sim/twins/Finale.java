package dev.tidewater.verify.sim.twins;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.starts.EndOrder;
import dev.tidewater.engine.controller.starts.StartAt;
import dev.tidewater.verify.sim.check.FenceChecker;
import dev.tidewater.verify.sim.check.OwnershipChecker;
import dev.tidewater.verify.sim.check.Patience;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Order;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Has a job with {@code --until} finish a twin's script. At the very moment when its end is logged, the twin must have given all the right
 * answers. With a time, the script's fillers may never be sent, so that only the end closes the last windows.
 */
public final class Finale {
    private static final int MOST_FAULTS = 6;
    private static final int STRAYS = 5;

    private final Twin twin;
    private final Cluster cluster;
    private final Dice dice;

    /** Every window of the script ends before this, and every filler comes after it. */
    private final long endMillis;

    private boolean hasEnded;

    public Finale(Twin twin) {
        this.twin = twin;
        this.cluster = twin.cluster;
        this.dice = twin.world.dice().fork();
        this.endMillis = twin.script.endMillis() + Script.LONGEST_WAIT_MILLIS - Script.DISORDER.toMillis();
    }

    /** Timers in processing time do not hold up an end, and it needs the latest feature level. */
    public static boolean suits(Recipe recipe) {
        return !recipe.has(Step.WATCHDOG) && !recipe.raisesLevel();
    }

    public void play() {
        Disturber disturber = new Disturber(twin);
        if (disturber.allowsABackfill() && dice.chance(0.8)) {
            prepare();
            twin.create();
            twin.startWorkers();
        } else {
            disturber.runUntil(twin.script.endMillis() - dice.uniform(5_000, 35_000));
            disturber.restoreAfter(this::prepare);
        }
        Patience patience = Patience.forSavepoints(twin.world, cluster);
        patience.await("the job to end", () -> hasEnded ? Optional.empty() : Optional.of(twin.report()));
        twin.world.timeline().runFor(5 * Timeline.SECONDS);
        twin.requireRightAnswersNow();
    }

    private void prepare() {
        boolean hasTime = twin.nowMillis() < endMillis && dice.chance(0.7);
        if (hasTime && dice.chance(0.7)) {
            twin.withholdFillers();
            twin.world.coverage().reached(EndSituation.CLOSED_BY_THE_END_ALONE);
        }
        long leftMillis = twin.script.records().getLast().arrivalMillis() - twin.nowMillis();
        twin.world.timeline().runFor(Math.max(0, leftMillis) * Timeline.MILLIS + 5 * Timeline.SECONDS);
        if (hasTime) {
            sendStrays(endMillis);
        }
        twin.world.coverage().reached(hasTime ? EndSituation.ENDED_AT_A_TIME : EndSituation.ENDED_AT_OFFSETS);
        twin.endAt(
                hasTime
                        ? EndOrder.at(endMillis)
                        : new EndOrder("latest", Optional.empty(), Map.of(), Optional.of(new StartAt.Latest())));
        FenceChecker decisions =
                new FenceChecker(twin.world.coverage(), new OwnershipChecker(twin.world.coverage(), _ -> {}));
        decisions.listen(this::onDecision);
        cluster.kafka().observe(decisions);
    }

    private void onDecision(ControlEvent event) {
        if (event instanceof ControlEvent.Created || event instanceof ControlEvent.Restored) {
            twin.world.timeline().after(0, this::onCreated);
        } else if (event instanceof ControlEvent.InputEnded) {
            hasEnded = true;
            twin.requireRightAnswersNow();
        }
    }

    private void onCreated() {
        sendStrays(endMillis - 1);
        if (dice.chance(0.3)) {
            cluster.kafka()
                    .grow(
                            Script.USES,
                            2 * cluster.kafka().partitions(Script.USES).size());
            twin.world.coverage().reached(EndSituation.GREW_BEHIND_THE_END);
        }
        strike(dice.between(0, MOST_FAULTS));
    }

    /** Uses that must not count. */
    private void sendStrays(long eventMillis) {
        for (int key = 0; key < STRAYS; key++) {
            twin.send(Sent.sound(twin.nowMillis(), Script.USES, "k" + key, eventMillis + "#" + (9000 + key)));
        }
    }

    private void strike(int faultsLeft) {
        twin.world.timeline().after(dice.spread(50, 3_000) * Timeline.MILLIS, () -> {
            if (faultsLeft > 0 && !hasEnded) {
                twin.world.coverage().reached(EndSituation.FAULT_BEFORE_THE_END);
                strikeOnce();
                strike(faultsLeft - 1);
            }
        });
    }

    private void strikeOnce() {
        switch (dice.below(3)) {
            case 0 -> {
                Machine machine = dice.pick(cluster.machines());
                machine.kill();
                cluster.boot(machine);
            }
            case 1 -> twin.operator.give(dice.pick(List.of(Order.RESCALE, Order.SPLIT, Order.MERGE)));
            default -> {
                Runnable mend = cluster.kafka().takeOffline(dice.pick(twin.topicsInUse()));
                twin.world.timeline().after(dice.uniform(500, 6_000) * Timeline.MILLIS, mend);
            }
        }
    }
}
