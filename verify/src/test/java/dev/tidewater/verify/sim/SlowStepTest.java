package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Coroutine;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.world.Timeline;
import org.junit.jupiter.api.Test;

/** Computing takes no time in the simulator. Here the first thing that a worker does in each step takes as long as sorting thousands of ranges. */
class SlowStepTest extends StagedJob {
    private static final long SORT_NANOS = 6 * Timeline.MILLIS;

    SlowStepTest() {
        super(Scenario.ofFleet(1));
    }

    @Test
    void aWorkerThatTakesLongerThanAStepToSortItsRangesStillProcessesThem() {
        cluster.tap((machine, ports) -> cluster.workers().contains(machine)
                ? new Ports(
                        new SlowToStart(ports.loop()),
                        ports.log(),
                        ports.network(),
                        ports.tasks(),
                        ports.disk(),
                        ports.store(),
                        ports.random(),
                        ports.witness())
                : ports);

        startAndServeEveryKey();

        assertThat(exactlyOnce.missing()).isEmpty();
    }

    /** In each action, time stands still but for a jump after the first look at the clock. */
    private static final class SlowToStart implements Loop {
        private final Loop loop;
        private boolean inAction;
        private long nowNanos;
        private int looks;

        SlowToStart(Loop loop) {
            this.loop = loop;
        }

        @Override
        public long nanos() {
            return inAction ? nowNanos - (looks++ == 0 ? SORT_NANOS : 0) : loop.nanos();
        }

        @Override
        public long wallMillis() {
            return loop.wallMillis();
        }

        @Override
        public Coroutine coroutine(Runnable code) {
            return loop.coroutine(code);
        }

        @Override
        public void schedule(long delayNanos, Runnable action) {
            loop.schedule(delayNanos, () -> {
                nowNanos = loop.nanos();
                looks = 0;
                inAction = true;
                action.run();
                inAction = false;
            });
        }
    }
}
