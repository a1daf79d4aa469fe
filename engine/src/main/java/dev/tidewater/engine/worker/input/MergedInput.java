package dev.tidewater.engine.worker.input;

import dev.tidewater.engine.keyspace.Growth;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Source;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.SourceStatus;
import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.checkpoint.AddedSource;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.FutureRecord;
import dev.tidewater.engine.storage.checkpoint.SourcePosition;
import dev.tidewater.engine.time.SourcePlace;
import dev.tidewater.engine.time.Watermark;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The input of a range that has several sources, since its topic has gained partitions. It gives their batches turns, as the
 * {@link GenerationGate}s allow. Records stay in their sources' queues until they are processed, so a commit has an exact prefix of each.
 *
 * <p>A range on the way to a broadcast lookup gives turns to parts of batches instead, in their {@link CutOrder}.
 *
 * <p>The watermark is the lowest of the sources' own. It is fixed for a batch when that gets its turn, since calls may begin ahead of theirs.
 */
public final class MergedInput implements RangeInput {
    /**
     * The records of a share from one place until just before another.
     *
     * @param watermark the one that all of them have
     */
    private record Turn(
            SourceQueue source, InputQueue.Share share, int from, int until, long firstRank, Watermark watermark) {
        long rankOf(int place) {
            return firstRank + place - from;
        }
    }

    private final InputFetcher fetcher;

    /** The home partition is first. */
    private final List<SourceQueue> sources;

    private final List<GenerationGate> gates = new ArrayList<>();

    /** Those that are not done, earlier generations first. */
    private final List<CutPassage> passages = new ArrayList<>();

    private final Deque<Turn> turns = new ArrayDeque<>();
    private long nextRank;
    private @Nullable CutOrder order;

    /** The watermark after the last turn. */
    private Watermark frontier;

    MergedInput(InputFetcher fetcher, Loop loop, List<SourceQueue> sources, Checkpoint start, List<Growth> growths) {
        this.fetcher = fetcher;
        this.sources = sources;
        this.frontier = Watermark.of(start.watermark());
        for (SourceQueue added : sources.subList(1, sources.size())) {
            added.floor = start.positionIn(added.source).floor();
            added.queue.isAdded = true;
        }
        List<SourceQueue> earlier = new ArrayList<>();
        sources.stream()
                .collect(Collectors.groupingBy(each -> each.source.generation(), TreeMap::new, Collectors.toList()))
                .forEach((number, generation) -> {
                    if (!earlier.isEmpty()) {
                        gates.add(new GenerationGate(generation, List.copyOf(earlier), fetcher, loop));
                        growths.get(number - 1)
                                .cut()
                                .ifPresent(cut ->
                                        passages.add(new CutPassage(cut, generation, earlier, start, fetcher, loop)));
                    }
                    earlier.addAll(generation);
                });
        placePauses();
    }

    public InputQueue queueOf(Source source) {
        return sources.stream()
                .filter(each -> each.source.equals(source))
                .findFirst()
                .orElseThrow()
                .queue;
    }

    public void orderBy(Arrivals arrivals) {
        order = new CutOrder(
                sources.stream()
                        .sorted(Comparator.comparingInt(each -> each.source.generation()))
                        .toList(),
                arrivals);
        sources.forEach(source -> source.queue.isOrdered = arrivals::areRecorded);
    }

    /** Takes back every turn. The caller starts each queue again at its position. */
    public void forgetTurns() {
        frontier = lazyWatermark();
        turns.clear();
        sources.forEach(source -> {
            source.admitted = 0;
            source.admittedOfNext = 0;
            source.movedKeys.forget();
        });
        gates.forEach(GenerationGate::shut);
    }

    public void close() {
        forgetTurns();
        gates.forEach(GenerationGate::close);
        passages.forEach(CutPassage::close);
        sources.forEach(source -> fetcher.close(source.queue));
    }

    @Override
    public Range range() {
        return home().range();
    }

    @Override
    public void beginTurn() {
        if (!passages.isEmpty()) {
            passCuts();
            passages.forEach(CutPassage::approachFloor);
        }
        if (order != null && order.isInUse()) {
            admitIn(order);
            return;
        }
        admit(sources.getFirst());
        for (GenerationGate gate : gates) {
            gate.advance();
            gate.sources().forEach(this::admit);
        }
        raiseFrontier(Long.MAX_VALUE);
    }

