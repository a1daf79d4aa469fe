package dev.tidewater.node.local;

import dev.tidewater.engine.controller.starts.InputStarts;
import dev.tidewater.engine.storage.schema.Code;
import dev.tidewater.engine.storage.schema.Compatibility;
import dev.tidewater.engine.storage.schema.GraphDiff;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.storage.schema.KeyLayouts;
import dev.tidewater.engine.storage.schema.Lineage;
import dev.tidewater.node.document.UpgradePreview;
import dev.tidewater.node.security.KafkaAccess;
import dev.tidewater.node.setup.LoadedJob;
import dev.tidewater.node.setup.StageOptions;
import java.util.List;
import java.util.Optional;

/** What the running code and the new code of a local cluster show of an upgrade, before any process is started for it. */
record UpgradeCheck(Code running, LoadedJob next) {
    UpgradePreview preview(KafkaAccess kafka) {

        StageOptions options = next.choice().inheritance().stageOptions();
        InputStarts starts = options.startsFor(next.job(), kafka);
        GraphDiff diff = diff(starts);
        GraphDiff.Parts parts = diff.parts();
        JobSchema schema = next.code().schema();
        Optional<String> refusal = diff.obstacle(KeyLayouts.withFronts(options.drops()))
                .or(() -> misplacedStart(starts, diff))
                .or(() -> starts.doubtAbout(next.job().stages().stream()
                        .filter(stage -> !diff.isKept(stage.name()))
                        .toList()))
                .or(() -> Compatibility.ofState(schema, List.of(running.schema().carriedOverTo(schema))));
        return new UpgradePreview(parts.kept(), parts.added(), parts.dropped(), diff.changesGraph(), refusal);
    }

    /** Whether the running code could not take over again from the new without a loss. */
    boolean isOneWay() {
        JobSchema old = running.schema();
        return !diff(InputStarts.NONE).drops().isEmpty()
                || Compatibility.ofState(old, List.of(old, next.code().schema().carriedOverTo(old)))
                        .isPresent();
    }

    private Optional<String> misplacedStart(InputStarts starts, GraphDiff diff) {
        if (starts.forStreams().isPresent()
                && next.job().stages().stream().allMatch(stage -> stage.isInternal() || diff.isKept(stage.name()))) {
            return Optional.of("it adds no input, and the others go on from where they are. Leave out --start");
        }
        return starts.byTopic().keySet().stream()
                .filter(topic -> next.job().stages().stream()
                        .noneMatch(stage -> stage.input().equals(topic) && !diff.isKept(stage.name())))
                .findFirst()
                .map(
                        "the job reads %s already, and goes on from where it is. Give --start only for an input that is new"
                                ::formatted);
    }

    private GraphDiff diff(InputStarts starts) {
        return new GraphDiff(
                running.schema(),
                running.outputs(),
                running.lineage().orElse(Lineage.UNKNOWN),
                next.job(),
                starts.kindsIn(next.job()));
    }
}
