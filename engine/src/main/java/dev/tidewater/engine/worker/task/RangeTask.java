package dev.tidewater.engine.worker.task;

import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Network;
import dev.tidewater.engine.protocol.Ancestor;
import dev.tidewater.engine.protocol.Grant;
import dev.tidewater.engine.protocol.HungCall;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.PendingOutputs;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.protocol.UnreadTime;
import dev.tidewater.engine.protocol.VerdictReport;
import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.time.Frontier;
import dev.tidewater.engine.worker.broadcast.RangeLookups;
import dev.tidewater.engine.worker.call.RecentFences;
import dev.tidewater.engine.worker.commit.InheritedOutputs;
import dev.tidewater.engine.worker.commit.Participant;
import dev.tidewater.engine.worker.input.InputBatch;
import dev.tidewater.engine.worker.input.InputQueue;
import dev.tidewater.engine.worker.input.MergedInput;
import dev.tidewater.engine.worker.input.RangeInput;
import dev.tidewater.engine.worker.join.InputProgress;
import dev.tidewater.engine.worker.migration.RangeState;
import dev.tidewater.engine.worker.migration.TakeoverLog;
import dev.tidewater.engine.worker.order.Hold;
import dev.tidewater.engine.worker.order.InputClock;
import dev.tidewater.engine.worker.order.RangePosition;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One epoch, from its grant until its frozen copy is dropped.
 *
 * <pre>
 * WAITING   → OPEN       every predecessor is closed
 * OPEN      → RELEASING  the grant names successors; it processes nothing more
 * RELEASING → RELEASED   its keys have no request open, and its last checkpoint is sealed in a commit
 * RELEASED  → CLOSED     that commit counts; successors are told, and which of its outputs are still pending
 * </pre>
 */
public final class RangeTask implements Participant {

    private static final int LAG_OF_A_BACKLOG = 4096;
    private static final long MILLIS_BEHIND_WHEN_CAUGHT_UP = 200;

    /** @param fencedNanos when an owner of its keys before the one that hands them over was last fenced */
    public record Handed(
            Checkpoint closing,
            Optional<Long> fencedNanos,
            List<PendingOutputs> pendingOutputs,
            List<Ancestor> ancestors,
            Optional<BroadcastPast> detailedPast) {}

    private enum Phase {
        WAITING,
        OPEN,
        RELEASING,
        RELEASED,
        CLOSED
    }

    private final TaskContext taskContext;
    private final Function<Epoch, Optional<RangeState>> frozenCopies;
    private final Hold termHold;
    private final InputQueue input;
    private final EpochLog log;
    private final TaskPriority turn;
    private final long grantedNanos;
    private Grant grant;
    private Phase phase = Phase.WAITING;
    private @Nullable RangeProcessor processor;
    private List<SourceReader> sources = List.of();

    /** Null unless it has begun with more sources than its own partition. */
    private @Nullable MergedInput merged;

    /** For its successors, once it is closed. */
    private List<Ancestor> ancestors = List.of();

    private long startOffset;
    private boolean reportedLanded;
    private boolean requestsHaveEnded;
    private boolean leavesRequestsOpen;

    /** What its checkpoint says of open requests, once it is released. */
    private long closingRequestMillis;

    /**
     * @param frozenCopies finds this term's closed epochs
     * @param termHolds says what keeps a range from its turn, if anything
     */
    public RangeTask(
            TaskContext taskContext,
            Grant grant,
            Function<Epoch, Optional<RangeState>> frozenCopies,
            Function<RangeTask, @Nullable Wait> termHolds) {
        this.termHold = () -> termHolds.apply(this);
        this.frozenCopies = frozenCopies;
        this.taskContext = taskContext;
        this.grant = grant;
        this.grantedNanos = taskContext.termContext().ports().loop().nanos();
        this.turn = new TaskPriority(grantedNanos);
        this.log = new EpochLog(taskContext.termContext().ports().loop(), grant);
        this.input = taskContext.inputs().open(grant.range(), grant.offsetHint());
        Network network = taskContext.termContext().ports().network();
        grant.sources().forEach(source -> network.connect(source.address()));
    }

