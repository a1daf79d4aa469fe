/**
 * Bytes in and out: bounded readers, growable writers, and one checksummed encoding for records.
 *
 * <p>For example, a record's components have {@code Field} numbers. If a later build adds an optional field 7, an earlier one skips it by
 * its {@code WireType}. A change that an earlier build must not skip needs one of the {@code FeatureLevels}.
 */
package dev.tidewater.engine.wire;
