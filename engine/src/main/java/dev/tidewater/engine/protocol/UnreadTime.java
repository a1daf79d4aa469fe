package dev.tidewater.engine.protocol;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.wire.Field;

/**
 * An epoch's word that none of its keys has gone by the time of a record, and that none will while the {@linkplain HungCall#inquiry
 * inquiry} into that record stands.
 */
public record UnreadTime(@Field(1) Epoch epoch, @Field(2) long inquiry) {}