    public void update(Grant newGrant) {
        if (grant.successors().isEmpty()) {
            Network network = taskContext.termContext().ports().network();
            newGrant.successors().forEach(successor -> successor.address().ifPresent(network::connect));
        }
        grant = newGrant;
        if (phase == Phase.WAITING && !grant.successors().isEmpty()) {
            // It will process nothing, and after a reset its offsets are not even those of the topic that is read.
            closeInput();
        }
        if (processor != null) {
            processor.state().update(grant);
        }
        releaseIfSucceeded();
    }

    public void beginIfReady(Map<Epoch, Handed> handovers) {
        Function<Epoch, List<Ancestor>> handed = epoch ->
                Optional.ofNullable(handovers.get(epoch)).map(Handed::ancestors).orElse(List.of());
        if (phase != Phase.WAITING) {
            processor().state().onHandovers(handed);
            return;
        }
        List<Checkpoint> closings = grant.predecessors().stream()
                .flatMap(predecessor -> predecessor
                        .closing()
                        .or(() -> Optional.ofNullable(handovers.get(predecessor.epoch()))
                                .map(Handed::closing))
                        .stream())
                .toList();
        if (closings.size() == grant.predecessors().size()
                && !taskContext.inputs().layout().historyOf(epoch(), range()).awaitsStarts()) {
            if (grant.sources().stream().anyMatch(source -> !handovers.containsKey(source.epoch()))) {
                witness(CoverageMark.CLOSING_CAME_BY_CONTROLLER);
            }
            noteFences(closings, handovers);
            inheritOutputs(closings, handovers);
            begin(
                    taskContext
                            .inputs()
                            .layout()
                            .startOf(grant.epoch(), grant.range(), closings)
                            .withRequestMillis(0),
                    closings,
                    handed,
                    detailedPastOf(closings, handovers));
        }
    }

    /** Returns whether it could go on at once. */
    public boolean process(long nowNanos, long deadlineNanos) {
        boolean more = phase == Phase.OPEN && processor().process(deadlineNanos);
        if (phase != Phase.OPEN || !processor().wasLeftOut()) {
            turn.onTaken(nowNanos);
        }
        return more;
    }

    /** The lowest goes first; see {@link TaskPriority}. */
    public long placeInBacklog(long nowNanos, int step, boolean isInAMove) {
        if (input.isEmpty()) {
            return turn.placeWhileKeepingUp(nowNanos, 0);
        }
        InputBatch head = input.headBatch();
        if (input.lag() <= LAG_OF_A_BACKLOG) {
            return turn.placeWhileKeepingUp(nowNanos, isInAMove ? nowNanos - head.readNanos() : 0);
        }
        return turn.placeInBacklog(nowNanos, step, head.serial(), head.readNanos());
    }

    /** The age of the record that is next in turn. */
    public long behindMillis(long nowMillis) {
        if (phase != Phase.OPEN || input.isEmpty()) {
            return 0;
        }
        long timestamp = input.headBatch().records().timestamps()[input.headIndex()];
        return timestamp < 0 ? 0 : Math.max(0, nowMillis - timestamp);
    }

    /** How long this term has kept the range's oldest event waiting for a commit. Before it begins, that is since its grant. */
    public long waitedNanos(long nowNanos) {
        return switch (phase) {
            case WAITING -> nowNanos - grantedNanos;
            case OPEN ->
                Math.max(
                        processor().reporter().oldestEventNanos(nowNanos),
                        processor().reporter().unreadNanos(nowNanos));
            case RELEASING, RELEASED, CLOSED -> 0;
        };
    }

    /** Empty if it has nothing to do. */
    public Optional<Wait> waitsFor() {
        return phase == Phase.WAITING
                ? Optional.of(Wait.PREDECESSOR)
                : whileOpen().flatMap(open -> open.reporter().waitsFor());
    }

    public void tick() {
        if (processor != null) {
            processor.tick();
            rewindIfPaused();
            timeTakeover(processor);
            if (processor.state().hasLanded() && !reportedLanded && phase == Phase.OPEN) {
                reportedLanded = true;
                log.landed(processor.state().lineage().bytes());
                taskContext.reportSoon().run();
            }
        }
    }

