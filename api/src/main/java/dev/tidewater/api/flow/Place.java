package dev.tidewater.api.flow;

import dev.tidewater.api.Codec;

/**
 * Where a flow's records are.
 *
 * @param admitsState whether an operator with state can go right here: the topic is partitioned by key, and the records have
 *     not come out of another such operator
 */
record Place<K>(Pipeline pipeline, StagePlan<K, ?> stage, Codec<K> keyCodec, boolean admitsState) {}
