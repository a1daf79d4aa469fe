package dev.tidewater.engine.controller.graph;

import dev.tidewater.engine.controller.starts.EndOrder;
import dev.tidewater.engine.controller.starts.InputStarts;
import java.util.List;
import java.util.Optional;

/**
 * What an operator has told a controller about the stages that its code brings.
 *
 * @param build that of its code, which the workers of a new graph must have too
 * @param graphVersion if it is above the job's, and the code has another graph, the job is to change to that
 * @param drops the stages and timers that such a change may drop
 * @param starts for the inputs of a new job, and those that such a change adds
 * @param until where a new job ends
 */
public record Orders(String build, int graphVersion, List<String> drops, InputStarts starts, Optional<EndOrder> until) {
    public static final Orders NONE = new Orders("", 0, List.of(), InputStarts.NONE);

    public Orders(String build, int graphVersion, List<String> drops, InputStarts starts) {
        this(build, graphVersion, drops, starts, Optional.empty());
    }
}
