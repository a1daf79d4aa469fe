package dev.tidewater.verify.sim.ports;

import static dev.tidewater.verify.sim.ports.StoredBatch.firstEndingAfter;

import dev.tidewater.engine.port.LateCopy;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.ProducerTrace;
import dev.tidewater.engine.port.Receipt;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.verify.sim.world.Situation;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Weather.Mishap;
import dev.tidewater.verify.sim.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A Kafka partition as its leader holds it: replicated batches, then a tail that a new leader may lack. What it knows of
 * producers is in {@link ProducerStates}, and what compaction has taken in its {@link Cleaner}.
 */
public final class SimPartition {
    static final long NO_PRODUCER = -1;

    /** Kafka's day. */
    public static final long PRODUCER_EXPIRY_MILLIS = 45_000;

    /** As a job's topics are created. */
    public static final int DEFAULT_MAX_MESSAGE_BYTES = Topics.MAX_JOB_BATCH_BYTES;

    private static final long MAX_STAMP_LEAD_MILLIS = 3_600_000;
    private static final long READ_WAIT_NANOS = 300 * Timeline.MILLIS;

    /** Hears of each record once, when it can no longer be lost. */
    public interface Observer {
        void onReplicated(Partition partition, long offset, Entry entry);
    }

    /** Also learns who wrote a record. That cannot be looked up by the partition's name, which a new topic may have by then. */
    public interface WriterObserver {
        void onReplicated(Partition partition, long offset, Entry entry, long producerId);
    }

    private record Waiter(long until, Runnable action, Consumer<Result<Long>> then) {}

    private final World world;
    private final Partition name;
    private final WriterObserver observer;
    private final HiddenRecords hidden = new HiddenRecords();
    private final List<StoredBatch> batches = new ArrayList<>();
    private final ProducerStates producers;
    private final Cleaner cleaner;

    /** For each earlier leader epoch, where the first later one begins in this log. */
    private final List<Long> epochEnds = new ArrayList<>();

    /** The lowest sequence that this leader refuses, for each producer that it has fenced. */
    private final Map<Long, Integer> fences = new HashMap<>();

    private long firstLostOffset = Long.MAX_VALUE;
    private int lastUncleanEpoch = -1;
    private int replica;
    private long slowTierEnd;

    private OptionalLong ownClockLagMillis = OptionalLong.empty();
    private List<Waiter> writers = new ArrayList<>();
    private List<Runnable> readers = new ArrayList<>();
    private int replicatedBatches;
    private long start;
    private long firstYoung;
    private boolean stalled;
    private long firstSeenWaitingNanos = Long.MAX_VALUE;
    private boolean requiresKeys;
    private long mostStampAgeMillis = Long.MAX_VALUE;
    private boolean frozen;
    private @Nullable SimPartition successor;

    SimPartition(World world, Partition name, WriterObserver observer) {
        this.world = world;
        this.name = name;
        this.observer = observer;
        this.producers = new ProducerStates(world.coverage(), batches, this::nowMillis);
        this.cleaner = new Cleaner(producers, hidden);
    }

    /** As with {@code LogAppendTime}: it ignores senders' stamps, and uses a clock that is behind the other brokers'. */
    public void stampByOwnClock(long lagMillis) {
        ownClockLagMillis = OptionalLong.of(lagMillis);
    }

    /** As with {@code message.timestamp.before.max.ms}. */
    void refuseStampsOlderThan(long millis) {
        mostStampAgeMillis = millis;
    }

    long mostStampAgeMillis() {
        return mostStampAgeMillis;
    }

    /** As a compacted topic does. */
    public void requireKeys() {
        requiresKeys = true;
    }

    HiddenRecords hidden() {
        return hidden;
    }

    public Log.Extent extent() {
        return new Log.Extent(start, endOf(replicatedBatches));
    }

    int leaderEpoch() {
        return epochEnds.size();
    }

    Position end(TopicId topicId) {
        return new Position(topicId, extent().end(), leaderEpoch());
    }

    /** As {@code OffsetsForLeaderEpoch} answers. */
    private long endOfEpoch(int epoch) {
        if (epoch > leaderEpoch()) {
            return -1;
        }
        return epoch == leaderEpoch() ? writtenEnd() : Math.max(start, epochEnds.get(epoch));
    }