    private void timeTakeover(RangeProcessor open) {
        TakeoverLog takeover = open.state().takeover();
        if (phase == Phase.OPEN
                && takeover.isOpen()
                && open.checkpoints().counted().totalOffset() > startOffset) {
            takeover.reached(TakeoverLog.Step.FIRST_COMMIT);
            long nowMillis = taskContext.termContext().ports().loop().wallMillis();
            if (open.state().isWarm() && behindMillis(nowMillis) < MILLIS_BEHIND_WHEN_CAUGHT_UP) {
                takeover.reached(TakeoverLog.Step.CAUGHT_UP);
            }
        }
    }

    @Override
    public Optional<JournalRecord.Section> seal(long commit, long seekOffset) {
        return phase == Phase.OPEN || phase == Phase.RELEASING
                ? processor().checkpoints().seal(commit, seekOffset)
                : Optional.empty();
    }

    @Override
    public boolean sealRelease() {
        boolean releases = phase == Phase.RELEASING && requestsHaveEnded;
        if (releases) {
            phase = Phase.RELEASED;
            closingRequestMillis = leavesRequestsOpen
                    ? requestMillis()
                    : taskContext.services().fences().boundMillis(range());
        }
        return releases;
    }

    @Override
    public Optional<Checkpoint> restate() {
        return processor == null || grant.closed() ? Optional.empty() : Optional.of(checkpoint());
    }

    @Override
    public void handOver(List<PendingOutputs> pending) {
        Checkpoint closing = checkpoint();
        if (phase != Phase.CLOSED) {
            phase = Phase.CLOSED;
            log.released(grant, closing);
            ancestors = processor().state().ancestry().handOn();
        }
        Optional<BroadcastPast> detailedPast =
                closing.broadcastPast().flatMap(processor().tables()::inDetail);
        grant.successors().stream()
                .flatMap(successor -> successor.address().stream())
                .distinct()
                .forEach(address -> taskContext
                        .termContext()
                        .exchange()
                        .send(
                                address,
                                new Message.Handover(
                                        taskContext.termContext().instance(),
                                        closing,
                                        taskContext.services().fences().sinceMillis(grant.range()),
                                        pending,
                                        ancestors,
                                        detailedPast)));
    }

    /** The controller has no more use for it. */
    public void retire() {
        log.retired();
        drop();
    }

    public void drop() {
        closeInput();
        if (processor != null) {
            processor.stop();
            processor.state().close();
        }
    }

    /** Only an open epoch may answer reads: a released one would answer from the past. */
    public Optional<RangeProcessor> whileOpen() {
        return phase == Phase.OPEN ? Optional.of(processor()) : Optional.empty();
    }

    /** The open epoch that has a key, if one of these does. */
    public static Optional<RangeProcessor> ownerAmong(Collection<RangeTask> ranges, int partition, int hash) {
        return ranges.stream()
                .filter(range -> range.range().contains(partition, hash))
                .flatMap(range -> range.whileOpen().stream())
                .findFirst();
    }

    /** See {@link RangeCheckpoints#stored}. */
    public Optional<Checkpoint> storedCheckpoint() {
        return whileOpen()
                .flatMap(open -> open.checkpoints().stored())
                .map(stored -> stored.withRequestMillis(requestMillis()));
    }

    public Optional<RangeState> frozenCopy() {
        return phase == Phase.CLOSED ? Optional.of(processor().state()) : Optional.empty();
    }

    public Optional<Checkpoint> unloggedClosing() {
        return phase == Phase.CLOSED ? restate() : Optional.empty();
    }

    /** Whether the epochs before it have yet to close. */
    public boolean isWaiting() {
        return phase == Phase.WAITING;
    }

    @Override
    public Epoch epoch() {
        return grant.epoch();
    }

    @Override
    public Range range() {
        return grant.range();
    }

    public long bytesToMove() {
        return switch (phase) {
            case WAITING -> 0;
            case OPEN -> processor().state().bytesLeft();
            case RELEASING, RELEASED, CLOSED -> processor().state().lineage().bytes();
        };
    }

    /** Whether it processes events while some of its state is still elsewhere. */
    public boolean isLanding() {
        return phase == Phase.OPEN && !processor().state().hasLanded();
    }

    public Optional<RangeStatus> status() {
        return switch (phase) {
            case WAITING -> Optional.of(RangeStatus.waiting(grant.range(), grant.epoch()));
            case OPEN -> Optional.of(processor().reporter().status());
            case RELEASING, RELEASED, CLOSED -> Optional.empty();
        };
    }

