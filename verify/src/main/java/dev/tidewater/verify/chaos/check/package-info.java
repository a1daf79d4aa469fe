/**
 * One checker for each promise, and the oracle that they share. The oracle is written from the job's specification
 * alone, and replays the input topic, which is the truth about order.
 */
package dev.tidewater.verify.chaos.check;
