package dev.tidewater.verify.sim.check;

import dev.tidewater.engine.storage.savepoint.SavepointId;

/** Hears of each step of a savepoint as it becomes durable. */
public interface SaveObserver {
    void onBegun(SavepointId id);

    void onCut(SavepointId id);
}
