package dev.tidewater.node.document;

import java.util.List;
import java.util.Optional;

/**
 * One savepoint, as {@code /v1/savepoints} gives it.
 *
 * @param status {@code cutting}, {@code copying} or {@code failed} by its job's word; {@code complete}, {@code
 *     incomplete}, {@code unreadable} or {@code deleting} by the store's
 * @param bytes its size, or what is left to copy
 * @param usedBy jobs that started from it and still read it
 */
public record SavepointInfo(
        String id,
        String status,
        Optional<String> job,
        String label,
        Optional<String> taken,
        long bytes,
        List<String> usedBy,
        Optional<String> problem) {
    public static final String PATH = "/v1/savepoints";
    public static final String DETACH_PATH = "/v1/detachments";

    /**
     * The body of {@code POST /v1/savepoints}.
     *
     * @param stop whether the job is to process nothing after the savepoint
     */
    public record Order(Optional<String> label, Optional<Boolean> stop) {}

    /** Oldest first. */
    public record All(List<SavepointInfo> savepoints) {}

    /** The answer to a deletion. */
    public record Deleted(String deleted) {}

    public boolean isUnderWay() {
        return status.equals("cutting") || status.equals("copying");
    }

    public boolean isComplete() {
        return status.equals("complete");
    }
}