    private int epochAt(long offset) {
        int epoch = leaderEpoch();
        while (epoch > 0 && epochEnds.get(epoch - 1) > offset) {
            epoch--;
        }
        return epoch;
    }

    private long endOf(int count) {
        return count == 0 ? 0 : batches.get(count - 1).end();
    }

    /** Adds what another producer has had acknowledged, and then a gap. Returns the first offset. */
    public long produce(List<Entry> entries, long millis, int gap) {
        return produceAs(NO_PRODUCER, entries, millis, gap);
    }

    /** The same from a producer that may have an id. */
    public long produceAs(long producerId, List<Entry> entries, long millis, int gap) {
        long base = endOf(batches.size());
        batches.add(new StoredBatch(base, base + entries.size() + gap, millis, producerId, 0, entries));
        replicate(batches.size());
        return base;
    }

    /** Takes a record from a sender that has no producer id and waits for no answer. */
    public void writeStray(Entry entry) {
        write(NO_PRODUCER, 0, List.of(entry), world.timeline().wallMillis(), _ -> {});
    }

    /** The same from a sender that has a producer id of its own. */
    public void writeIdempotently(long producerId, Entry entry) {
        write(producerId, 0, List.of(entry), world.timeline().wallMillis(), _ -> {});
    }

    void write(long producerId, int firstSequence, List<Entry> entries, long millis, Consumer<Result<Long>> then) {
        if (successor != null) {
            successor.write(producerId, firstSequence, entries, millis, then);
            return;
        }
        long stamp = ownClockLagMillis.isPresent() ? nowMillis() : millis;
        if (stamp > nowMillis() + MAX_STAMP_LEAD_MILLIS) {
            then.accept(Result.failed(Result.Fault.STAMP_REFUSED, name + " takes no record from so far in the future"));
            return;
        }
        if (nowMillis() - stamp > mostStampAgeMillis) {
            then.accept(Result.failed(Result.Fault.STAMP_REFUSED, name + " takes no record from so long ago"));
            return;
        }
        if (requiresKeys && entries.stream().anyMatch(entry -> entry.key() == null)) {
            then.accept(Result.failed(
                    Result.Fault.BATCH_REFUSED, name + " is compacted, and takes no record without a key"));
            return;
        }
        List<StoredBatch> known = producerId == NO_PRODUCER ? List.of() : producers.batchesOf(producerId);
        for (StoredBatch batch : known) {
            if (batch.firstSequence() == firstSequence && batch.entries().size() == entries.size()) {
                world.coverage().reached(Situation.DUPLICATE_BATCH_IGNORED);
                acknowledge(batch, then);
                return;
            }
        }
        if (fences.containsKey(producerId) && firstSequence >= fences.get(producerId)) {
            then.accept(Result.failed(Result.Fault.OUT_OF_SEQUENCE, name + " has fenced producer " + producerId));
            return;
        }
        if (!known.isEmpty() && firstSequence != ((known.getFirst().lastSequence() + 1) & Integer.MAX_VALUE)) {
            world.coverage().reached(Situation.BATCH_OUT_OF_SEQUENCE);
            then.accept(Result.failed(Result.Fault.OUT_OF_SEQUENCE, name + " does not expect " + firstSequence));
            return;
        }
        long base = endOf(batches.size());
        StoredBatch batch = new StoredBatch(base, base + entries.size(), stamp, producerId, firstSequence, entries);
        if (known.isEmpty() && producers.hasEverForgotten(producerId)) {
            world.coverage().reached(Situation.UNKNOWN_PRODUCER_BEGAN_MIDWAY);
        }
        if (batch.lastSequence() < firstSequence) {
            world.coverage().reached(Situation.SEQUENCE_WRAPPED);
        }
        batches.add(batch);
        acknowledge(batch, then);
        replicateSoon();
    }

    void fence(long producerId, int firstRefused) {
        fences.merge(producerId, firstRefused, Math::min);
    }

    long nowMillis() {
        return world.timeline().wallMillis() - ownClockLagMillis.orElse(0);
    }

    private void acknowledge(StoredBatch batch, Consumer<Result<Long>> then) {
        Runnable answer = () -> then.accept(Result.ok(batch.base()));
        if (batch.end() <= endOf(replicatedBatches)) {
            answer.run();
        } else {
            writers.add(new Waiter(batch.end(), answer, then));
        }
    }

