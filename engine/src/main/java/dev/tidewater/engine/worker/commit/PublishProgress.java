package dev.tidewater.engine.worker.commit;

import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Patience;
import dev.tidewater.engine.storage.checkpoint.RecoveryPoint;
import dev.tidewater.engine.worker.metrics.LatencyLog;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/** Follows the commits that count until their outputs are published, which moves the recovery point and shows how slow Kafka is. */
final class PublishProgress {
    private static final long MAX_TIMEOUT_MILLIS = 120_000;

    /** Behind a blocked output, the oldest commits beyond this many are given up on as measurements. */
    private static final int MAX_AWAITED_COMMITS = 1_024;

    private record Awaited(RecoveryPoint place, boolean restates, long sealedNanos, long countedNanos) {}

    private final Loop loop;
    private final LatencyLog latencies;
    private final RecoveryPoints recoveryPoints;
    private final Consumer<Duration> onTook;
    private final Patience patience = new Patience(MAX_TIMEOUT_MILLIS);
    private final Deque<Awaited> awaited = new ArrayDeque<>();
    private boolean isSlow;

    /** @param onTook is told how long each commit took from its sealing until its outputs were published */
    PublishProgress(Loop loop, LatencyLog latencies, RecoveryPoints recoveryPoints, Consumer<Duration> onTook) {
        this.loop = loop;
        this.latencies = latencies;
        this.recoveryPoints = recoveryPoints;
        this.onTook = onTook;
    }

    void onCounted(RecoveryPoint place, boolean restates, long sealedNanos) {
        if (awaited.size() == MAX_AWAITED_COMMITS) {
            awaited.removeFirst();
            latencies.sampler().onPublished();
        }
        awaited.add(new Awaited(place, restates, sealedNanos, loop.nanos()));
    }

    void onPublished(long throughCommit) {
        while (!awaited.isEmpty() && awaited.getFirst().place().commit() <= throughCommit) {
            Awaited commit = awaited.removeFirst();
            latencies.waited(LatencyLog.Stage.PUBLISH, loop.nanos() - commit.countedNanos());
            latencies.sampler().onPublished();
            if (commit.restates()) {
                recoveryPoints.advanceTo(commit.place());
            }
            Duration took = Duration.ofNanos(loop.nanos() - commit.sealedNanos());
            patience.waited(took.toMillis());
            isSlow = took.compareTo(CommitSizeLimit.SLOW_COMMIT) > 0;
            onTook.accept(took);
        }
    }

    long unpublishedNanos() {
        return awaited.isEmpty() ? 0 : loop.nanos() - awaited.getFirst().countedNanos();
    }

    boolean isSlow() {
        return isSlow;
    }

    /** Long enough to make a commit and publish its outputs, going by the last few. */
    long timeoutMillis(long minMillis) {
        return patience.timeoutMillis(minMillis);
    }
}
