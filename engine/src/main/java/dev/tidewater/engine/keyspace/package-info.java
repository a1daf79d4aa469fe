/** The names of things: keys and their hashes, ranges, epochs and terms. */
package dev.tidewater.engine.keyspace;
