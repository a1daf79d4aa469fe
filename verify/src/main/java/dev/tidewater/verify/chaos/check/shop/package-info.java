/**
 * The oracle and the checkers for the shop job. The oracle is a batch computation over the input topics, written from
 * docs/writing-jobs.md. It imports neither the engine, the operators nor the job.
 */
package dev.tidewater.verify.chaos.check.shop;