    private void replicateSoon() {
        int count = batches.size();
        int leader = leaderEpoch();
        boolean slow = world.weather().strikes(Mishap.REPLICATION_SLOW);
        long lagNanos = world.weather().slowness().followerLagNanos();
        world.timeline().after(lagNanos + (slow ? world.longDelayNanos() / 2 : 3 * world.hopNanos()), () -> {
            if (leader == leaderEpoch() && !stalled) {
                replicate(count);
            }
        });
    }

    private void replicate(int count) {
        // An observer may have changed the leader, and so cut the tail.
        while (replicatedBatches < Math.min(count, batches.size())) {
            StoredBatch batch = batches.get(replicatedBatches++);
            for (int i = 0; i < batch.entries().size(); i++) {
                observer.onReplicated(name, batch.base() + i, batch.entries().get(i), batch.producerId());
            }
        }
        List<Waiter> waiting = writers;
        writers = new ArrayList<>();
        for (Waiter writer : waiting) {
            if (writer.until <= endOf(replicatedBatches)) {
                writer.action.run();
            } else {
                writers.add(writer);
            }
        }
        List<Runnable> woken = readers;
        readers = new ArrayList<>();
        woken.forEach(Runnable::run);
    }

    /** Replication stops, because the leader or a follower that is still counted as in sync has. */
    void stall() {
        stalled = true;
    }

    boolean keepsWritersWaiting() {
        return stalled && replicatedBatches < batches.size();
    }

    /** Counts from when it was first asked, as a client's measure does. */
    long writersWaitMillis() {
        if (!keepsWritersWaiting()) {
            return 0;
        }
        long nowNanos = world.timeline().now();
        firstSeenWaitingNanos = Math.min(firstSeenWaitingNanos, nowNanos);
        return TimeUnit.NANOSECONDS.toMillis(nowNanos - firstSeenWaitingNanos);
    }

    void resume() {
        firstSeenWaitingNanos = Long.MAX_VALUE;
        stalled = false;
        replicateSoon();
    }

    /**
     * What a leader that is deposed now, and does not hear of it, goes on serving.
     *
     * @param misleadsWriters if not, what is written to the copy goes to this partition
     */
    SimPartition frozenCopy(boolean misleadsWriters) {
        SimPartition copy = new SimPartition(world, name, (_, _, _, _) -> {});
        copy.batches.addAll(batches);
        producers.copyTo(copy.producers);
        copy.epochEnds.addAll(epochEnds);
        cleaner.copyTo(copy.cleaner);
        hidden.copyTo(copy.hidden);
        copy.ownClockLagMillis = ownClockLagMillis;
        copy.replicatedBatches = replicatedBatches;
        copy.start = start;
        copy.replica = replica;
        copy.stalled = true;
        copy.frozen = true;
        copy.successor = misleadsWriters ? null : this;
        return copy;
    }

    boolean isFrozen() {
        return frozen;
    }

    /** A follower takes over with whatever part of the tail it had. Writers that were waiting hear nothing. */
    void changeLeader() {
        int kept = world.dice().between(replicatedBatches, batches.size());
        if (kept < batches.size()) {
            world.coverage().reached(Situation.UNREPLICATED_TAIL_LOST);
            batches.subList(kept, batches.size()).clear();
        }
        epochEnds.replaceAll(end -> Math.min(end, writtenEnd()));
        epochEnds.add(writtenEnd());
        writers.clear();
        fences.clear();
        replicateSoon();
    }

    /** As a leader does that learns it is deposed. An election alone leaves them to time out, as when a leader's machine is gone. */
    public void failWaitingWriters() {
        List<Waiter> waiting = writers;
        writers = new ArrayList<>();
        waiting.forEach(
                writer -> writer.then.accept(Result.failed(Result.Fault.UNAVAILABLE, name + " has another leader")));
    }

