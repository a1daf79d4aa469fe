package dev.tidewater.engine.worker.ticks;

import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.time.ProgressClock;
import dev.tidewater.engine.time.ticks.AnswerTimes;
import dev.tidewater.engine.time.ticks.EndPoller;
import dev.tidewater.engine.time.ticks.Tick;
import dev.tidewater.engine.time.ticks.TickRounds;
import dev.tidewater.engine.time.ticks.TickWriter;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes ticks in the controllers' place. No range reads the partitions that an input gains until a leader has logged them, so without a
 * controller nobody else would see their records arrive.
 */
public final class StandInTicker {
    private final Ports ports;
    private final AnswerTimes times;
    private final Job job;
    private final Partition log;

    private final ProgressClock clock;

    /** Null until it is first needed. */
    private @Nullable TickRounds rounds;

    private boolean isRunning;

    StandInTicker(Ports ports, AnswerTimes times, Job job, Partition log, ProgressClock clock) {
        this.ports = ports;
        this.times = times;
        this.job = job;
        this.log = log;

        this.clock = clock;
    }

    /** Does nothing if it is ticking already. */
    public void tickWhile(BooleanSupplier isNeeded, JobTopology layout) {
        if (isRunning || !isNeeded.getAsBoolean()) {
            return;
        }
        isRunning = true;
        TickRounds own = rounds();
        long beganMillis = clock.earliestMillis();
        long dueNanos = ports.loop().nanos() + Tick.INTERVAL.toNanos();
        own.poll((ends, cut) -> {
            long nowMillis = clock.earliestMillis();
            own.write(layout, beganMillis, nowMillis, nowMillis, ends, cut);
            ports.loop().schedule(Math.max(0, dueNanos - ports.loop().nanos()), () -> {
                isRunning = false;
                tickWhile(isNeeded, layout);
            });
        });
    }

    private TickRounds rounds() {
        if (rounds == null) {
            List<EndPoller> inputs = job.stages().stream()
                    .filter(stage -> !stage.isInternal())
                    .map(Stage::input)
                    .distinct()
                    .map(topic -> new EndPoller(ports, times, topic))
                    .toList();
            rounds = new TickRounds(
                    ports,
                    ports.random().nextLong(),
                    inputs,
                    EndPoller.ofTablesOf(job, ports, times),
                    new TickWriter(ports, log));
        }
        return rounds;
    }
}
