package dev.tidewater.verify.sim;

import dev.tidewater.engine.protocol.WorkerInfo;

/** A range's change of owner, as the control log has it. */
record Move(WorkerInfo from, WorkerInfo to) {}
