package dev.tidewater.verify.sim.ports;

import dev.tidewater.engine.port.Coroutine;

/** One that always says that it is cheaper to repeat than to suspend. */
public record ShortCoroutine(Coroutine inner) implements Coroutine {
    @Override
    public void run() {
        inner.run();
    }

    @Override
    public boolean suspend() {
        return inner.suspend();
    }

    @Override
    public boolean isCheaperToRepeat() {
        return true;
    }

    @Override
    public boolean isItsThread() {
        return inner.isItsThread();
    }
}
