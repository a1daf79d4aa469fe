/**
 * Makes one machine behave like several: a core for each worker, round trips between them, a cost for each byte, and a slow S3.
 * None of this is in the engine's own code.
 */
package dev.tidewater.bench.handicap;