    private void admitIn(CutOrder byCuts) {
        CutOrder.Run next;
        do {
            gates.forEach(GenerationGate::advance);
            next = byCuts.takeNext();
            raiseFrontier(byCuts.watermarkLimit());
            if (next != null) {
                InputQueue.Share share = next.source().next();
                if (share == null) {
                    next.source().queue.promisedOffset = next.lastOffset();
                } else {
                    giveTurn(next.source(), share, next.until());
                }
            }
        } while (next != null);
    }

    private void passCuts() {
        boolean hasAdvanced = false;
        for (CutPassage passage : passages) {
            hasAdvanced |= passage.advance();
        }
        if (hasAdvanced) {
            passages.removeIf(CutPassage::isDone);
            placePauses();
        }
    }

    private void placePauses() {
        for (SourceQueue source : sources) {
            source.queue.pauseAt(passages.stream()
                    .mapToLong(passage -> passage.pauseOf(source))
                    .min()
                    .orElse(Long.MAX_VALUE));
        }
    }

    private void admit(SourceQueue source) {
        for (InputQueue.Share next = source.next();
                next != null && next.untilOffset <= source.queue.clearedUntil;
                next = source.next()) {
            raiseFrontier(Long.MAX_VALUE);
            giveTurn(source, next, next.count);
        }
    }

    private void giveTurn(SourceQueue source, InputQueue.Share share, int until) {
        turns.add(new Turn(source, share, source.admittedOfNext, until, nextRank, frontier));
        nextRank += until - source.admittedOfNext;
        source.admitted += until == share.count ? 1 : 0;
        source.admittedOfNext = until == share.count ? 0 : until;
    }

    private void raiseFrontier(long limit) {
        long lowest = limit;
        for (SourceQueue source : sources) {
            lowest = Math.min(lowest, source.watermark());
        }
        frontier = frontier.raisedTo(lowest);
    }

    @Override
    public boolean isEmpty() {
        return turns.isEmpty();
    }

    @Override
    public InputBatch headBatch() {
        return turns.getFirst().share.batch;
    }

    @Override
    public int headIndex() {
        return headQueue().headIndex();
    }

    @Override
    public long headRank() {
        return turns.getFirst().rankOf(turns.getFirst().share.taken);
    }

    @Override
    public int peekHashes(int[] hashes) {
        return headQueue().peekHashes(hashes);
    }

    @Override
    public void removeHead() {
        Turn head = turns.getFirst();
        head.source.queue.removeHead();
        if (head.share.taken == head.until) {
            turns.removeFirst();
        }
        if (head.share.taken == head.share.count) {
            head.source.admitted--;
        }
        passages.forEach(CutPassage::approachFloor);
    }

    @Override
    public void lookAhead(Seeker seeker, Predicate<InputBatch> isReady, Lookout lookout) {
        for (Turn turn : turns) {
            InputQueue.Share share = turn.share;
            if (share.nextUnseen(seeker) < turn.until && !isReady.test(share.batch)) {
                return;
            }
            while (share.nextUnseen(seeker) < turn.until) {
                int next = share.see(seeker);
                if (!lookout.see(
                        share.batch,
                        share.indices[next],
                        turn.rankOf(next),
                        turn.watermark,
                        share.awaitsJudgement(next))) {
                    return;
                }
            }
        }
    }

    @Override
    public long watermark() {
        return lazyWatermark().millis();
    }

    @Override
    public Watermark lazyWatermark() {
        return turns.isEmpty() ? frontier : turns.getFirst().watermark;
    }

    @Override
    public Watermark resumeWatermark() {
        long lowest = watermark();
        for (SourceQueue source : sources) {
            ReadPoint unfinished = source.queue.unfinished();
            lowest = unfinished == null
                    ? lowest
                    : Math.min(lowest, unfinished.watermark().millis());
        }
        return Watermark.of(lowest);
    }

    @Override
    public SourcePlace placeOf(Records records, int index, Watermark ofRange) {
        for (Turn turn : turns) {
            InputQueue.Share share = turn.share;
            int found = share.batch.records().equals(records)
                    ? Arrays.binarySearch(share.indices, turn.from, turn.until, index)
                    : -1;
            if (found >= 0) {
                Watermark before = share.before == null ? ofRange : share.before[found];
                return new SourcePlace(before, turn.source.source.generation());
            }
        }
        throw new IllegalStateException("offset " + records.offsets()[index] + " has no turn in " + range());
    }

    @Override
    public long readWatermark() {
        return frontier.millis();
    }

