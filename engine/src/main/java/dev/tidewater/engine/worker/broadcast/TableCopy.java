package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.UnknownSchemaException;
import dev.tidewater.engine.port.AllOf;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.problem.InputProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.TableCut;
import dev.tidewater.engine.time.JobClock;
import dev.tidewater.engine.time.SourceTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one broadcast table from its start, and follows it. If the topic is no longer what it has read, or it may have missed a
 * tombstone, it begins a new {@link Load}.
 */
final class TableCopy<K, V> {
    static final long MAX_BYTES = 32 << 20;

    /** For the rows, with the tombstones and the older rows that may yet decide what a key's row is. */
    static final long MAX_HELD_BYTES = 2 * MAX_BYTES;

    private static final String TOO_LARGE =
            "its rows take over " + (MAX_BYTES >> 20) + " MiB; delete some, or read it with table(...) and join";

    private static final String READING_AGAIN =
            "it is being read again from its start, for the rows of a backlog's time. That needs no operator";

    private static final long BRIEF_TRANSACTION_NANOS = Duration.ofSeconds(10).toNanos();
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);

    /** Each attempt reads the whole topic, on every worker. */
    private static final Duration RELOAD_PAUSE = Duration.ofSeconds(5);

    private final BroadcastTable<K, V> table;
    private final boolean isShownToDryCalls;
    private final Ports ports;
    private final JobClock clock;
    private final Runnable wake;
    private final Backoff describing;
    private final Refill refill = new Refill();
    private final RevivedRows revived = new RevivedRows();
    private final List<BroadcastPast.Table> unchecked = new ArrayList<>();
    private final ClockError ahead = new ClockError();
    private final LeastDelay delay = new LeastDelay();
    private @Nullable Load load;

    /** Why the last load was given up, until a later one has come to its end. */
    private Optional<String> objection = Optional.empty();

    private long wantedNanos;

    /** The latest time that a range has asked it to cover in vain. */
    private long neededNanos = Long.MIN_VALUE;

    private long lastChangeNanos;

    /** Whether a range waits for its readers to reach a cut. */
    private boolean isAwaited;

    /** Whether lookups wait for an operator to send records, and when that last ended. */
    private boolean awaitsMending;

    private long mendedMillis = Long.MIN_VALUE;

    TableCopy(BroadcastTable<K, V> table, boolean isShownToDryCalls, Ports ports, JobClock clock, Runnable wake) {
        this.isShownToDryCalls = isShownToDryCalls;
        this.clock = clock;
        this.table = table;
        this.ports = ports;
        this.wake = wake;
        this.describing = new Backoff(ports.loop());
    }

    void start() {
        wantedNanos = ports.loop().nanos();
        lastChangeNanos = wantedNanos;
        describing.<Log.TopicInfo>persist(then -> ports.log().describeTopic(table.topic(), then), topic -> {
            RowIndex<K, V> index = new RowIndex<>(topic.partitions(), MAX_HELD_BYTES);
            new Load(topic, new TableHistory<>(index), new long[topic.partitions()]).start();
        });
    }

    /** Whether it has every change that was acknowledged before a time. If not, it finds that out. */
    boolean covers(long nanos) {
        if (load != null && load.confirmedNanos >= nanos) {
            return true;
        }
        neededNanos = Math.max(neededNanos, nanos);
        confirmUpTo(nanos);
        return false;
    }

    private void confirmUpTo(long nanos) {
        wantedNanos = Math.max(wantedNanos, nanos);
        if (load != null) {
            load.confirmIfWanted();
        }
    }

    /**
     * Whether it has every change of a cut that was known by a time. A cut that it cannot reach, as of another topic or beyond a tail that
     * Kafka has lost, ends where the table is confirmed to end.
     */
    boolean covers(TableCut cut, long knownNanos) {
        boolean isCovered = hasReached(cut) || covers(knownNanos);
        isAwaited |= !isCovered;
        return isCovered;
    }

    /** When it read the last change of a cut, if there has been none since. */
    OptionalLong lastChangeNanosIn(TableCut cut) {
        return hasReached(cut) && !hasChangedSince(cut) ? OptionalLong.of(lastChangeNanos) : OptionalLong.empty();
    }

    String topic() {
        return table.topic();
    }

    /** What a cut says of the topic that it shows. */
    Optional<TableCut.Table> partOf(TableCut cut) {
        return cut.find(table.topic(), shown().topic.id());
    }

    /** False if the cut says nothing of it. */
    boolean hasChangedSince(TableCut cut) {
        Optional<TableCut.Table> ends = partOf(cut);
        return ends.isPresent() && shown().history.hasChangedSince(ends.get());
    }

    TableCut latestCut() {
        return cutOf(shown().history.ends());
    }

    /** See {@link TableHistory#endsAt}. */
    TableCut cutAt(long millis, Optional<BroadcastPast.Table> recorded) {
        return cutOf(shown().history.endsAt(millis, recorded));
    }

    /** Every change of a cut had been made by this time. */
    long latestChangeMillisIn(TableCut cut) {
        Optional<TableCut.Table> ends = isShown() ? partOf(cut) : Optional.empty();
        return ends.isPresent() ? shown().history.latestMillisBefore(ends.get()) : latestChangeMillis();
    }

    private TableCut cutOf(List<Long> ends) {
        return new TableCut(
                List.of(new TableCut.Table(table.topic(), shown().topic.id(), ends)));
    }

    private boolean hasReached(TableCut cut) {
        Optional<TableCut.Table> ends = isShown() ? partOf(cut) : Optional.empty();
        if (ends.isEmpty()) {
            return false;
        }
        List<TableReader<K, V>> readers = shown().readers;
        for (int i = 0; i < ends.get().ends().size(); i++) {
            if (ends.get().endOf(i) > (i < readers.size() ? readers.get(i).offset() : 0)) {
                return false;
            }
        }
        return true;
    }

    /** Whether it has come to a confirmed end since a time, however long ago that end was asked for. */
    boolean hasCaughtUpSince(long nanos) {
        return load != null && load.caughtUpNanos >= nanos;
    }

    /** Only a call that was parked across the end of a load can find none that is whole. */
    DecodedRows<K, V> rows(Consumer<RuntimeException> onRefusal) {
        if (!isShown()) {
            RuntimeException refusal =
                    new IllegalStateException("the broadcast table " + table.topic() + " is being read again");
            onRefusal.accept(refusal);
            throw refusal;
        }
        return shown().decoded;
    }

    boolean isShown() {
        return load != null && load.confirmedNanos != Long.MIN_VALUE;
    }

    /** Whether it is likely to be shown soon. */
    boolean isLoading() {
        return !isShown() && obstacle().isEmpty();
    }

    /** Whether time alone will bring it to the end of its topic. */
    boolean isReadingItsHistory() {
        return isLoading() && (load == null || load.openTransaction().isEmpty());
    }

    boolean hasTopicOf(BroadcastPast.Table recorded) {
        return recorded.topic().equals(table.topic());
    }

    /** Whether it shows the very topic that a range has recorded. */
    boolean continues(BroadcastPast.Table recorded) {
        return recorded.topicId().equals(shown().topic.id());
    }

    long mendedMillis() {
        return mendedMillis;
    }

    /** Tells it what a range that begins has recorded. It checks its rows against that at the next confirmed end. */
    void recall(BroadcastPast.Table recorded) {
        recallAhead(recorded.aheadMillis());
        if (!unchecked.contains(recorded)) {
            unchecked.add(recorded);
        }
        confirmUpTo(ports.loop().nanos());
    }

    void recallAhead(long aheadMillis) {
        ahead.recall(aheadMillis, clock.nowMillis());
    }

    boolean hasChecked(BroadcastPast.Table recorded) {
        return !unchecked.contains(recorded);
    }

    BroadcastPast.Table recordAt(long millis, boolean isPresent) {
        return shown().history
                .recordAt(table.topic(), shown().topic.id(), millis, isPresent)
                .aheadBy(ahead.millis());
    }

    BroadcastPast.Table advance(BroadcastPast.Table recorded, long millis, boolean keepsLastEnd) {
        return shown().history.advance(recorded, millis, keepsLastEnd).aheadBy(ahead.millis());
    }

    long latestChangeMillis() {
        return isShown() ? shown().history.latestMillis() : clock.nowMillis();
    }

    long aheadMillis() {
        return ahead.millis();
    }

    /** The most by which the timestamps of any of some tables run ahead. */
    static long aheadMillisOf(List<TableCopy<?, ?>> copies) {
        long most = 0;
        for (TableCopy<?, ?> copy : copies) {
            most = Math.max(most, copy.aheadMillis());
        }
        return most;
    }

    OptionalLong leastDelayMillis() {
        return delay.millis();
    }

    private Load shown() {
        return Objects.requireNonNull(load);
    }

    Stream<Problem> problems() {
        Optional<Load> current = Optional.ofNullable(load);
        Optional<Problem> wait =
                obstacle().or(() -> current.flatMap(Load::delay).map(this::waitFor));
        return Stream.concat(wait.stream(), current.flatMap(Load::lingeringRow).stream());
    }

    private Optional<Problem> obstacle() {
        Optional<Load> current = Optional.ofNullable(load);
        return objection
                .or(describing::problem)
                .or(() -> current.flatMap(Load::failure))
                .map(this::waitFor)
                .or(() -> current.flatMap(Load::pendingSchema));
    }

    private Problem waitFor(String why) {
        return InputProblem.BROADCAST_UNAVAILABLE.of(
                table.topic(), "stages that read the broadcast table " + table.topic() + " wait: " + why);
    }

    /** One pass over the topic. The last goes on to follow it. Answers that come after it has been given up are ignored. */
    private final class Load implements TableReader.Owner<K, V> {
        private final Log.TopicInfo topic;
        private final List<TableReader<K, V>> readers;
        private final TableHistory<K, V> history;
        private final RowIndex<K, V> index;

        /** How far earlier passes have come in each partition. */
        private final long[] passedOffsets;

        private final DroppedVersions<K, V> dropped;
        private final DecodedRows<K, V> decoded;

        /** Whether its index has been shown, and has missed no record since. */
        private boolean isFollowing;

        private final Backoff confirming = new Backoff(ports.loop());
        private long confirmedNanos = Long.MIN_VALUE;
        private long caughtUpNanos = Long.MIN_VALUE;
        private boolean isConfirming;

        /** The answer to the last question, until the readers have come that far. */
        private List<Log.Extent> ends = List.of();

        private long askedNanos;
        private long askedMillis;
        private long confirmedMillis;

        Load(Log.TopicInfo topic, TableHistory<K, V> history, long[] passedOffsets) {
            this.topic = topic;
            this.history = history;
            this.index = history.index();
            this.passedOffsets = passedOffsets;
            this.readers = readersFor(this);
            this.dropped = new DroppedVersions<>(this, this::readersFor, revived, ports.loop(), wake);
            this.decoded = new DecodedRows<>(table, history, () -> dropped);
            history.growTo(topic.partitions());
        }

        private List<TableReader<K, V>> readersFor(TableReader.Owner<K, V> owner) {
            return IntStream.range(0, topic.partitions())
                    .mapToObj(i -> new TableReader<>(table, new Partition(table.topic(), i, topic.id()), ports, owner))
                    .toList();
        }

        void start() {
            load = this;
            revived.onLoad(topic.id());
            readers.forEach(TableReader::read);
            confirmIfWanted();
            checkLater();
        }

        @Override
        public boolean isCurrent() {
            return equals(load);
        }

        @Override
        public Optional<UnknownSchemaException> pendingSchemaOf(Row<K, V> row) {
            // A real call can wait for a value's schema. A dry call must give its verdict at once.
            return row.unknownKeySchema()
                    .or(() -> isShownToDryCalls ? row.unknownValueSchema() : Optional.empty())
                    .filter(UnknownSchemaException::isPending);
        }

        Optional<String> failure() {
            return confirming
                    .problem()
                    .or(() -> readers.stream()
                            .flatMap(reader -> reader.failure().stream())
                            .findFirst());
        }

        /** Why lookups wait although nothing has failed. */
        Optional<String> delay() {
            return openTransaction()
                    .filter(_ -> neededNanos > confirmedNanos)
                    .or(() -> Optional.of(READING_AGAIN).filter(_ -> dropped.keepsRangesWaiting()));
        }

        Optional<String> openTransaction() {
            return IntStream.range(0, ends.size())
                    .filter(_ -> ports.loop().nanos() - askedNanos >= BRIEF_TRANSACTION_NANOS)
                    .filter(i -> readers.get(i).isHeldBack()
                            && readers.get(i).offset() < ends.get(i).end())
                    .mapToObj(i -> "a producer has a transaction open in its partition %d, at offset %d;"
                                    .formatted(i, readers.get(i).offset())
                            + " kafka-transactions.sh finds one that hangs")
                    .findFirst();
        }

        Optional<Problem> pendingSchema() {
            return readers.stream()
                    .flatMap(reader -> reader.pendingSchema().stream())
                    .findFirst();
        }

        Optional<Problem> lingeringRow() {
            String text = "%s was deleted under other bytes or in another partition, so Kafka will keep it for"
                    + " longer than that tombstone. Send a tombstone to %s. Keys with such rows: %d";
            return index.lingering()
                    .rows()
                    .findFirst()
                    .filter(_ -> confirmedNanos != Long.MIN_VALUE)
                    .map(row -> InputProblem.BROADCAST_ROW_LINGERS.of(
                            table.topic(),
                            text.formatted(row, row.address(), index.lingering().count())));
        }

        void confirmIfWanted() {
            if (!isConfirming && confirmedNanos < wantedNanos) {
                isConfirming = true;
                confirm();
            }
        }

        @Override
        public void onRow(Row<K, V> row) {
            boolean isRepeat = row.offset < passedOffsets[row.partition];
            lastChangeNanos = ports.loop().nanos();
            Row<K, V> change = revived.include(row) ? row.lostTombstone() : row;
            if (isRepeat) {
                history.addAgain(change);
            } else {
                history.add(change, clock.highestMillis());
                if (isFollowing && LookupTime.isBrief(confirmedMillis, clock.highestMillis())) {
                    noteStamp(row.timestampMillis);
                }
            }
            apply(row, isRepeat);
            if (revived.include(row) && isCurrent()) {
                apply(row.lostTombstone(), isRepeat);
            }
        }

        /** What it measures is compared with the delays of events, which leave out this machine's lead. But that lead alone proves no error. */
        private void noteStamp(long stampMillis) {
            long readMillis = clock.highestMillis() - clock.toleratedLeadMillis();
            boolean isAhead = SourceTime.isEarly(clock.highestMillis(), stampMillis);
            ahead.observe(isAhead ? stampMillis - readMillis : 0, stampMillis - confirmedMillis, clock.nowMillis());
            delay.observe(stampMillis, readMillis);
        }

        private void apply(Row<K, V> row, boolean isRepeat) {
            switch (index.apply(row, isRepeat)) {
                case TAKEN -> {}
                case NEEDS_RELOAD -> reload();
                case TOO_LARGE -> awaitMending(TOO_LARGE);
            }
        }

        @Override
        public void onGap(int partition, long untilOffset) {
            history.onGap(partition, untilOffset);
        }

        @Override
        public void onRead() {
            if (index.rowBytes() > MAX_BYTES) {
                // Only an end shows whether the table is too large, or only was so once.
                wantedNanos = ports.loop().nanos();
                confirmIfWanted();
            }
            endConfirmationIfReached();
            if (isAwaited) {
                isAwaited = false;
                wake.run();
            }
        }

        @Override
        public void reload() {
            end();
            TableCopy.this.start();
        }

        @Override
        public void giveUp(String why) {
            end();
            objection = Optional.of(why);
            ports.loop().schedule(RELOAD_PAUSE, TableCopy.this::start);
        }

        private void end() {
            if (isShown() && unchecked.isEmpty()) {
                // The next load may find fewer tombstones.
                unchecked.add(recordAt(confirmedMillis, true));
            }
            load = null;
        }

        private void awaitMending(String why) {
            awaitsMending = true;
            giveUp(why);
        }

        private void confirm() {
            askedMillis = clock.lowestMillis();
            long nowNanos = ports.loop().nanos();
            AllOf<Log.Extent> all = new AllOf<>(readers.size(), result -> {
                if (isCurrent()) {
                    onEnds(result, nowNanos);
                }
            });
            for (int i = 0; i < readers.size(); i++) {
                ports.log().extent(readers.get(i).partition(), all.part(i));
            }
        }

        private void onEnds(Result<List<Log.Extent>> result, long whenAskedNanos) {
            switch (result) {
                case Result.Failed<List<Log.Extent>> failed -> confirming.retry(failed.detail(), this::confirm);
                case Result.Ok<List<Log.Extent>>(List<Log.Extent> found)
                when found.stream().anyMatch(extent -> extent.start() > 0) -> giveUp(TableReader.LOST_ITS_START);
                case Result.Ok<List<Log.Extent>>(List<Log.Extent> found) -> {
                    confirming.succeeded();
                    ends = found;
                    askedNanos = whenAskedNanos;
                    endConfirmationIfReached();
                }
            }
        }

        private void endConfirmationIfReached() {
            if (ends.isEmpty()
                    || IntStream.range(0, ends.size())
                            .anyMatch(i -> readers.get(i).offset() < ends.get(i).end())) {
                return;
            }
            long[] offsets = readers.stream().mapToLong(TableReader::offset).toArray();
            if (index.rowBytes() > MAX_BYTES) {
                awaitMending(TOO_LARGE);
            } else if (!index.endPass()) {
                history.onAnotherPass();
                new Load(topic, history, offsets).start();
            } else if (revived.findIn(index, unchecked)) {
                reload();
            } else {
                revived.objectionTo(index, unchecked, readers.stream().anyMatch(TableReader::hasMetGaps))
                        .or(() -> refill.objectionTo(
                                topic.id(),
                                unchecked,
                                index.rowCount(),
                                history.endsWithTombstone(),
                                history.idleTombstones()))
                        .or(this::strandedRow)
                        .ifPresentOrElse(this::awaitMending, () -> publish(offsets));
            }
        }

        /** A load that follows the topic misses no later tombstone, so only its first end is checked. */
        private Optional<String> strandedRow() {
            return !isFollowing
                    ? new StrandedRows<>(
                                    index, readers.size(), i -> readers.get(i).hasMetGaps())
                            .objection()
                    : Optional.empty();
        }

        private void publish(long[] offsets) {
            history.onConfirmed(offsets, askedMillis);
            confirmedMillis = askedMillis;
            mendedMillis = awaitsMending ? clock.nowMillis() : mendedMillis;
            awaitsMending = index.obstacle().isPresent();
            unchecked.clear();
            isFollowing = true;
            ends = List.of();
            confirmedNanos = askedNanos;
            caughtUpNanos = ports.loop().nanos();
            isConfirming = false;
            objection = Optional.empty();
            wake.run();
            confirmIfWanted();
        }

        /** It keeps the index, which knows of deletions that Kafka may have forgotten. */
        private void followInto(Log.TopicInfo grown) {
            long[] offsets = Arrays.copyOf(passedOffsets, grown.partitions());
            for (int i = 0; i < readers.size(); i++) {
                offsets[i] = Math.max(offsets[i], readers.get(i).offset());
            }
            index.onGrowth();
            Load next = new Load(grown, history, offsets);
            next.isFollowing = true;
            next.start();
        }

        private void checkLater() {
            ports.loop().schedule(CHECK_INTERVAL, () -> ports.log().describeTopic(table.topic(), this::check));
        }

        private void check(Result<Log.TopicInfo> result) {
            if (!isCurrent()) {
                return;
            }
            Log.TopicInfo now = result instanceof Result.Ok<Log.TopicInfo>(Log.TopicInfo found) ? found : topic;
            boolean hasGrown = now.partitions() > topic.partitions();
            if (hasGrown && isFollowing && now.id().equals(topic.id())) {
                followInto(now);
            } else if (hasGrown || index.isOutdatedByItsCodec()) {
                reload();
            } else {
                // That bounds the time of a change whose timestamp is wrong.
                confirmUpTo(ports.loop().nanos());
                checkLater();
            }
        }
    }
}
