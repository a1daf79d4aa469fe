package dev.tidewater.engine.worker.cache;

import dev.tidewater.engine.worker.state.StateBackendContract;
import dev.tidewater.engine.worker.state.StateMemory;

class PagedBackendTest extends StateBackendContract {
    @Override
    protected StateMemory newMemory(long budgetBytes) {
        return new CacheBudget(budgetBytes);
    }
}
