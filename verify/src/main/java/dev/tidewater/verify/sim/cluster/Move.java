package dev.tidewater.verify.sim.cluster;

import dev.tidewater.engine.protocol.WorkerInfo;

/** A range's change of owner, as the control log has it. */
public record Move(WorkerInfo from, WorkerInfo to) {}
