package dev.tidewater.engine.worker.task;

import dev.tidewater.engine.worker.call.RunningCall;
import dev.tidewater.engine.worker.call.ServiceRequests;
import dev.tidewater.engine.worker.call.Stages;
import dev.tidewater.engine.worker.commit.CommitDraft;
import dev.tidewater.engine.worker.commit.Committer;
import dev.tidewater.engine.worker.input.InputFetcher;
import dev.tidewater.engine.worker.metrics.LatencyLog;
import dev.tidewater.engine.worker.migration.MigrationContext;
import dev.tidewater.engine.worker.order.InputClocks;
import dev.tidewater.engine.worker.term.TermContext;

/**
 * What the ranges of one term process with.
 *
 * @param wake asks for another step soon
 * @param reportSoon tells the controller before the next heartbeat would
 */
public record TaskContext(
        TermContext termContext,
        MigrationContext migration,
        Stages stages,
        ServiceRequests services,
        LatencyLog latencyLog,
        InputFetcher inputs,
        InputClocks inputClocks,
        CommitDraft draft,
        Committer committer,
        Skips skips,
        RunningCall running,
        Runnable wake,
        Runnable reportSoon) {}
