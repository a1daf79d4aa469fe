package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.PartitionHistory;
import dev.tidewater.engine.keyspace.PartitionIds;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.TableCut;
import dev.tidewater.engine.storage.checkpoint.Turn;
import dev.tidewater.engine.storage.checkpoint.TurnFloors;
import dev.tidewater.engine.storage.checkpoint.TurnFloors.Track;
import dev.tidewater.engine.time.BroadcastRows;
import dev.tidewater.engine.time.JobClock;
import dev.tidewater.engine.worker.input.InputQueue;
import dev.tidewater.engine.worker.join.ConfirmedEnds;
import dev.tidewater.engine.worker.join.InputProgress;
import dev.tidewater.engine.worker.join.Joins;
import dev.tidewater.engine.worker.ticks.InputOrder;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which versions of the broadcast tables each call of one range sees. A range has one if its stage reads a broadcast table, or
 * sends to one that does.
 *
 * <p>A call sees the cut of its {@link Turn}, or a later one that its key has seen. The {@link StampRule} has a say only where the turn
 * leaves room, and decides alone after an operator's answer and below feature level 3.
 */
public final class RangeLookups {
    /** What the ranges of one term share. */
    public record Shared(
            BroadcastCopies copies,
            Joins joins,
            InputOrder order,
            JobClock clock,
            TurnLimit limit,
            LongSupplier nanos) {
        /** Whether the job's feature level allows for that. */
        boolean givesTurns() {
            return joins.has(Feature.LOOKUP_CUTS);
        }
    }

    private final Shared shared;
    private final Stage<?, ?> stage;
    private final int stageNumber;
    private final BroadcastCopies copies;
    private final Joins joins;
    private final PartitionIds ids;
    private final PartitionHistory history;
    private final RecordedTables tables;
    private final StampRule stamps;
    private final SeenCuts seen;
    private final RangeTurns turns;

    /** What it last recorded while the tables could be looked at. */
    private BroadcastPast lastPast;

    /**
     * @param sources the range's, with its home partition first
     * @param createdMillis when the job was created, if the range has read nothing since; otherwise 0
     */
    public RangeLookups(
            Shared shared,
            Stage<?, ?> stage,
            int stageNumber,
            List<InputQueue> sources,
            @Nullable InputProgress progress,
            Checkpoint start,
            JobTopology layout,
            long createdMillis) {
        this.shared = shared;
        this.stage = stage;
        this.stageNumber = stageNumber;
        this.copies = shared.copies;
        this.joins = shared.joins;
        this.lastPast = start.broadcastPast().orElse(BroadcastPast.NONE);
        this.tables = new RecordedTables(
                copies.readBy(stage),
                shared.clock,
                () -> shared.joins.has(Feature.BACKFILL_BY_TABLE),
                !joins.receiversOfTurns(stageNumber).isEmpty(),
                start.broadcastPast().filter(BroadcastPast::hasBegun),
                createdMillis);
        this.stamps = new StampRule(
                stage, stageNumber, tables, copies.onTheWayOf(stage), joins, shared.clock, progress, lastPast);
        this.ids = layout.ids();
        this.history = layout.historyOf(start.epoch(), start.range());
        Function<Optional<TurnFloors>, TrackFloors> floors = stored -> new TrackFloors(
                stored.orElse(TurnFloors.NONE),
                start.range().slice(),
                history.partitions(),
                stage.tableLookup() != null,
                () -> joins.has(Feature.KEYS_AHEAD));
        this.seen = new SeenCuts(tables, stamps, floors.apply(lastPast.seen()), lastPast);
        TrackFloors reached = floors.apply(lastPast.turns().map(BroadcastPast.Turns::reached));
        BroadcastPast inherited = lastPast;
        WindowCuts cuts = new WindowCuts(shared, stage, stamps, inherited);
        this.turns = new RangeTurns(
                shared,
                stageNumber,
                start,
                progress,
                reached,
                new PolledTurns(shared, cuts, reached),
                steps -> progress instanceof ConfirmedEnds ends
                        ? new InputTurns(
                                sources,
                                ends,
                                cuts,
                                steps,
                                shared::givesTurns,
                                () -> shared.limit.of(stageNumber),
                                leadsToTimers(layout))
                        : new SentTurns(
                                shared,
                                stageNumber,
                                sources.getFirst(),
                                tables.copies(),
                                steps,
                                reached,
                                new FirstCut(shared.order.cuts(), copies.onTheWayOf(stage), stamps),
                                inherited));
    }

    /** Whether this stage or a later one may have timers that lookups follow. */
    private boolean leadsToTimers(JobTopology layout) {
        return IntStream.range(stageNumber, layout.inputs().size())
                .anyMatch(later -> layout.inputs().get(later).timers() && joins.leadsToLookups(later));
    }