    /** A replica that was out of sync takes over, without the last few replicated batches. Returns how many records they had. */
    public long electUncleanly(int lostBatches, BiConsumer<Partition, Entry> onLost) {
        long end = extent().end();
        int replicatedBefore = replicatedBatches;
        replicatedBatches = Math.max(
                replicatedBatches - lostBatches, Math.min(replicatedBatches, firstEndingAfter(batches, start) + 1));
        show(batches.subList(replicatedBatches, replicatedBefore), onLost);
        batches.subList(replicatedBatches, batches.size()).clear();
        cleaner.onCutBackTo(writtenEnd());
        producers.onCutBackTo(writtenEnd());
        changeLeader();
        lastUncleanEpoch = leaderEpoch();
        noteLoss(end);
        return end - extent().end();
    }

    /** All that it has taken, replicated or not. */
    public void showRecords(BiConsumer<Partition, Entry> viewer) {
        show(batches, viewer);
    }

    private void show(List<StoredBatch> some, BiConsumer<Partition, Entry> viewer) {
        some.forEach(batch -> batch.entries().forEach(entry -> viewer.accept(name, entry)));
    }

    public void compact() {
        cleaner.removeSome(batches.subList(0, replicatedBatches), world.dice());
    }

    public void compactByKey() {
        cleaner.removeByKey(batches.subList(0, replicatedBatches));
    }

    /** A replica takes over whose cleaner has done all that it could, and has removed the tombstones that are older than a time. */
    public void electCleanedReplica(long expiredBeforeMillis) {
        clean(expiredBeforeMillis);
        changeLeader();
    }

    /** The leader's own cleaner does the same. */
    public void clean(long expiredBeforeMillis) {
        compactByKey();
        for (StoredBatch batch : batches.subList(0, replicatedBatches)) {
            for (int i = 0; i < batch.entries().size(); i++) {
                if (batch.millis() < expiredBeforeMillis
                        && batch.entries().get(i).value() == null) {
                    hidden.compact(batch.base() + i);
                }
            }
        }
    }

    /** A replica takes over whose cleaner has yet to run. */
    public void electUncleanedReplica() {
        hidden.undoCompaction();
        cleaner.onCutBackTo(0);
        changeLeader();
    }

    /** As on a reassignment: the new leader knows only the producers whose batches it could still fetch. */
    public void rebuildFromRecords() {
        replica++;
        producers.rebuildFrom(endOf(firstEndingAfter(batches, start)));
        changeLeader();
    }

    /** It is reassigned away from its leader and back, so that broker forgets as much but keeps its connections. */
    public void leaveAndReturn() {
        changeLeader();
        producers.rebuildFrom(endOf(firstEndingAfter(batches, start)));
        changeLeader();
    }

    /** Counts the restarts and reassignments, after each of which no earlier connection leads to the partition. */
    int replica() {
        return replica;
    }

    /** Whether the broker that gave this end can be leading. It cannot lead with less than it had, unless it has restarted or followed. */
    boolean mayBeLedByLeaderOf(Position floor) {
        int epoch = floor.leaderEpoch();
        boolean hasUncleanlyFollowed = leaderEpoch() == lastUncleanEpoch && epoch == lastUncleanEpoch - 1;
        return epoch >= leaderEpoch() || (!hasUncleanlyFollowed && epochEnds.get(epoch) >= floor.offset());
    }

    /** For a test that raises the limit on old stamps, which a real topic keeps well below this. */
    public void setProducerExpiryMillis(long millis) {
        producers.setExpiryMillis(millis);
    }

    /** As a broker of Kafka 3.9 can after a crash. It knows only the producers whose batches it still has. */
    public void restartInTheSameEpoch() {
        replica++;
        fences.clear();
        producers.rebuildFrom(endOf(firstEndingAfter(batches, start)));
    }

    /** Whether it has known the producer all the time since it ended here. After a later cut, a lower offset can be a newer batch. */
    public boolean hasRememberedSince(long producerId, Position end) {
        long offset = Math.min(end.offset(), endOfEpoch(end.leaderEpoch()));
        return producers.batchesOf(producerId).stream().anyMatch(batch -> batch.end() <= offset);
    }

    /** With the unreplicated tail. */
    public long writtenEnd() {
        return endOf(batches.size());
    }

    /** As after an unclean election: it loses the batches that end after an offset, replicated though they were. */
    public void truncate(long offset) {
        fences.clear();
        long end = extent().end();
        batches.subList(firstEndingAfter(batches, offset), batches.size()).clear();
        replicatedBatches = Math.min(replicatedBatches, batches.size());
        epochEnds.replaceAll(epochEnd -> Math.min(epochEnd, writtenEnd()));
        noteLoss(end);
    }

