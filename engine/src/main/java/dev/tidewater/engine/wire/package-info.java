/** Bytes in and out: bounded readers, growable writers, and one checksummed encoding for records. */
package dev.tidewater.engine.wire;
