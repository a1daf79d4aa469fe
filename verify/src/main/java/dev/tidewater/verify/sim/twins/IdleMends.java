package dev.tidewater.verify.sim.twins;

import dev.tidewater.api.ListSpec;
import dev.tidewater.api.Stage;
import dev.tidewater.api.spi.ErasableTimers;
import dev.tidewater.api.spi.StoredState;
import dev.tidewater.verify.sim.check.Patience;
import dev.tidewater.verify.sim.clients.Mender;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.List;
import java.util.TreeMap;

/**
 * Keeps mending a twin's cells to what they were read as, in whatever state and through all its disturbances. The right answers stay the
 * same, so a mend that erased an event, or harmed a window or a time to live, would show in them.
 */
public final class IdleMends {
    private static final long MEAN_PAUSE_NANOS = 60 * Timeline.MILLIS;

    private final Twin twin;
    private final Mender mender;
    private final Dice dice;

    public IdleMends(Twin twin) {
        this.twin = twin;
        this.mender = new Mender(twin.world, twin.operator.client());
        this.dice = twin.world.dice().fork();
        mender.followStages(
                name -> twin.stages().stream().anyMatch(stage -> stage.name().equals(name)));
    }

    public void start() {
        if (twin.nowMillis() < twin.script.endMillis()) {
            mendOne();
            twin.world.timeline().after(dice.uniform(0, 2 * MEAN_PAUSE_NANOS), this::start);
        }
    }

    public void requireRightRecords() {
        mender.audit(
                Patience.forSavepoints(twin.world, twin.cluster),
                name -> twin.stages().stream()
                        .filter(stage -> stage.name().equals(name))
                        .flatMap(stage -> stage.states().stream())
                        .noneMatch(state -> state.name().endsWith(ErasableTimers.STATE)));
    }

    private void mendOne() {
        List<Stage<?, ?>> stages = twin.stages().stream()
                .filter(stage -> !stage.states().isEmpty())
                .toList();
        if (stages.isEmpty()) {
            return;
        }
        Stage<?, ?> stage = dice.pick(stages);
        String key = dice.pick(twin.script.records()).key();
        String state = dice.pick(new TreeMap<>(StoredState.of(stage))
                .entrySet().stream()
                        .filter(entry -> !(entry.getValue() instanceof ListSpec<?>))
                        .map(entry -> entry.getKey())
                        .toList());
        mender.read(stage, key, state, cells -> {
            if (!cells.isEmpty()) {
                Mender.Cell cell = dice.pick(cells);
                var _ = mender.mend(stage, key, state, cell, cell.value());
            }
        });
    }
}