    @Override
    public long watermarkReaching(long millis) {
        return turns.stream()
                .map(turn -> turn.watermark)
                .filter(watermark -> watermark.hasReached(millis))
                .findFirst()
                .orElse(frontier)
                .millis();
    }

    @Override
    public boolean headRaisesWatermark() {
        return headQueue().headRaisesWatermark();
    }

    @Override
    public boolean headAwaitsJudgement() {
        return headQueue().headAwaitsJudgement();
    }

    @Override
    public void onHeadAccepted() {
        headQueue().onHeadAccepted();
    }

    @Override
    public boolean awaitsCommit() {
        for (SourceQueue source : sources) {
            if (source.queue.awaitsCommit()) {
                return true;
            }
        }
        return false;
    }

    @Override
    public List<AddedSource.Advance> advances() {
        List<AddedSource.Advance> advances = new ArrayList<>(sources.size() - 1);
        for (int i = 1; i < sources.size(); i++) {
            InputQueue queue = sources.get(i).queue;
            ReadPoint point = queue.resumePoint();
            advances.add(new AddedSource.Advance(
                    sources.get(i).source,
                    point.offset(),
                    point.watermark().millis(),
                    queue.readEnds(),
                    queue.futureRecord(),
                    sources.get(i).floorAt(point, fetcher.layout().has(Feature.GROWTH_CUTS))));
        }
        return advances;
    }

    @Override
    public boolean hasAdvancedSince(Checkpoint sealed) {
        for (int i = 1; i < sources.size(); i++) {
            InputQueue queue = sources.get(i).queue;
            SourcePosition position = sealed.added().get(i - 1).position();
            Optional<FutureRecord> future = queue.futureRecord();
            if (queue.resumePoint().offset() != position.offset()
                    || (future.isPresent() && !position.futureRecords().contains(future.get()))) {
                return true;
            }
        }
        return false;
    }

    @Override
    public Checkpoint withAppendTimes(Checkpoint sealed) {
        // Only a table knows any.
        return home().unreadSinceMillis(sealed.offset()) == 0
                ? sealed
                : sealed.withEachSource(
                        sources.getFirst().source.partition(),
                        (source, part) -> queueOf(source).withAppendTimes(part));
    }

    @Override
    public List<SourceStatus> sourcesAt(Checkpoint committed) {
        return sources.stream()
                .map(each -> {
                    long offset = committed.in(each.source).offset();
                    return new SourceStatus(
                            each.queue.partition(), offset, each.queue.reportedLag(offset), each.queue.reading());
                })
                .toList();
    }

    @Override
    public long reportedLag(Checkpoint committed) {
        LongSummaryStatistics lags =
                sourcesAt(committed).stream().mapToLong(SourceStatus::lag).summaryStatistics();
        return lags.getMin() == RangeStatus.UNKNOWN ? RangeStatus.UNKNOWN : lags.getSum();
    }

    @Override
    public long ageNanos(Checkpoint committed, long nowNanos) {
        return sources.stream()
                .mapToLong(each -> each.queue.ageNanos(committed.in(each.source), nowNanos))
                .max()
                .orElseThrow();
    }

    @Override
    public long unreadNanos(long nowNanos) {
        return queues().mapToLong(queue -> queue.unreadNanos(nowNanos)).max().orElseThrow();
    }

    @Override
    public Optional<Wait> waitsFor() {
        return queues().flatMap(queue -> queue.waitsFor().stream()).findFirst();
    }

    @Override
    public Optional<Problem> problem() {
        return Stream.of(
                        queues().map(InputQueue::problem),
                        gates.stream().map(GenerationGate::problem),
                        sources.stream().map(source -> source.movedKeys.problem()))
                .flatMap(problems -> problems)
                .flatMap(Optional::stream)
                .findFirst();
    }

    @Override
    public Optional<CallSite> questioned() {
        return queues().flatMap(queue -> queue.questioned().stream()).findFirst();
    }

    @Override
    public RangeStatus.Reading reading() {
        return queues().map(InputQueue::reading)
                .filter(reading -> reading != RangeStatus.Reading.WELL)
                .findFirst()
                .orElse(RangeStatus.Reading.WELL);
    }

    private InputQueue home() {
        return sources.getFirst().queue;
    }

    private InputQueue headQueue() {
        return turns.getFirst().source.queue;
    }

    public Stream<InputQueue> queues() {
        return sources.stream().map(source -> source.queue);
    }
}
