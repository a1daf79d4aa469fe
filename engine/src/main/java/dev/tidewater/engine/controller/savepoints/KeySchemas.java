package dev.tidewater.engine.controller.savepoints;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import java.util.List;

/** Keeps the schema ids of outputs' keys. An id is part of a key's bytes, so with another a tombstone would miss what is published. */
public final class KeySchemas {
    private KeySchemas() {}

    public static void log(LeaderContext context, Report.KeySchema key) {
        context.state()
                .layout()
                .findOutput(key.topic())
                .filter(output -> !output.keySchemaIds().contains(key.id()))
                .ifPresent(output -> context.decisions()
                        .decide(new ControlEvent.OutputChanged(output.writtenWith(List.of(key.id())))));
    }

    static JobTopology inherit(JobTopology layout, Savepoint savepoint) {
        JobTopology heir = layout;
        for (Savepoint.OutputSize was : savepoint.outputSizes()) {
            heir = heir.findOutput(was.topic())
                    .map(output -> output.writtenWith(was.keySchemaIds()))
                    .map(heir::withChanged)
                    .orElse(heir);
        }
        return heir;
    }
}
