package dev.tidewater.engine.worker;

import dev.tidewater.api.Stage;
import dev.tidewater.engine.cell.PageQuery;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.Selection;
import dev.tidewater.engine.schema.JobSchema;
import dev.tidewater.engine.state.CachedKey;
import dev.tidewater.engine.state.CellRange;
import dev.tidewater.engine.state.PinnedPages;
import dev.tidewater.engine.state.RangeCache;
import dev.tidewater.engine.worker.call.JobCall;
import dev.tidewater.engine.worker.call.Outcome;
import dev.tidewater.engine.worker.processing.HeldRange;
import dev.tidewater.engine.worker.processing.Processor;
import dev.tidewater.engine.worker.processing.Workshop;
import java.util.Collection;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Answers reads by key. A read sees the current state, and its answer is held until a commit sealed after that counts.
 * By then what it saw is committed, and the term cannot have been fenced before the read came.
 */
final class Reads {
    private static final int MOST_WAITING = 10_000;

    private final Workshop workshop;
    private final Collection<HeldRange> ranges;
    private int waiting;

    Reads(Workshop workshop, Collection<HeldRange> ranges) {
        this.workshop = workshop;
        this.ranges = ranges;
    }

    /** A read starts again after each miss, since its key may have changed. What it has read stays until it has ended. */
    void serve(Request.Read read, Consumer<Response> reply) {
        PinnedPages pins = new PinnedPages();
        pins.removeLimit();
        serve(read, pins, response -> {
            pins.release();
            reply.accept(response);
        });
    }

    private void serve(Request.Read read, PinnedPages pins, Consumer<Response> reply) {
        int partition = workshop.stages()
                .named(read.stage())
                .map(call -> call.partitionOf(read.key()))
                .orElse(-1);
        int hash = Keys.hash(read.key());
        Optional<Processor> owner = ranges.stream()
                .filter(range -> range.range().contains(partition, hash))
                .flatMap(range -> range.whileOpen().stream())
                .findFirst();
        if (owner.isEmpty()) {
            reply.accept(new Response.Declined("the key's range is changing hands"));
        } else if (waiting >= MOST_WAITING || owner.get().state().cache().loadsInFlight() >= MOST_WAITING) {
            reply.accept(new Response.Declined("too many reads are waiting"));
        } else {
            evaluate(owner.get(), workshop.stages().of(partition), read, pins, reply);
        }
    }

    private void evaluate(
            Processor owner, JobCall<?, ?> call, Request.Read read, PinnedPages pins, Consumer<Response> reply) {
        RangeCache cache = owner.state().cache();
        CachedKey key = cache.key(read.key());
        if (read.cells().isPresent()) {
            Selection cells = read.cells().get();
            if (isUnreadable(call.stage(), cells)) {
                reply.accept(
                        new Response.Declined("this node's code is too old to decode that state; ask a newer one"));
                return;
            }
            CellRange.read(
                            key,
                            cells.from(),
                            cells.until(),
                            cells.limit(),
                            pins,
                            found -> answer(owner, key, Optional.of(found), read.allowStale(), reply))
                    .ifPresent(query -> cache.load(key, query, () -> serve(read, pins, reply)));
            return;
        }
        switch (call.view(key, pins, view -> answer(owner, key, view, read.allowStale(), reply))) {
            // Ownership is looked up afresh after the load, since the range may have been released meanwhile.
            case Outcome.Missed(PageQuery query) -> cache.load(key, query, () -> serve(read, pins, reply));
            case Outcome.Failed(Throwable error) ->
                reply.accept(new Response.Declined("the job's view threw " + error));
            case Outcome.Done _, Outcome.Rejected _, Outcome.Late _, Outcome.Asks _ -> {}
        }
    }

    private static boolean isUnreadable(Stage<?, ?> stage, Selection cells) {
        return stage.states().stream()
                .filter(spec -> spec.name().equals(cells.state()))
                .anyMatch(spec ->
                        !cells.reader().canRead(JobSchema.formatsOf(spec).written()));
    }

    private void answer(
            Processor owner, CachedKey key, Optional<byte[]> view, boolean allowStale, Consumer<Response> reply) {
        boolean atOnce = allowStale && key.lastCommit() <= workshop.committer().counted();
        Response value = new Response.Value(owner.answer(view, key.hash(), atOnce));
        if (atOnce) {
            reply.accept(value);
            return;
        }
        waiting++;
        workshop.committer().afterNextCommit(() -> {
            waiting--;
            reply.accept(value);
        });
        workshop.wake().run();
    }
}
