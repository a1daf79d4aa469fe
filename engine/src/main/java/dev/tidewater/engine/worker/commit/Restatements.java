package dev.tidewater.engine.worker.commit;

import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.Restatement;
import dev.tidewater.engine.worker.term.TermContext;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Decides which commits restate a term's checkpoints, and keeps the SST files that a failover would need. */
final class Restatements {
    private final TermContext context;
    private final Collection<? extends Participant> ranges;
    private Restatement counted = Restatement.NONE;
    private boolean isWanted;
    private long sealedNanos;

    Restatements(TermContext context, Collection<? extends Participant> ranges) {
        this.context = context;
        this.ranges = ranges;
        this.sealedNanos = context.ports().loop().nanos();
    }

    /** The next commit is to restate. */
    void want() {
        isWanted = true;
    }

    /** Even an idle term commits now and then, which is how it would find that it cannot. */
    boolean isOverdue(long nowNanos) {
        return nowNanos - sealedNanos >= 2 * timeoutNanos();
    }

    Optional<Restatement> sealIfDue(long nowNanos, NoteRoom notes) {
        if (!isWanted && nowNanos - sealedNanos < timeoutNanos() / 2) {
            return Optional.empty();
        }
        isWanted = false;
        sealedNanos = nowNanos;
        List<Checkpoint> checkpoints =
                ranges.stream().flatMap(range -> range.restate().stream()).toList();
        Restatement next = notes.restate(checkpoints, context.localFiles().settledBelow());
        // A failover needs these until a later restatement counts. If the store loses one, this disk has the last copy.
        filesOf(next).forEach(context.localFiles()::hold);
        return Optional.of(next);
    }

    void onCounted(Restatement restatement) {
        filesOf(counted).forEach(context.localFiles()::release);
        counted = restatement;
    }

    /** The last one that counts. */
    Restatement counted() {
        return counted;
    }

    private long timeoutNanos() {
        return context.settings().failureTimeout().toNanos();
    }

    private static Stream<String> filesOf(Restatement restatement) {
        return restatement.checkpoints().stream()
                .flatMap(checkpoint -> checkpoint.layers().stream())
                .map(layer -> layer.run().name());
    }
}
