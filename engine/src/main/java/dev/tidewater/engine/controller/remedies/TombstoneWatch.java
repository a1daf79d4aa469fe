package dev.tidewater.engine.controller.remedies;

import dev.tidewater.api.Stage;
import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.port.AllOf;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.storage.checkpoint.InputPast;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Logs the {@code delete.retention.ms} of each table whenever it changes, and an operator's word that a table may pass its gaps. */
final class TombstoneWatch {
    private static final long INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

    private final LeaderContext context;
    private final ControlState state;
    private final Ports ports;
    private long dueNanos;
    private int questions;

    TombstoneWatch(LeaderContext context) {
        this.context = context;
        this.state = context.state();
        this.ports = context.ports();
        this.dueNanos = context.nanos();
    }

    void tick() {
        if (questions > 0 || context.nanos() < dueNanos || !state.layout().has(Feature.TABLE_RECORDS)) {
            return;
        }
        dueNanos = context.nanos() + INTERVAL_NANOS;
        context.job().stages().stream()
                .filter(Stage::takesTombstones)
                .filter(stage -> !stage.isInternal())
                .forEach(this::askAbout);
    }

    /** A failure needs no report here. A worker that meets a gap asks too, and says why it cannot go on. */
    private void askAbout(Stage<?, ?> table) {
        questions++;
        ports.log().findTombstoneRetention(table.input(), result -> {
            questions--;
            int stage = state.layout().numberOf(table.name());
            if (stage >= 0 && result instanceof Result.Ok<Long>(Long keptMillis)) {
                long nowMillis = Math.max(ports.loop().wallMillis(), ports.log().nowMillis());
                record(stage, past -> past.withRetention(Optional.of(past.retentionSeenAs(keptMillis, nowMillis))));
            }
        });
    }

    /** @param isBlocked whether some range of the stage has stopped at records that are gone */
    void assessPassingGaps(int stage, boolean isBlocked, PendingAssessment then) {
        Optional<String> refusal = refusal(context.job().stages().get(stage), isBlocked);
        if (refusal.isPresent()) {
            then.accept(new Assessment.Refused(refusal.get()));
            return;
        }
        long askedMillis = Math.min(ports.loop().wallMillis(), ports.log().nowMillis());
        List<Partition> partitions =
                state.layout().sourcesOf(stage).mapToObj(state.layout()::source).toList();
        AllOf<Log.Extent> all = new AllOf<>(
                partitions.size(),
                then.guarding(result -> then.accept(
                        switch (result) {
                            case Result.Ok<List<Log.Extent>>(List<Log.Extent> extents) ->
                                passing(
                                        stage,
                                        new InputPast.AcceptedGaps(
                                                extents.stream()
                                                        .map(Log.Extent::end)
                                                        .toList(),
                                                askedMillis));
                            case Result.Failed<List<Log.Extent>> failed ->
                                new Assessment.Refused(failed.detail() + "; try again");
                        })));
        partitions.forEach(partition -> ports.log().extent(partition, all.part(partition.index())));
    }

    private Optional<String> refusal(Stage<?, ?> stage, boolean isBlocked) {
        if (!stage.takesTombstones() || !stage.acceptsCompaction()) {
            return Optional.of(
                    "that is only for a stage that takes tombstones and accepts compaction, which " + stage.name()
                            + " does not. Give the offset that follows the gap, or upgrade to code that says acceptingCompaction()");
        }
        if (!state.layout().has(Feature.TABLE_RECORDS)) {
            return Optional.of("that takes feature level " + Feature.TABLE_RECORDS.level() + "; do as the status says");
        }
        return isBlocked ? Optional.empty() : Optional.of("no range is blocked at a gap in topic " + stage.input());
    }

    private Assessment passing(int stage, InputPast.AcceptedGaps gaps) {
        return new Assessment.Possible(
                "Every record that topic " + state.layout().inputs().get(stage).topic()
                        + " still has is read, and all gaps before its present end are passed."
                        + " A row whose tombstone was in one of them stays until that is sent again, and earlier events are joined with it.",
                () -> record(stage, past -> past.withAcceptedGaps(Optional.of(gaps))));
    }

    private void record(int stage, UnaryOperator<InputPast> change) {
        InputState input = state.layout().inputs().get(stage).state();
        InputPast changed = change.apply(input.past());
        if (!changed.equals(input.past())) {
            context.decisions().decide(new ControlEvent.InputChanged(stage, input.withPast(changed)));
        }
    }
}
