package dev.tidewater.engine.controller.remedies;

import dev.tidewater.api.Stage;
import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.controller.storage.ControlCopies;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.storage.schema.SchemaSelector;
import dev.tidewater.engine.storage.schema.SchemaVerdict;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Handles {@link Remedy.RejectSchema} and {@link Remedy.LiftVerdicts}. */
public final class SchemaRejecter {
    /** Every assignment carries them all. */
    private static final int MAX_VERDICTS_PER_STAGE = 32;

    private final LeaderContext context;
    private final VerdictBounds bounds;

    public SchemaRejecter(LeaderContext context, HeartbeatTracker heartbeats, ControlCopies copies) {
        this.context = context;
        this.bounds = new VerdictBounds(context, heartbeats, copies);
    }

    void tick() {
        bounds.tick();
    }

    Assessment assess(Remedy.RejectSchema remedy) {
        return inStage(remedy.stage(), number -> reject(number, remedy.selector()));
    }

    Assessment assess(Remedy.LiftVerdicts remedy) {
        return inStage(remedy.stage(), this::lift);
    }

    private Assessment inStage(String name, IntFunction<Assessment> assess) {
        List<String> names = context.job().stages().stream().map(Stage::name).toList();
        return names.contains(name)
                ? assess.apply(names.indexOf(name))
                : new Assessment.Refused("the job has no stage " + name + "; it has " + names);
    }

    private Assessment reject(int number, SchemaSelector selector) {
        Stage<?, ?> stage = context.job().stages().get(number);
        List<SchemaVerdict> verdicts = inputOf(number).verdicts();
        if (stage.deadLetterTopic() == null) {
            return new Assessment.Refused(
                    "stage " + stage.name()
                            + " has no dead-letter topic to take the records. Upgrade the job with deadLetters(...), or drop each with 'tidewater skip-record --force'");
        }
        if (verdicts.stream()
                .anyMatch(verdict -> !verdict.lifted() && verdict.selector().equals(selector))) {
            return new Assessment.Refused("stage " + stage.name() + " has that verdict already");
        }
        if (verdicts.size() >= MAX_VERDICTS_PER_STAGE) {
            return new Assessment.Refused(
                    "stage %s has %d verdicts already. Lift them with '%s', and give one with --all-except"
                            .formatted(stage.name(), MAX_VERDICTS_PER_STAGE, liftCommand(stage)));
        }
        String consequence =
                "Stage %s sends records %s to topic %s, where they change no state.%s That lasts until its code can read such a record, or until '%s'. All state is kept."
                        .formatted(
                                stage.name(),
                                selector.describe(),
                                stage.deadLetterTopic(),
                                selector.allExcept()
                                        ? " That includes the sound records of any schema that a sender registers later."
                                        : "",
                                liftCommand(stage));
        return new Assessment.Possible(consequence, () -> {
            long id = context.ports().random().nextLong();
            SchemaVerdict verdict =
                    needsBounds(stage) ? SchemaVerdict.proposed(id, selector) : SchemaVerdict.unbounded(id, selector);
            decide(number, Stream.concat(verdicts.stream(), Stream.of(verdict)));
        });
    }

    private Assessment lift(int number) {
        Stage<?, ?> stage = context.job().stages().get(number);
        List<SchemaVerdict> verdicts = inputOf(number).verdicts();
        List<String> standing = verdicts.stream()
                .filter(SchemaVerdict::isStanding)
                .map(verdict -> verdict.selector().describe())
                .toList();
        if (standing.isEmpty()) {
            return new Assessment.Refused(
                    "stage " + stage.name() + " has no verdict in force. A new one takes a few seconds");
        }
        return new Assessment.Possible(
                "Stage %s stops rejecting records %s, and waits before the next that it cannot read. Those that it has rejected stay in its dead letters. All state is kept."
                        .formatted(stage.name(), String.join(", or ", standing)),
                () -> decide(
                        number,
                        verdicts.stream()
                                .filter(_ -> needsBounds(stage))
                                .map(verdict -> verdict.isStanding() ? verdict.beingLifted() : verdict)));
    }

    /** Without event time only its key's owner decodes a record, so no other range has to agree. */
    private static boolean needsBounds(Stage<?, ?> stage) {
        return stage.eventTime() != null;
    }

    private static String liftCommand(Stage<?, ?> stage) {
        return "tidewater reject-schema --stage " + stage.name() + " --lift";
    }

    private InputState inputOf(int stage) {
        return context.state().layout().inputs().get(stage).state();
    }

    private void decide(int stage, Stream<SchemaVerdict> verdicts) {
        context.decisions()
                .decide(new ControlEvent.InputChanged(stage, inputOf(stage).withVerdicts(verdicts.toList())));
    }
}