    /** The open inquiries about records whose times it has not gone by. */
    public Stream<UnreadTime> unreadTimes() {
        return inquiries()
                .filter(call -> sources.stream()
                        .noneMatch(source -> source.hasUsedTimeOf(
                                call.site(), processor().checkpoints().latest())))
                .map(call -> new UnreadTime(epoch(), call.inquiry()));
    }

    public Stream<Report.KeySchema> unrecordedKeySchemas() {
        return processor == null ? Stream.empty() : processor.outputSchemas().unrecorded();
    }

    public Stream<VerdictReport> verdictReports() {
        return phase == Phase.OPEN ? sources.stream().flatMap(SourceReader::verdictReports) : Stream.empty();
    }

    /** A record that is queued here has hung another worker. Read again, it stops this range before it can hang this one. */
    private void rewindIfPaused() {
        if (!taskContext.skips().isEmpty()
                && inquiries()
                        .map(HungCall::site)
                        .anyMatch(site -> taskContext.skips().pausesTime(site)
                                && sources.stream().anyMatch(source -> source.hasQueued(site)))) {
            Checkpoint reached = processor().rewind();
            if (merged != null) {
                merged.forgetTurns();
            }
            sources.forEach(source -> source.startAt(reached));
        }
    }

    private Stream<HungCall> inquiries() {
        if (phase != Phase.OPEN) {
            return Stream.empty();
        }
        return taskContext
                .skips()
                .inquiries()
                .filter(call -> sources.stream().anyMatch(source -> source.reads(call.site())));
    }

    /** An owner that hands its keys over has waited for its requests. Any other may have been fenced. */
    private void noteFences(List<Checkpoint> closings, Map<Epoch, Handed> handovers) {
        RecentFences fences = taskContext.services().fences();
        fences.onBegun(grant.range(), closings.stream().flatMap(closing -> {
            Handed handed = handovers.get(closing.epoch());
            Optional<Long> fencedNanos = handed == null ? fences.lastNanos() : handed.fencedNanos();
            return fencedNanos.map(nanos -> RecentFences.Fence.of(nanos, closing)).stream();
        }));
        taskContext.services().lease().onBegun();
    }

    private void inheritOutputs(List<Checkpoint> closings, Map<Epoch, Handed> handovers) {
        InheritedOutputs inherited = taskContext.committer().outputs().inherited();
        for (Checkpoint closing : closings) {
            Handed handed = handovers.get(closing.epoch());
            List<PendingOutputs> pending = handed == null ? inherited.listedThrough(closing) : handed.pendingOutputs();
            inherited.onBegun(range(), pending, taskContext.draft().number());
        }
    }

    private Checkpoint checkpoint() {
        boolean isReleased = phase == Phase.RELEASED || phase == Phase.CLOSED;
        return processor()
                .checkpoints()
                .latest()
                .withRequestMillis(isReleased ? closingRequestMillis : requestMillis());
    }

    private long requestMillis() {
        return Math.max(
                taskContext.services().lease().boundMillis(),
                taskContext.services().fences().boundMillis(range()));
    }

    /**
     * Empty unless a handover says more than the closings do. A merge goes by those, which keep the floors of its parts apart by their slices. Floors
     * of single keys would count as the whole range's.
     */
    private Optional<BroadcastPast> detailedPastOf(List<Checkpoint> closings, Map<Epoch, Handed> handovers) {
        if (closings.size() > 1 && closings.stream().allMatch(it -> it.range().partition() == range().partition())) {
            return Optional.empty();
        }
        List<Checkpoint> detailed = closings.stream()
                .map(closing -> Optional.ofNullable(handovers.get(closing.epoch()))
                        .flatMap(Handed::detailedPast)
                        .map(past -> closing.withBroadcastPast(Optional.of(past)))
                        .orElse(closing))
                .toList();
        return detailed.equals(closings) ? Optional.empty() : BroadcastPast.inherit(range().slice(), detailed);
    }

