package dev.tidewater.engine.worker.processing;

import dev.tidewater.engine.input.Inputs;
import dev.tidewater.engine.migration.Facilities;
import dev.tidewater.engine.worker.call.RunningCall;
import dev.tidewater.engine.worker.call.ServiceRequests;
import dev.tidewater.engine.worker.call.Stages;
import dev.tidewater.engine.worker.committing.CommitDraft;
import dev.tidewater.engine.worker.committing.Committer;
import dev.tidewater.engine.worker.vitals.Pulse;

/**
 * What the ranges of one term process with.
 *
 * @param wake asks for another step soon
 * @param reportSoon tells the controller before the next heartbeat would
 */
public record Workshop(
        Facilities facilities,
        Stages stages,
        ServiceRequests services,
        Pulse pulse,
        Inputs inputs,
        CommitDraft draft,
        Committer committer,
        Skips skips,
        RunningCall running,
        Runnable wake,
        Runnable reportSoon) {}
