package dev.tidewater.api.flow;

import dev.tidewater.api.Codec;

/**
 * Where a flow's records are.
 *
 * @param admitsState whether an operator with state can go right here: the topic is partitioned by key, and the records have
 *     not come out of another such operator
 * @param isAtSource whether each record here comes of the very input record that the call is for
 */
record Place<K>(Pipeline pipeline, StagePlan<K, ?> stage, Codec<K> keyCodec, boolean admitsState, boolean isAtSource) {}
