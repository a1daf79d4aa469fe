package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Request.ReadWorkingSet.Pass;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.storage.cell.PackedKey;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.worker.lsm.RangeManifest;
import dev.tidewater.engine.worker.state.KeyHandle;
import dev.tidewater.engine.worker.state.Loaded;
import dev.tidewater.engine.worker.state.StateBackend;
import dev.tidewater.engine.worker.state.WorkingSetPart;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/** The old owner's side of a move. It keeps no record of what has been sent: the new owner knows what has arrived. */
public final class MigrationSource {
    /** How much of a key goes to its new owner unasked: with the page that is first asked for, or in the working set. */
    private static final int WORKING_SET_BYTES_PER_KEY = 3072;

    /** An answer takes no more pages once it has this much. The new owner asks again for those that it left out. */
    private static final int MAX_ANSWER_BYTES = 4 << 20;

    /** Packing or taking in so much of a working set takes about half a millisecond. */
    static final int WORKING_SET_BYTES_PER_SLICE = 32 << 10;

    private static final int LARGEST_PIECE_BYTES = 16 << 20;
    private static final byte[] NO_BYTES = {};

    private final MigrationContext context;
    private final Function<Epoch, Optional<RangeState>> closedEpochs;
    private long sendingFromMemoryUntilNanos = Long.MIN_VALUE;
    private long endingMissesUntilNanos = Long.MIN_VALUE;

    /** @param closedEpochs finds an epoch only once its release counts, so that nothing uncommitted leaves */
    public MigrationSource(MigrationContext context, Function<Epoch, Optional<RangeState>> closedEpochs) {
        this.context = context;
        this.closedEpochs = closedEpochs;
    }

    /** Whether a new owner has lately asked for recent changes or a working set. That set's read-ahead comes at leisure, and does not count. */
    public boolean isSendingFromMemory() {
        return context.term().ports().loop().nanos() < sendingFromMemoryUntilNanos;
    }

    /** Whether a new owner has lately asked for anything but files. Without this worker, each such miss would take the store's far longer time. */
    public boolean isEndingMisses() {
        return context.term().ports().loop().nanos() < endingMissesUntilNanos;
    }

    public void serve(Request.OfSource request, Consumer<Response> reply) {
        long untilNanos = context.term().ports().loop().nanos()
                + context.term().settings().failureTimeout().toNanos();
        if (!(request instanceof Request.ReadRun)) {
            endingMissesUntilNanos = untilNanos;
        }
        if (request instanceof Request.ReadSpan
                || (request instanceof Request.ReadWorkingSet read
                        && !read.pass().equals(Optional.of(Pass.REST)))) {
            sendingFromMemoryUntilNanos = untilNanos;
        }
        MigrationThrottle throttle = context.throttle();
        switch (request) {
            case Request.Fetch fetch ->
                with(
                        fetch.epoch(),
                        reply,
                        state -> fetch(
                                state.backend(),
                                fetch.touches(),
                                state.openFetches().add(reply)));
            case Request.FetchBriefs fetch -> reply.accept(briefs(fetch));
            case Request.ReadSpan read ->
                givePiece(CopyRank.SPANS, read.span().epoch(), reply, state -> Optional.of(sections(state, read)));
            case Request.ReadWorkingSet read ->
                givePiece(
                        partOf(read) == WorkingSetPart.REST ? CopyRank.READ_AHEAD : CopyRank.WORKING_SET,
                        read.epoch(),
                        reply,
                        new WorkingSetPiece(read)::packMore);
            case Request.ReadRun read
            when !canGive(read) ->
                reply.accept(
                        new Response.Declined("no copy of " + read.layer().run().name()));
            case Request.ReadRun read ->
                throttle.answer(CopyRank.ofFiles(read.awaited(), 0), read.length(), () -> {
                    readRun(read, reply);
                    return false;
                });
        }
    }

    /** @param nextSlice gives the piece once it is whole */
    private void givePiece(
            CopyRank rank, Epoch epoch, Consumer<Response> reply, Function<RangeState, Optional<Response>> nextSlice) {
        MigrationThrottle throttle = context.throttle();
        throttle.answer(rank, MigrationThrottle.UNKNOWN_BYTES, () -> {
            Optional<Response> piece =
                    closedEpochs.apply(epoch).map(nextSlice).orElseGet(() -> Optional.of(noCopyOf(epoch)));
            piece.ifPresent(reply.andThen(given -> throttle.chargeFor(rank, given)));
            return piece.isEmpty();
        });
    }

    private static Response noCopyOf(Epoch epoch) {
        return new Response.Declined("no frozen copy of " + epoch);
    }

    private void with(Epoch epoch, Consumer<Response> reply, Consumer<RangeState> action) {
        closedEpochs.apply(epoch).ifPresentOrElse(action, () -> reply.accept(noCopyOf(epoch)));
    }

