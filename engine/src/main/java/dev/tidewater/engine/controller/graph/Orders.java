package dev.tidewater.engine.controller.graph;

import dev.tidewater.engine.controller.starts.InputStarts;
import java.util.List;

/**
 * What an operator has told a controller about the stages that its code brings.
 *
 * @param build that of its code, which the workers of a new graph must have too
 * @param graphVersion if it is above the job's, and the code has another graph, the job is to change to that
 * @param drops the stages and timers that such a change may drop
 * @param starts for the inputs of a new job, and those that such a change adds
 */
public record Orders(String build, int graphVersion, List<String> drops, InputStarts starts) {
    public static final Orders NONE = new Orders("", 0, List.of(), InputStarts.NONE);
}