    private void noteLoss(long formerEnd) {
        if (extent().end() < formerEnd) {
            firstLostOffset = Math.min(firstLostOffset, extent().end());
        }
    }

    /** Whether it has ever lost a replicated record that lay before this offset. */
    public boolean hasLostBefore(long offset) {
        return firstLostOffset < offset;
    }

    /** Has all that it now holds count as written long ago. */
    public void age() {
        firstYoung = extent().end();
    }

    long firstYoung() {
        return firstYoung;
    }

    public Result<Result.Done> trim(long offset) {
        if (offset > extent().end()) {
            return Result.failed(Result.Fault.REFUSED, name + " ends before " + offset);
        }
        start = Math.max(start, offset);
        return Result.ok(Result.Done.DONE);
    }

    private Records asServed(Records records) {
        return records.servedIn(leaderEpoch()).stampedByBroker(ownClockLagMillis.isPresent());
    }

    /** @param isLarge which records are given only by themselves, and only to a read that has room for the largest */
    void read(long offset, int namedEpoch, int maxBytes, Predicate<Entry> isLarge, Consumer<Result<Records>> then) {
        if (offset < hidden.stableEnd(extent().end()) || offset > endOf(batches.size())) {
            then.accept(fetch(offset, namedEpoch, maxBytes, isLarge).map(this::asServed));
            return;
        }
        Runnable answer = new Runnable() {
            @Override
            public void run() {
                then.accept(fetch(offset, namedEpoch, maxBytes, isLarge).map(SimPartition.this::asServed));
            }
        };
        readers.add(answer);
        world.timeline().after(READ_WAIT_NANOS, () -> {
            if (readers.remove(answer)) {
                answer.run();
            }
        });
    }

    private Result<Records> fetch(long offset, int namedEpoch, int maxBytes, Predicate<Entry> isLarge) {
        if (offset < start) {
            return Result.failed(Result.Fault.TRIMMED, name + " starts at " + start + ", after " + offset);
        }
        if (offset < slowTierEnd) {
            return slowTier();
        }
        if (namedEpoch > leaderEpoch()) {
            return Result.failed(Result.Fault.UNAVAILABLE, name + " has not heard of epoch " + namedEpoch);
        }
        if (namedEpoch != Records.NO_EPOCH && endOfEpoch(namedEpoch) < offset) {
            return Result.failed(Result.Fault.TRUNCATED, name + " was cut back to offset " + endOfEpoch(namedEpoch));
        }
        if (offset > endOf(batches.size())) {
            return Result.failed(Result.Fault.REFUSED, name + " ends before " + offset);
        }
        // A fetch may stop short of its limit, as at the end of a segment.
        int mostBatches = world.dice().chance(0.2) ? world.dice().between(1, 8) : Integer.MAX_VALUE;
        RecordColumns columns = new RecordColumns(isLarge);
        long next = offset;
        int epoch = epochAt(offset);
        for (int i = firstEndingAfter(batches, offset); i < replicatedBatches && mostBatches-- > 0; i++) {
            StoredBatch batch = batches.get(i);
            if (batch.base() >= hidden.stableEnd(Long.MAX_VALUE) || batch.base() >= endOfEpoch(epoch)) {
                break;
            }
            columns.senders.add(batch.base(), batch.producerId());
            for (long at = Math.max(offset, batch.base());
                    at < batch.base() + batch.entries().size();
                    at++) {
                if (!hidden.isRemoved(at)
                        && !columns.add(at, batch.millis(), batch.entries().get((int) (at - batch.base())), maxBytes)) {
                    return Result.ok(columns.finish(at, extent().end(), at > offset ? epoch : Records.NO_EPOCH));
                }
                if (hidden.isCompacted(at)) {
                    columns.flaws.add(Records.Flaw.Kind.REMOVED, at, at + 1);
                } else if (batch.producerId() == NO_PRODUCER && !hidden.isRemoved(at)) {
                    columns.flaws.add(Records.Flaw.Kind.NOT_PUBLISHED, at, at + 1);
                } else if (!hidden.isRemoved(at)) {
                    columns.flaws.addPublished(batch.producerId(), at, at + 1);
                }
            }
            next = batch.end();
        }
        return Result.ok(columns.finish(next, extent().end(), next > offset ? epoch : Records.NO_EPOCH));
    }