    private void begin(
            Checkpoint start,
            List<Checkpoint> closings,
            Function<Epoch, List<Ancestor>> handed,
            Optional<BroadcastPast> detailedPast) {
        if (!start.source().leads().isEmpty()) {
            witness(CoverageMark.JOINED_AT_DIFFERENT_OFFSETS);
        }
        if (taskContext.inputs().layout().historyOf(epoch(), range()).hasGrown()) {
            merged = taskContext
                    .inputs()
                    .merge(
                            input,
                            start,
                            taskContext.stages().of(range().partition()).stage().partitioner());
        }
        List<InputQueue> queues =
                merged == null ? List.of(input) : merged.queues().toList();
        InputProgress progress = taskContext
                .stages()
                .joins()
                .newProgress(queues, start, taskContext.stages().order());
        RangeInput all = merged == null ? input : merged;
        RangeLookups lookups = taskContext
                .stages()
                .newLookups(
                        start.withBroadcastPast(detailedPast.or(start::broadcastPast)),
                        taskContext.inputs().layout(),
                        queues,
                        progress);
        if (merged != null && lookups != null) {
            lookups.turns().arrivals().ifPresent(merged::orderBy);
        }
        InputClock clock = InputTime.newClock(taskContext, queues);
        startSources(
                start,
                progress instanceof Frontier.Reader ofMarks ? ofMarks : Frontier.Reader.NOBODY,
                clock == null ? Frontier.InputTimes.IGNORED : clock,
                lookups);
        RangeState state = new RangeState(
                taskContext.migration(),
                start,
                grant,
                closings,
                handed,
                frozenCopies,
                taskContext.committer()::restateSoon);
        processor = new RangeProcessor(
                taskContext,
                start,
                new RangePosition(input, all, lookups == null ? UnaryOperator.identity() : lookups.turns()::capAsRead),
                state,
                termHold,
                clock,
                progress,
                lookups);
        phase = Phase.OPEN;
        startOffset = start.totalOffset();
        log.begins(grant, start, state.bytesLeft());
        // Whoever closes this term needs the epoch's checkpoint before any of its sections.
        taskContext.committer().restateSoon();
        taskContext.wake().run();
        if (!grant.successors().isEmpty()) {
            witness(CoverageMark.EMPTY_EPOCH_RELEASED);
        }
        releaseIfSucceeded();
    }

    private void startSources(
            Checkpoint start, Frontier.Reader marks, Frontier.InputTimes inputTimes, @Nullable RangeLookups lookups) {
        JobTopology layout = taskContext.inputs().layout();
        sources = start.sources(layout.ids().indexOf(range().partition()))
                .map(source -> new SourceReader(
                        taskContext,
                        start,
                        source,
                        merged == null ? input : merged.queueOf(source),
                        marks,
                        inputTimes,
                        lookups))
                .toList();
        sources.forEach(source -> source.startAt(start));
    }

    private void closeInput() {
        if (merged == null) {
            taskContext.inputs().close(input);
        } else {
            merged.close();
        }
    }

    private void releaseIfSucceeded() {
        if (!grant.successors().isEmpty()) {
            release();
        }
    }

    /** Ends the epoch, if it is open, with the next commit after its requests to services have ended. */
    public void release() {
        if (phase == Phase.OPEN) {
            phase = Phase.RELEASING;
            processor().stop();
            processor().state().freeze();
            closeInput();
            leavesRequestsOpen = staysHere() || endsWithItsTerm();
            if (leavesRequestsOpen) {
                onRequestsEnded();
            } else {
                taskContext.services().whenNoneIsOpen(grant.range(), this::onRequestsEnded);
            }
        }
    }

    /** A term keeps its own requests in order, whichever of its ranges makes them. */
    private boolean staysHere() {
        Optional<Address> here =
                Optional.of(taskContext.termContext().exchange().address());
        return !grant.successors().isEmpty()
                && grant.successors().stream()
                        .allMatch(successor -> successor.address().equals(here));
    }

    /**
     * The journal is being replaced, and a request is open. No restart could end a wait for it without repeating results, so the next
     * owner waits for it, as after a fence.
     */
    private boolean endsWithItsTerm() {
        return grant.successors().isEmpty() && taskContext.services().hasOpen(grant.range());
    }

    private void onRequestsEnded() {
        requestsHaveEnded = true;
        taskContext.committer().restateNow();
    }

    private RangeProcessor processor() {
        return Objects.requireNonNull(processor);
    }

    private void witness(CoverageMark rare) {
        taskContext.termContext().ports().witness().saw(rare);
    }
}