    /** The keys of an epoch that it has no copy of get empty entries too. Their asker is declined when it fetches them. */
    private Response briefs(Request.FetchBriefs fetch) {
        List<PackedKey> briefs = new ArrayList<>();
        int bytes = 0;
        for (Request.KeysOfEpoch list : fetch.lists()) {
            RangeState state = closedEpochs.apply(list.epoch()).orElse(null);
            for (byte[] key : list.keys()) {
                PackedKey brief = state == null || bytes >= MAX_ANSWER_BYTES
                        ? null
                        : state.backend().briefOf(key, WORKING_SET_BYTES_PER_KEY);
                byte[] pages = brief == null ? NO_BYTES : brief.pages();
                briefs.add(new PackedKey(NO_BYTES, pages));
                bytes += pages.length;
            }
        }
        return new Response.Pages(briefs);
    }

    private void fetch(StateBackend backend, List<Request.Touch> touches, Consumer<Response> reply) {
        TreeMap<Integer, PackedKey> answers = new TreeMap<>();
        long[] bytes = {0};
        for (int i = 0; i < touches.size(); i++) {
            int index = i;
            answer(backend, touches.get(i), Loaded.NONE, () -> bytes[0] < MAX_ANSWER_BYTES, pages -> {
                bytes[0] += pages.pages().length;
                answers.put(index, pages);
                if (answers.size() == touches.size()) {
                    reply.accept(new Response.Pages(List.copyOf(answers.values())));
                }
            });
        }
    }

    private static void answer(
            StateBackend backend,
            Request.Touch touch,
            Loaded loaded,
            BooleanSupplier hasRoom,
            Consumer<PackedKey> then) {
        PageQuery query = touch.query();
        KeyHandle key = backend.open(query.key());
        // A scan that stopped at the first gap in this cache would cost the asker another round trip.
        Optional<PageQuery> rest = loaded == Loaded.NONE ? backend.restOf(key, query) : Optional.empty();
        if (!hasRoom.getAsBoolean()) {
            then.accept(PackedKey.of(query.key(), List.of()));
        } else if (rest.isEmpty() && backend.knows(key, loaded, query)) {
            int extraBytes = touch.first() ? WORKING_SET_BYTES_PER_KEY : 0;
            then.accept(PackedKey.of(query.key(), backend.answer(key, loaded, query, extraBytes)));
        } else {
            backend.loadToSend(key, rest.orElse(query), pages -> answer(backend, touch, pages, hasRoom, then));
        }
    }

    private Response sections(RangeState state, Request.ReadSpan read) {
        if (!state.lineage().hasInMemory(read.span())) {
            return new Response.Declined("those commits have been flushed");
        }
        List<byte[]> sections = new ArrayList<>();
        long bytes = 0;
        for (RangeManifest.Change change : state.lineage().recent()) {
            if (change.commit() >= read.fromCommit()) {
                if (bytes >= context.term().settings().transferChunkBytes()) {
                    return new Response.Sections(sections, change.commit());
                }
                sections.add(Groups.within(read.span().slice(), change.groups()));
                bytes += change.groups().length;
            }
        }
        return new Response.Sections(sections, Long.MAX_VALUE);
    }

    private final class WorkingSetPiece {
        private final Request.ReadWorkingSet read;
        private final List<PackedKey> keys = new ArrayList<>();
        private int position;
        private int bytesLeft = context.term().settings().transferChunkBytes();

        WorkingSetPiece(Request.ReadWorkingSet read) {
            this.read = read;
            this.position = Math.max(0, read.position());
        }

        Optional<Response> packMore(RangeState state) {
            int bytes = Math.min(bytesLeft, WORKING_SET_BYTES_PER_SLICE);
            bytesLeft -= bytes;
            position = state.backend()
                    .exportWorkingSet(
                            read.slice(),
                            position,
                            bytes,
                            hash -> state.ancestry().isStillAsInAny(read.held(), hash) ? 0 : WORKING_SET_BYTES_PER_KEY,
                            partOf(read),
                            keys);
            return position >= 0 && bytesLeft > 0
                    ? Optional.empty()
                    : Optional.of(new Response.WorkingSet(
                            keys, position, state.workingSet().lacksKeys(), state.lacksSavedSet()));
        }
    }

    private static WorkingSetPart partOf(Request.ReadWorkingSet read) {
        return read.pass()
                .map(pass -> pass == Request.ReadWorkingSet.Pass.BRIEFS ? WorkingSetPart.BRIEF : WorkingSetPart.REST)
                .orElse(WorkingSetPart.WHOLE);
    }

    private boolean canGive(Request.ReadRun read) {
        return read.position() >= 0
                && read.length() >= 0
                && read.length() <= LARGEST_PIECE_BYTES
                && context.term().localFiles().files().isLocal(read.layer());
    }

    private void readRun(Request.ReadRun read, Consumer<Response> reply) {
        Ports ports = context.term().ports();
        ports.tasks()
                .submit(
                        Tasks.Kind.COPY,
                        () -> {
                            String name = read.layer().run().name();
                            byte[] bytes = ports.disk().read(name, read.position(), read.length());
                            if (SstCopy.isHistory(read.layer(), context.term().settings())) {
                                ports.disk().onCopied(name, read.position() + read.length());
                            }
                            return bytes;
                        },
                        result -> reply.accept(
                                switch (result) {
                                    case Result.Ok<byte[]>(byte[] bytes) ->
                                        new Response.Bytes(
                                                bytes, context.throttle().leavesInMillis());
                                    case Result.Failed<byte[]> failed -> new Response.Declined(failed.detail());
                                }));
    }
}
