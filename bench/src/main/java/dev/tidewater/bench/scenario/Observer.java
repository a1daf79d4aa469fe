package dev.tidewater.bench.scenario;

import dev.tidewater.bench.engine.BenchException;
import dev.tidewater.bench.engine.Engine;
import dev.tidewater.bench.engine.Progress;
import dev.tidewater.bench.load.WallClock;
import dev.tidewater.bench.load.Workload;
import dev.tidewater.bench.report.Cost;
import dev.tidewater.bench.report.Words;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Waits on a scenario's behalf, and meanwhile follows the engine, adds up CPU time and prints progress. */
final class Observer {
    private static final long BUSY_POLL_MICROS = 50_000;
    private static final long IDLE_POLL_MICROS = 250_000;

    /** A large fleet's status is slow to make, and asking for it must not become the controller's main work. */
    private static final int REST_PER_LOOK = 4;

    private static final long LONGEST_REST_MICROS = 500_000;

    private final Engine engine;
    private final Workload load;
    private final Display display;
    private final Duration patience;
    private final List<ProcessHandle> brokers;
    /** The last reading of each process, which outlives it. */
    private final Map<ProcessHandle, Duration> cpu = new HashMap<>();

    private final boolean polls;
    private Progress progress;
    private long nextPollMicros;

    /** @param polls whether to follow the engine, which one shard does for all */
    Observer(Engine engine, Workload load, Display display, Duration patience, boolean polls)
            throws InterruptedException {
        this.polls = polls;
        this.engine = engine;
        this.load = load;
        this.display = display;
        this.patience = patience;
        this.brokers = engine.brokerProcesses();
        this.progress = polls ? engine.progress() : Progress.UNKNOWN;
    }

    Progress progress() {
        return progress;
    }

    Cost cost() {
        return new Cost(
                WallClock.micros() / 1e6,
                load.answered(),
                cpuSeconds(engine.workerProcesses()),
                cpuSeconds(brokers),
                cpuSeconds(List.of(ProcessHandle.current())),
                load.brokerBytes());
    }

    /** Returns on time, by not looking at the engine just before. */
    void pauseUntil(long micros) throws InterruptedException {
        while (micros - WallClock.micros() > IDLE_POLL_MICROS) {
            if (WallClock.micros() >= nextPollMicros) {
                look();
            }
            TimeUnit.MICROSECONDS.sleep(Math.min(IDLE_POLL_MICROS, micros - WallClock.micros()));
        }
        while (WallClock.micros() < micros) {
            TimeUnit.MICROSECONDS.sleep(micros - WallClock.micros());
        }
    }

    /** Gives up once {@code advance} has stood still for too long. */
    void await(String what, BooleanSupplier condition, LongSupplier advance) throws InterruptedException {
        long lastAdvance = advance.getAsLong();
        long lastSecond = WallClock.second();
        for (look(); !condition.getAsBoolean(); look()) {
            if (advance.getAsLong() != lastAdvance) {
                lastAdvance = advance.getAsLong();
                lastSecond = WallClock.second();
            } else if (WallClock.second() - lastSecond > patience.toSeconds()) {
                throw new BenchException(Words.format(
                        "waited %d s in vain for %s; the engine's problems: %s",
                        patience.toSeconds(),
                        what,
                        progress.problems().stream().limit(5).toList()));
            }
            long pauseMicros = progress.carrying() && !progress.finished() ? IDLE_POLL_MICROS : BUSY_POLL_MICROS;
            TimeUnit.MICROSECONDS.sleep(Math.max(pauseMicros, nextPollMicros - WallClock.micros()));
        }
    }

    void look() throws InterruptedException {
        load.requireHealthy();
        if (polls) {
            long startMicros = WallClock.micros();
            progress = engine.progress();
            long now = WallClock.micros();
            nextPollMicros = now + Math.min(LONGEST_REST_MICROS, REST_PER_LOOK * (now - startMicros));
        }
        engine.workerProcesses().forEach(this::readCpu);
        display.update(progress);
    }

    private double cpuSeconds(List<ProcessHandle> processes) {
        processes.forEach(this::readCpu);
        return processes.stream()
                        .mapToLong(process ->
                                cpu.getOrDefault(process, Duration.ZERO).toMillis())
                        .sum()
                / 1000.0;
    }

    private void readCpu(ProcessHandle process) {
        process.info().totalCpuDuration().ifPresent(used -> cpu.put(process, used));
    }
}
