package dev.tidewater.node.document;

import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.RangeStatus;
import java.util.List;
import java.util.Optional;

/**
 * How far a job has come that was started with {@code --until}.
 *
 * @param until as it was given
 * @param recordsLeft in the job's inputs, or -1 if that is not known
 * @param ended whether all its results are published
 */
public record Ending(String until, long recordsLeft, boolean ended) {
    static Optional<Ending> of(JobStatus status) {
        List<JobStatus.Stage> sources = status.stages().stream()
                .filter(stage -> stage.senders().isEmpty())
                .toList();
        List<RangeStatus> readers = status.ranges().stream()
                .filter(range -> sources.stream().anyMatch(stage -> stage.has(range.range())))
                .toList();
        long left = status.running() ? RangeStatus.lagOf(readers) : RangeStatus.UNKNOWN;
        return status.until().map(until -> new Ending(until.given(), until.hasEnded() ? 0 : left, until.hasEnded()));
    }
}
