package dev.tidewater.engine.worker.input;

import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Result;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Watches how long a topic's writes wait for followers, for as long as one of its partitions is quiet. A broker takes a sender's
 * requests one at a time, so a record for the quiet partition may be in no log while slow writes before it go on.
 */
public final class FollowerWatch {
    private static final long INTERVAL_NANOS = Duration.ofMillis(200).toNanos();
    private static final long MEMORY_NANOS = Duration.ofSeconds(10).toNanos();

    /** A sender has five requests open and a sixth waiting, and a sample sees only the last part of a wait. */
    private static final int WAITS_IN_A_ROW = 10;

    private record Wait(long seenNanos, long millis) {}

    private final Loop loop;
    private final Log log;
    private final String topic;
    private final Deque<Wait> waits = new ArrayDeque<>();
    private int partitions;
    private long wantedUntilNanos;
    private boolean running;
    private long stalls;
    private long stalledNanos;
    private String lastStall = "";
    private long lastWaitMillis;

    /** How long the last sample took that found no wait. */
    private long usualNanos;

    private boolean isSampling;

    /** When the open sample was first asked about. It counts from there, so that a pause of this worker is no wait. */
    private long awaitedFromNanos;

    public FollowerWatch(Loop loop, Log log, String topic) {
        this.loop = loop;
        this.log = log;
        this.topic = topic;
    }

    /** It goes on until the next read is overdue. */
    public void keepUp(int partitions, long patienceNanos) {
        this.partitions = partitions;
        wantedUntilNanos = loop.nanos() + patienceNanos;
        if (!running) {
            running = true;
            sample();
        }
    }

    /** How often a write has waited for so long that nothing bounds what is behind it. */
    long stalls() {
        return stalls;
    }

    /** A range that is opened later than this after a stall has nothing to wait for. */
    boolean hasStalledWithin(long nanos) {
        return stalls > 0 && loop.nanos() - stalledNanos <= nanos;
    }

    String lastStall() {
        return lastStall;
    }

    /** Whether writes wait for longer than this just now. A sample ends only with the wait, when the records are there already, so an open one counts. */
    public boolean findsWaitOver(long millis) {
        awaitedFromNanos = Math.min(awaitedFromNanos, loop.nanos());
        long openNanos = isSampling ? loop.nanos() - awaitedFromNanos - usualNanos : 0;
        return running && Math.max(lastWaitMillis, Duration.ofNanos(openNanos).toMillis()) > millis;
    }

    /** For how long the shorter waits of late may have held a record back. */
    long delayMillis() {
        forgetOldWaits();
        return WAITS_IN_A_ROW * waits.stream().mapToLong(Wait::millis).max().orElse(0);
    }

    private void sample() {
        if (loop.nanos() > wantedUntilNanos) {
            running = false;
            lastWaitMillis = 0;
            return;
        }
        long askedNanos = loop.nanos();
        isSampling = true;
        awaitedFromNanos = Long.MAX_VALUE;
        log.timeFollowers(topic, partitions, result -> {
            isSampling = false;
            switch (result) {
                case Result.Ok<Long>(Long millis) -> {
                    forgetOldWaits();
                    waits.add(new Wait(loop.nanos(), millis));
                    lastWaitMillis = millis;
                    usualNanos = millis == 0 ? loop.nanos() - askedNanos : usualNanos;
                }
                case Result.Failed<Long> failed -> {
                    lastWaitMillis = Long.MAX_VALUE;
                    stalls++;
                    stalledNanos = loop.nanos();
                    lastStall = failed.detail();
                }
            }
            loop.schedule(INTERVAL_NANOS, this::sample);
        });
    }

    private void forgetOldWaits() {
        while (!waits.isEmpty() && loop.nanos() - waits.getFirst().seenNanos() > MEMORY_NANOS) {
            waits.removeFirst();
        }
    }
}
