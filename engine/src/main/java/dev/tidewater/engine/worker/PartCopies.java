package dev.tidewater.engine.worker;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.Span;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.worker.lsm.LsmMaintenance;
import dev.tidewater.engine.worker.lsm.ManifestRewrite;
import dev.tidewater.engine.worker.lsm.PoolCopies;
import dev.tidewater.engine.worker.migration.JournalReplay;
import dev.tidewater.engine.worker.term.TermContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * This worker's share of copying a savepoint. The controller keeps naming the parts that it wants from here, and is told
 * of those that are done. What it stops naming is dropped, so nothing needs to be cancelled or remembered elsewhere.
 */
final class PartCopies {
    private static final int TIMEOUTS_UNTIL_FORSAKEN = 8;

    private static final class Part {
        final ManifestRewrite copy;
        final TreeMap<Integer, LsmMaintenance.Inherited> spans = new TreeMap<>();
        final int spanCount;
        Optional<Checkpoint> saved = Optional.empty();

        Part(ManifestRewrite copy, int spanCount) {
            this.copy = copy;
            this.spanCount = spanCount;
        }
    }

    private record Name(SavepointId savepoint, Epoch epoch) {}

    private final TermContext termContext;
    private final JournalReplay replay;
    private final Map<Name, Part> parts = new LinkedHashMap<>();
    private @Nullable Part inHand;
    private long askedNanos;

    PartCopies(TermContext termContext, JournalReplay replay) {
        this.termContext = termContext;
        this.replay = replay;
    }

    Response serve(Request.CopyParts request) {
        askedNanos = termContext.ports().loop().nanos();
        keepOnly(request.parts().stream()
                .map(part -> new Name(request.savepoint(), part.epoch()))
                .collect(Collectors.toSet()));
        PoolCopies pool = new PoolCopies(
                termContext.ports(),
                () -> termContext.localFiles().newName(request.savepoint().instanceInPool()));
        pool.addAll(request.pooled());
        Optional<PoolCopies> shared = Optional.of(pool).filter(_ -> request.incremental());
        for (Checkpoint source : request.parts()) {
            parts.computeIfAbsent(new Name(request.savepoint(), source.epoch()), name -> begin(name, source, shared));
        }
        copyNext();
        return new Response.PartsCopied(
                parts.values().stream().flatMap(part -> part.saved.stream()).toList(),
                inHand == null ? Optional.empty() : inHand.copy.problem());
    }

    void tick() {
        long patienceNanos = TIMEOUTS_UNTIL_FORSAKEN
                * termContext.settings().failureTimeout().toNanos();
        if (!parts.isEmpty() && termContext.ports().loop().nanos() - askedNanos > patienceNanos) {
            close();
        }
    }

    void close() {
        keepOnly(Set.of());
    }

    /** The spans of all parts are asked for together, so that they share one pass over each journal. */
    private Part begin(Name name, Checkpoint source, Optional<PoolCopies> pool) {
        Part part = new Part(
                new ManifestRewrite(
                        termContext.ports().loop(),
                        termContext.localFiles(),
                        pool.isPresent()
                                ? name.savepoint().instanceInPool()
                                : name.savepoint().instance(),
                        source,
                        pool),
                source.spans().size());
        for (int i = 0; i < part.spanCount; i++) {
            int index = i;
            Span span = source.spans().get(i);
            replay.read(span, sections -> {
                part.spans.put(index, new LsmMaintenance.Inherited(span.slice(), sections));
                copyNext();
            });
        }
        return part;
    }

    /** One at a time, which bounds the disk that it takes to the size of one range. */
    private void copyNext() {
        for (Part part : parts.values()) {
            if (inHand == null && part.saved.isEmpty() && part.spans.size() == part.spanCount) {
                inHand = part;
                part.copy.start(List.copyOf(part.spans.values()), saved -> {
                    part.saved = Optional.of(saved);
                    part.spans.clear();
                    inHand = null;
                    copyNext();
                });
            }
        }
    }

    private void keepOnly(Set<Name> wanted) {
        for (Name name : List.copyOf(parts.keySet())) {
            if (!wanted.contains(name)) {
                Part part = Objects.requireNonNull(parts.remove(name));
                part.copy.cancel();
                inHand = part.equals(inHand) ? null : inHand;
            }
        }
    }
}