    boolean givesTurns() {
        return shared.givesTurns();
    }

    public RangeTurns turns() {
        return turns;
    }

    /** For a checkpoint at the input's present position. It is empty while there is nothing to record. */
    public Optional<BroadcastPast> past() {
        return pastOfTables()
                .map(past -> givesTurns() ? past.with(seen.toStore(false), Optional.of(turns.toStore())) : past);
    }

    /** The same without its floors and steps, which can be many. */
    public Optional<BroadcastPast> pastOfTables() {
        Optional<BroadcastPast> byStamps = stamps.past();
        if (!givesTurns()) {
            return byStamps;
        }
        if (goesByCuts()) {
            seen.refresh();
        }
        lastPast = byStamps.orElse(lastPast);
        return Optional.of(lastPast);
    }

    /** Adds what each of the latest keys has seen to the past with which the range has closed, unless its calls come in order anyway. */
    public Optional<BroadcastPast> inDetail(BroadcastPast closing) {
        return Optional.of(closing)
                .filter(_ -> !stage.isInternal())
                .flatMap(BroadcastPast::turns)
                .map(stored ->
                        closing.with(seen.toStore(true), Optional.of(stored.withReached(turns.reachedInDetail()))));
    }

    /** What a dry call of a record sees. Null if it must stop at a table. */
    public @Nullable BroadcastRows forDryCall(int partition, Records records, int index) {
        if (!BroadcastCopies.showsDryCalls(stage)) {
            return null;
        }
        return new BroadcastRows() {
            @Override
            public <K, V> BroadcastTable.Rows<K, V> of(
                    BroadcastTable<K, V> table, Consumer<RuntimeException> onRefusal) {
                LookupTime time = stamps.timeOf(stamps.sourceOf(records, index));
                TableView view = goesByCuts()
                        ? cutOf(turns.ofRecord(partition, records, index), time, tables.firstCut())
                        : new TableView.ByStamps(time.onClockAheadBy(tables.aheadMillis()));
                return rows(table, view, onRefusal);
            }
        };
    }

    StampRule stamps() {
        return stamps;
    }

    /** A record of a grown input has its partition's, unless its sender has yet to learn of the growth. */
    Track trackOf(int partition, Records records, int index) {
        if (!history.hasGrown()) {
            return Track.ANY;
        }
        int place = ids.indexOf(partition);
        boolean isWhereItBelongs = stage.partitioner() == Partitioner.NONE
                || Keys.partition(
                                stage.partitioner(),
                                records.data(),
                                records.keyStarts()[index],
                                records.keyLengths()[index],
                                history.partitions())
                        == place;
        return isWhereItBelongs ? new Track(place, history.partitions()) : Track.ANY;
    }

    /** For an event that a join is about to hold. It keeps its place among its key's calls, and is given the key's floor at once. */
    Turn fixedForJoin(int hash, Turn turn) {
        return goesByCuts() && !tables.copies().isEmpty() ? turn.seeingAtLeast(seen.of(hash, Track.ANY)) : turn;
    }

    /** If not, it cannot have been given a floor for each. */
    boolean hasEveryTableIn(Turn turn) {
        return goesByCuts() && namesEveryTable(turn.cut());
    }

    /**
     * Says that a call has taken effect in which a join has held such an event.
     *
     * @param inOrder as for {@link #onSeen}
     */
    void onHeldByJoin(int hash, Turn fixed, TableCut inOrder) {
        if (goesByCuts() && !tables.copies().isEmpty()) {
            raiseFloor(hash, Track.ANY, fixed.cut(), inOrder, false);
        }
    }

    /** @param time what the {@link StampRule} makes of the call */
    TableView viewOf(int hash, Track track, Turn turn, LookupTime time) {
        return goesByCuts()
                ? cutOf(turn, time, seen.of(hash, track))
                : new TableView.ByStamps(stamps.forKey(time, hash));
    }

    <K, V> BroadcastTable.Rows<K, V> rows(
            BroadcastTable<K, V> table, TableView view, Consumer<RuntimeException> onRefusal) {
        TableCopy<K, V> copy = copies.of(table, stage, onRefusal);
        DecodedRows<K, V> rows = copy.rows(onRefusal);
        if (!stamps.isReady()) {
            return rows.latest(onRefusal);
        }
        VersionChoice.Asker asker = new VersionChoice.Asker(
                table.topic(), stage.name(), joins.has(Feature.WITHDRAWN_JOIN_ORDERS), onRefusal);
        return switch (view) {
            case TableView.ByStamps(LookupTime time) ->
                isBackfillOrPrompt(time, copy) ? rows.latest(onRefusal) : rows.asOf(time, tables.of(copy), asker);
            case TableView.ByCut(TableCut cut, TableCut stamped, LookupTime time) ->
                copy.partOf(cut)
                        .map(ends -> rows.at(ends, copy.partOf(stamped), time, tables.of(copy), asker))
                        .orElseGet(() -> rows.latest(onRefusal));
        };
    }