    /** Puts what it holds now into tiered storage that is too slow to read, or ends that. Later records can be read. */
    public void setTierSlow(boolean isSlow) {
        slowTierEnd = isSlow ? extent().end() : 0;
    }

    /** Kafka's own answer is an empty fetch, of which the adapter makes this. */
    private <T> Result<T> slowTier() {
        return Result.failed(Result.Fault.UNAVAILABLE, name + " gave nothing from tiered storage");
    }

    boolean awaitsReplicationFor(long producerId) {
        return producers.batchesOf(producerId).stream().anyMatch(batch -> batch.end() > endOf(replicatedBatches));
    }

    /** What it remembers may be unreplicated, so then the answer waits, and is lost with the tail. */
    void trace(long producerId, Position floor, TopicId topicId, Consumer<Result<ProducerTrace>> then) {
        Position end = end(topicId);
        List<StoredBatch> known = producers.batchesOf(producerId);
        if (!known.isEmpty()) {
            StoredBatch last = known.getFirst();
            if (last.end() <= start) {
                world.coverage().reached(Situation.DELETED_BATCH_REMEMBERED);
            }
            acknowledge(last, _ -> then.accept(Result.ok(ProducerTrace.remembered(end, last.lastSequence()))));
            return;
        }
        ProducerTrace.Scan scan = new ProducerTrace.Scan(floor, end, start, endOfEpoch(floor.leaderEpoch()));
        if (Math.max(start, scan.nextOffset()) < slowTierEnd) {
            then.accept(slowTier());
            return;
        }
        for (int i = firstEndingAfter(batches, Math.max(start, scan.nextOffset())); i < replicatedBatches; i++) {
            StoredBatch batch = batches.get(i);
            if (!cleaner.hasRemoved(batch)) {
                boolean own = batch.producerId() == producerId;
                scan.onBatch(
                        batch.base(), batch.end(), own ? OptionalInt.of(batch.lastSequence()) : OptionalInt.empty());
            }
        }
        ProducerTrace trace = scan.finish();
        if (trace.lastSequence().isPresent()) {
            world.coverage().reached(Situation.FORGOTTEN_BATCH_FOUND);
        }
        then.accept(Result.ok(trace));
    }

    List<LateCopy.Repeat> findRepeats(LateCopy copy, Position from, TopicId topicId) {
        long offset = Math.max(start, from.topicId().contradicts(topicId) ? 0 : from.offset());
        return batches.subList(0, replicatedBatches).stream()
                .filter(batch -> batch.end() > offset && batch.producerId() == copy.producerId())
                .filter(batch -> copy.isRepeatedBy(
                        new Position(topicId, batch.base(), epochAt(batch.base())), batch.firstSequence()))
                .map(batch -> new LateCopy.Repeat(
                        new Partition(name.topic(), name.index(), topicId), batch.base(), batch.end() - 1))
                .toList();
    }

    public long producerAt(long offset) {
        return batches.get(firstEndingAfter(batches, offset)).producerId();
    }

    /** Whether the batch at an offset begins with a sequence that its producer had used here before. */
    public boolean hasRepeatAt(long offset) {
        int index = firstEndingAfter(batches, offset);
        StoredBatch batch = batches.get(index);
        return batches.subList(0, index).stream()
                .anyMatch(earlier -> earlier.producerId() == batch.producerId()
                        && ((batch.firstSequence() - earlier.firstSequence()) & Integer.MAX_VALUE)
                                < earlier.entries().size());
    }

    boolean hasLost(Receipt receipt, TopicId topicId) {
        return receipt.isLost(end(topicId), start, endOfEpoch(receipt.end().leaderEpoch()))
                .orElseGet(() -> {
                    StoredBatch batch =
                            batches.get(firstEndingAfter(batches, receipt.end().offset() - 1));
                    return !cleaner.hasRemoved(batch)
                            && !new Receipt.Batch(batch.producerId(), batch.lastSequence())
                                    .equals(receipt.batch().orElseThrow());
                });
    }
}
