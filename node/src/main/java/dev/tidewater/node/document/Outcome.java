package dev.tidewater.node.document;

import java.util.Optional;

/**
 * What {@code rescale --json} and {@code repartition --json} print. The first four are as in {@link Planned}.
 *
 * @param finished whether it was seen to finish, which takes {@code --wait}
 * @param replacedBy the later plan that carried it on to the end
 */
public record Outcome(
        long plan,
        int movedRanges,
        long movedBytes,
        int missingWorkers,
        boolean finished,
        Optional<Long> replacedBy,
        long millis) {}
