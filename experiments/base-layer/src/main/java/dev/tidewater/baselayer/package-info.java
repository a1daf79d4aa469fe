/**
 * Runs against RocksDB. A {@code Trial} drives one {@code BaseLayer} with the sections and queries that the metering job
 * gives one range, and prints what each step cost, with a digest of the pages that came back.
 */
package dev.tidewater.baselayer;
