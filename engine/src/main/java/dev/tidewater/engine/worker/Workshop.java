package dev.tidewater.engine.worker;

import dev.tidewater.engine.input.Inputs;
import dev.tidewater.engine.migration.Facilities;

/**
 * What the ranges of one term process with.
 *
 * @param wake asks for another step soon
 * @param reportSoon tells the controller before the next heartbeat would
 */
record Workshop(
        Facilities facilities,
        Stages stages,
        MissHabits habits,
        Pulse pulse,
        Inputs inputs,
        CommitDraft draft,
        Committer committer,
        Runnable wake,
        Runnable reportSoon) {}
