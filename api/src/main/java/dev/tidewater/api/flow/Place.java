package dev.tidewater.api.flow;

import dev.tidewater.api.Codec;

/**
 * Where a flow's records are.
 *
 * @param admitsState whether the stage can keep more state by this key
 * @param depth how many operators with state the records have passed in this stage
 * @param arrival how a key's late records come here
 */
record Place<K>(
        Pipeline pipeline, StagePlan<K, ?> stage, Codec<K> keyCodec, boolean admitsState, int depth, Arrival arrival) {
    /** Whether each record here comes of the very input record that the call is for. */
    boolean isAtSource() {
        return depth == 0;
    }
}