    /** What a call sees that is to have the latest tables, whatever its turn. */
    TableView latest() {
        return goesByCuts() ? TableView.ByCut.latest(LookupTime.TIMELESS) : new TableView.ByStamps(LookupTime.TIMELESS);
    }

    boolean mayLackChanges(TableView view) {
        return switch (view) {
            case TableView.ByStamps(LookupTime time) -> !time.isLatest();
            case TableView.ByCut byCut ->
                tables.copies().stream().anyMatch(copy -> copy.isShown() && copy.hasChangedSince(byCut.cut()));
        };
    }

    /**
     * Says that a call has taken effect which looked at the tables. Both kinds of floor rise, since an operator may switch between them.
     *
     * @param inOrder the cut that the call would have had but for its key, a failure or a gap. What it saw beyond that binds only its key
     */
    void onSeen(int hash, Track track, TableCut inOrder, TableView view, boolean isRetry) {
        switch (view) {
            case TableView.ByStamps(LookupTime time) -> {
                stamps.onSeen(hash, time);
                seen.onCallByStamps();
            }
            case TableView.ByCut(TableCut cut, TableCut _, LookupTime time) -> {
                TableCut whole = cut;
                long millis = 0;
                for (TableCopy<?, ?> copy : tables.copies()) {
                    if (!tables.isBeforeTheStartOf(copy, time)) {
                        millis = Math.max(millis, copy.latestChangeMillisIn(cut));
                    }
                    whole = copy.isShown() && copy.partOf(cut).isEmpty()
                            ? copy.latestCut().orElse(whole)
                            : whole;
                }
                boolean isInOrder = inOrder.includes(whole);
                if (isInOrder || !seen.of(hash, track).includes(whole)) {
                    stamps.onSeen(hash, cut.tables().isEmpty() ? time : LookupTime.at(millis, false));
                }
                if (isInOrder && track.equals(Track.JOINED)) {
                    seen.onJoined(whole);
                } else {
                    raiseFloor(hash, track, whole, inOrder, isRetry);
                }
            }
        }
    }

    private void raiseFloor(int hash, Track track, TableCut cut, TableCut inOrder, boolean isRetry) {
        if (inOrder.includes(cut)) {
            seen.raise(hash, track, cut);
        } else if (hash != CallLookups.NO_KEY) {
            seen.raiseAhead(hash, track, cut, isRetry);
        }
    }

    private boolean goesByCuts() {
        return givesTurns() && joins.orderOf(stageNumber).isEmpty() && stamps.isReady();
    }

    private boolean isBackfillOrPrompt(LookupTime time, TableCopy<?, ?> copy) {
        return time.isLatest() || time.untilMillis() <= tables.sinceMillis() || tables.isBeforeTheStartOf(copy, time);
    }

    private TableView cutOf(Turn turn, LookupTime byStamps, TableCut floor) {
        TableCut least = turn.cut().includes(floor) ? turn.cut() : turn.cut().laterOf(floor);
        LookupTime time = byStamps.withoutDoubt();
        if (turn.upTo().isEmpty() && namesEveryTable(turn.cut())) {
            return new TableView.ByCut(least, TableCut.NONE, time);
        }
        time = time.onClockAheadBy(tables.aheadMillis());
        TableCut cut = TableCut.NONE;
        TableCut stamped = TableCut.NONE;
        for (TableCopy<?, ?> copy : tables.copies()) {
            TableCut most = copy.partOf(turn.upTo().orElse(turn.cut()))
                    .map(ends -> new TableCut(List.of(ends)))
                    .orElse(TableCut.NONE);
            if (turn.upTo().isEmpty() && !most.tables().isEmpty()) {
                cut = cut.orElse(most);
            } else if (!isBackfillOrPrompt(time, copy)) {
                TableCut guess = copy.cutAt(time.millis(), Optional.of(tables.of(copy)));
                stamped = stamped.orElse(guess);
                cut = cut.orElse(guess.earlierOf(most));
            } else if (time.kind() == LookupTime.Kind.PROMPT) {
                cut = cut.orElse(most);
            }
        }
        return new TableView.ByCut(cut.laterOf(least).onlyTablesOf(cut), stamped, time);
    }

    private boolean namesEveryTable(TableCut cut) {
        for (TableCopy<?, ?> copy : tables.copies()) {
            if (copy.partOf(cut).isEmpty()) {
                return false;
            }
        }
        return true;
    }
}
