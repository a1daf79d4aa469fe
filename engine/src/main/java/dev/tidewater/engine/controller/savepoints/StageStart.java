package dev.tidewater.engine.controller.savepoints;

import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.storage.checkpoint.AddedSource;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.EndConfirmation;
import dev.tidewater.engine.storage.checkpoint.FutureRecord;
import dev.tidewater.engine.storage.checkpoint.LeaderEpochEnd;
import dev.tidewater.engine.storage.checkpoint.PackedLayers;
import dev.tidewater.engine.storage.checkpoint.PendingTombstones;
import dev.tidewater.engine.storage.checkpoint.SourcePosition;
import dev.tidewater.engine.storage.checkpoint.StateNote;
import dev.tidewater.engine.storage.savepoint.RewritePiece;
import dev.tidewater.engine.storage.savepoint.SavedPositions;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.storage.sst.SstViews;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Where one stage of a new job starts, given what a savepoint has of it and the topic that it is to read. */
final class StageStart {
    static final String IF_ONLY_SOME_ARE_FRESH = "Alone, --fresh-input reads every input that has no id from its start."
            + " If only some are other topics, give each of those a new name, and give both options";

    private static final int MAX_LOSSES_NAMED = 16;

    /** How the topic is read. */
    enum Mode {
        /** It is the saved topic, and each saved offset holds if the log still has it. */
        RESUME,
        /** It is a copy of the saved topic, in which each saved offset has a translation. */
        MIRROR,
        /** It is another topic, read from its start. */
        OTHER_TOPIC,
        /** The savepoint has no topic id to tell by, and the operator says that it is another topic of the same name. */
        SAID_TO_BE_OTHER,
        /** Nothing was in flight at the cut, and whatever this topic holds was written by another job. */
        INTERNAL;

        /** Whether the stage reads on from where the saved job had come. */
        boolean goesOn() {
            return this == RESUME || this == MIRROR;
        }
    }

    private final Savepoint savepoint;
    private final int number;
    private final Stage<?, ?> stage;
    private final JobTopology layout;
    private final Mode mode;
    private final List<Log.Extent> extents;
    private final SavedPositions saved;
    private final Optional<MirrorOffsets> mirror;

    /** By partition of another topic, and by the hash at which a watermark begins, the first record of those keys. */
    private final Map<Integer, Map<Integer, Long>> firstOffsets = new HashMap<>();

    private final Map<Integer, NavigableSet<Integer>> watermarkBounds = new HashMap<>();

    private Optional<Long> copiedSinceMillis = Optional.empty();

    /** @param extents of all the partitions of this stage's topic */
    StageStart(
            Savepoint savepoint,
            int number,
            Stage<?, ?> stage,
            JobTopology layout,
            Mode mode,
            List<Log.Extent> extents,
            Optional<MirrorOffsets> mirror) {
        this.mirror = mirror;
        this.savepoint = savepoint;
        this.number = number;
        this.stage = stage;
        this.layout = layout;
        this.mode = mode;
        this.extents = extents;
        this.saved = new SavedPositions(savepoint, number);
    }

    static boolean isOtherTopic(Savepoint.Input saved, JobTopology.Input now) {
        return !saved.isInternal()
                && (!saved.topic().equals(now.topic())
                        || saved.topicId()
                                .filter(now.state().topicId()::contradicts)
                                .isPresent());
    }

    /** If so, reading it from its start would count records twice. */
    static boolean isSurelySameTopic(Savepoint.Input saved, JobTopology.Input now) {
        return saved.topicId()
                .filter(id -> !id.equals(TopicId.UNKNOWN))
                .equals(Optional.of(now.state().topicId()));
    }

    Stage<?, ?> stage() {
        return stage;
    }

    Mode mode() {
        return mode;
    }

    /** Says that its topic has the savepoint's unread records, and was empty at a time. */
    void onCopiedSince(long millis) {
        copiedSinceMillis = Optional.of(millis);
    }

    boolean isCopy() {
        return copiedSinceMillis.isPresent();
    }

    SavedPositions saved() {
        return saved;
    }

    int partitions() {
        return layout.inputs().get(number).partitions();
    }

    Log.Extent extentOf(int partition) {
        return extents.get(partition);
    }

    Partition sourceOf(int partition) {
        return layout.source(layout.partitionOf(number, partition));
    }

    boolean isRepartitioned() {
        return partitions() != saved.partitions();
    }

    /** What can be told without reading any record. */
    Optional<String> obstacle(Origin origin) {
        boolean skipLostInput = origin.skipLostInput();
        if (mode == Mode.INTERNAL) {
            return harmToHeldRecords();
        }
        if (mode != Mode.RESUME) {
            return loss().filter(_ -> !skipLostInput)
                    .map(loss ->
                            "its new input has lost records from its beginning. To accept the following, give --skip-lost-input. "
                                    + loss);
        }
        Savepoint.Input was = savepoint.inputs().get(number);
        JobTopology.Input now = layout.inputs().get(number);
        if (isOtherTopic(was, now) || partitions() < saved.partitions()) {
            return Optional.of(
                    "its offsets are those of topic %s (id %s, %d partitions), but stage %s would read another: %s (id %s, %d partitions). If that has only records which the savepoint has not read, give --fresh-input to read it from its start. If it is a mirror, give --start offsets:FILE with what 'tidewater savepoint translate' has printed"
                            .formatted(
                                    was.topic(),
                                    was.topicId().map(TopicId::toString).orElse("unknown"),
                                    was.partitions(),
                                    now.stage(),
                                    now.topic(),
                                    now.state().topicId(),
                                    now.partitions()));
        }
        String ifOther = isSurelySameTopic(was, now)
                ? ""
                : ". The savepoint has no topic id, so check that this is its topic. Only if it is another, with none of the records that the savepoint has read, give --fresh-input instead";
        return loss().filter(_ -> !skipLostInput)
                .map(loss ->
                        "its input no longer has all the saved offsets. To keep those that it has, and accept the following, give --skip-lost-input. "
                                + loss + ifOther)
                .or(() -> doubtAbout(was, now).filter(_ -> !origin.sameInput()));
    }

    /**
     * A range that holds records for their turns keeps its watermark behind them. Keys that come together from several partitions can have
     * only one watermark, and a lower one would open the others' closed windows again.
     */
    private Optional<String> harmToHeldRecords() {
        for (int partition = 0; mixesPartitions() && partition < modulus(); partition++) {
            List<Checkpoint> holders = originsOf(partition)
                    .boxed()
                    .flatMap(origin -> savepoint.partsOf(number, origin).stream())
                    .filter(part -> part.broadcastPast()
                            .filter(BroadcastPast::mayHoldRecords)
                            .isPresent())
                    .toList();
            for (int until : boundsOf(partition)) {
                int hash = until - 1;
                long watermark = watermarkOf(partition, hash);
                if (holders.stream()
                        .anyMatch(part -> part.range().slice().contains(hash) && part.watermarkOf(hash) < watermark)) {
                    return Optional.of(
                            ("stage %s holds records that wait for a change of a broadcast table. With %d partitions they would be late, since they would meet"
                                            + " keys whose watermark was further on. Give topic %s a multiple of %d partitions, or take another savepoint while the table is quiet")
                                    .formatted(
                                            stage.name(),
                                            partitions(),
                                            layout.inputs().get(number).topic(),
                                            saved.partitions()));
                }
            }
        }
        return Optional.empty();
    }

    /** Offsets of 0 pass over nothing, whatever the topic. */
    private Optional<String> doubtAbout(Savepoint.Input was, JobTopology.Input now) {
        if (isSurelySameTopic(was, now)
                || IntStream.range(0, saved.partitions()).allMatch(partition -> saved.furthest(partition) == 0)) {
            return Optional.empty();
        }
        return Optional.of("it has no topic id, so nothing shows that its offsets are those of this topic "
                + now.topic()
                + ". If they are, give --same-input. If this is another topic of that name, with none of the records that the savepoint has read, give --fresh-input. "
                + IF_ONLY_SOME_ARE_FRESH);
    }

    TopicId topicId() {
        return layout.inputs().get(number).state().topicId();
    }

    /** What it gives up by going on in a log that lacks some saved offsets. */
    Optional<String> loss() {
        List<String> losses = losses();
        int unnamed = losses.size() - MAX_LOSSES_NAMED;
        return losses.stream()
                .limit(MAX_LOSSES_NAMED)
                .reduce((some, next) -> some + ". " + next)
                .map(named -> unnamed > 0 ? named + ". " + unnamed + " more partitions have lost records" : named);
    }

    /** One sentence for each partition that lacks a saved offset or, in another topic, its beginning. */
    List<String> losses() {
        return IntStream.range(
                        0,
                        mode == Mode.INTERNAL || mode == Mode.MIRROR
                                ? 0
                                : layout.inputs().get(number).topicPartitions())
                .mapToObj(this::lossIn)
                .flatMap(Optional::stream)
                .toList();
    }

    private Optional<String> lossIn(int partition) {
        Log.Extent extent = extentOf(partition);
        if (mode != Mode.RESUME) {
            return Optional.of("%s-%d: offsets 0 to %d were deleted unread, and are never processed"
                            .formatted(sourceOf(partition).topic(), partition, extent.start() - 1))
                    .filter(_ -> extent.start() > 0);
        }
        return saved.lossIn(layout.inputs().get(number).topic(), partition, extent.start(), extent.end());
    }

    /** All of the stage's saved runs. */
    List<SstView> savedLayers() {
        return savedParts().flatMap(part -> part.layers().stream()).toList();
    }

    List<RewritePiece.Layers> layersByPart() {
        return savedParts()
                .map(part -> new RewritePiece.Layers(savepoint.placeOf(part).partition(), part.layers()))
                .toList();
    }

    /** The stage's parts as they were saved, which is right only if it has as many partitions as it had. */
    List<Checkpoint> keptParts() {
        if (mode == Mode.OTHER_TOPIC) {
            return IntStream.range(0, partitions())
                    .boxed()
                    .flatMap(partition -> newParts(
                            partition,
                            savepoint.partsOf(number, partition).stream()
                                    .flatMap(part -> part.layers().stream())
                                    .toList())
                            .stream())
                    .toList();
        }
        return savedParts()
                .map(part -> {
                    int partition = savepoint.placeOf(part).partition();
                    Checkpoint placed = new Checkpoint(
                                    part.epoch(),
                                    rangeOf(partition, part.range().slice()),
                                    part.offset(),
                                    part.source().watermark(),
                                    part.source().leads(),
                                    part.layers(),
                                    List.of())
                            .noting(part.notes())
                            .afterSweeping(part.sweptDeletionMillis())
                            .withBroadcastPast(part.broadcastPast());
                    if (mode == Mode.MIRROR) {
                        // A mirror gets each record later than the original, so what was unread there is no older here.
                        return placed.withOffsets(offset -> mirror.orElseThrow().translate(partition, offset))
                                .withUnreadSince(part.source().allUnreadSinceMillis(), 0);
                    }
                    if (mode != Mode.RESUME) {
                        return placed.withOffsets(_ -> offsetOf(partition, 0));
                    }
                    Checkpoint resumed = lossIn(partition).isEmpty()
                            ? placed.withUnreadSince(
                                            part.source().unreadSinceMillis(),
                                            part.source().loadEnd())
                                    .withPendingTombstones(part.source().pendingTombstones())
                            : placed.withOffsets(offset -> nearestInLog(partition, offset));
                    return resumed.withReadEnds(readEndsOf(partition))
                            .confirmedAt(part.source().confirmation())
                            .stoppingBefore(futureRecordsOf(partition))
                            .withAdded(part.added().stream()
                                    .map(added -> withinLog(part, added))
                                    .toList());
                })
                .toList();
    }

    /** Treats a source that a growth has added as {@link #keptParts} does a home. */
    private AddedSource withinLog(Checkpoint part, AddedSource added) {
        int partition = added.source().partition();
        if (lossIn(partition).isEmpty()) {
            return added;
        }
        boolean hasItsTail = saved.offsetsOfAllSourcesIn(partition).getMax()
                <= extentOf(partition).end();
        Checkpoint moved = part.in(added.source())
                .withOffsets(offset -> nearestInLog(partition, offset))
                .withUnreadSince(0, 0)
                .withReadEnds(hasItsTail ? added.position().readEnds() : List.of());
        return new AddedSource(added.source(), moved.source());
    }

    /** A new partition's parts, over the runs that hold its keys. It is cut only where offsets or watermarks differ. */
    List<Checkpoint> newParts(int partition, List<SstView> layers) {
        Optional<EndConfirmation> confirmation =
                EndConfirmation.inherit(resumedPositionsIn(partition).toList());
        List<StateNote> notes =
                savedParts().flatMap(part -> part.notes().stream()).distinct().toList();
        long unreadSinceMillis = unreadSinceMillis(partition);
        long sweptDeletionMillis = Checkpoint.latestSweptDeletionOf(savedParts());
        Optional<BroadcastPast> past =
                BroadcastPast.inherit(Slice.ALL, savedParts().toList()).map(BroadcastPast::withoutLeads);
        List<Checkpoint> parts = new ArrayList<>();
        int from = 0;
        for (int until : boundsOf(partition)) {
            long offset = offsetOf(partition, from);
            long watermark = watermarkOf(partition, from);
            if (until == Keys.HASH_LIMIT
                    || offset != offsetOf(partition, until)
                    || watermark != watermarkOf(partition, until)) {
                Slice slice = new Slice(from, until);
                List<SstView> within = SstViews.within(slice, layers);
                parts.add(new Checkpoint(
                                new Epoch(0),
                                rangeOf(partition, slice),
                                offset,
                                watermark,
                                List.of(),
                                PackedLayers.of(within),
                                List.of())
                        .noting(notes)
                        .withBroadcastPast(past)
                        .afterSweeping(sweptDeletionMillis)
                        .withUnreadSince(unreadSinceMillis, 0)
                        .withPendingTombstones(pendingTombstonesOf(partition))
                        .confirmedAt(confirmation)
                        .withReadEnds(readEndsOf(partition))
                        .stoppingBefore(futureRecordsOf(partition)));
                from = until;
            }
        }
        return parts;
    }

    /** A table that has rows needs the age of what it has yet to read, wherever that now lies. It is 0 if that is not known. */
    private long unreadSinceMillis(int partition) {
        if (!stage.takesTombstones()) {
            return 0;
        }
        if (!mode.goesOn()) {
            return copiedSinceMillis.orElse(0L);
        }
        return originsOf(partition)
                .boxed()
                .flatMap(origin -> savepoint.partsOf(number, origin).stream())
                .mapToLong(part -> part.source().allUnreadSinceMillis())
                .min()
                .orElseThrow();
    }

    /**
     * The highest among the partitions that keys may come from, since a lower one would open some key's closed windows again.
     * A stage without keys has no windows, so it takes the lowest, which makes no event late.
     */
    private long watermarkOf(int partition, int hash) {
        LongStream watermarks =
                originsOf(partition).mapToLong(origin -> saved.at(origin, hash).watermark());
        return (stage.partitioner() == Partitioner.NONE ? watermarks.min() : watermarks.max()).orElseThrow();
    }

    long highestWatermarkOf(int partition) {
        return watermarkBoundsOf(partition).stream()
                .mapToLong(hash -> watermarkOf(partition, hash))
                .max()
                .orElseThrow();
    }

    /**
     * Whether it is still of use to be shown the records of a partition of another topic. Ranges that are joined at one offset
     * take the higher watermark, which would make the unread records of the one that was behind late. So keys with different
     * watermarks each start at their own first record, and a joined range takes up the higher one only there.
     */
    boolean seeksFirstRecords(int partition) {
        int watermarks = watermarkBoundsOf(partition).size();
        return mode == Mode.OTHER_TOPIC
                && watermarks > 1
                && firstOffsets.getOrDefault(partition, Map.of()).size() < watermarks;
    }

    /** Must be shown a partition's records in order, from its start, for as long as it {@link #seeksFirstRecords}. */
    void see(int partition, int hash, long offset) {
        firstOffsets
                .computeIfAbsent(partition, _ -> new HashMap<>())
                .putIfAbsent(watermarkBoundsOf(partition).floor(hash), offset);
    }

    /** The hashes at which its keys' watermark changes, and 0. */
    private NavigableSet<Integer> watermarkBoundsOf(int partition) {
        return watermarkBounds.computeIfAbsent(partition, _ -> {
            NavigableSet<Integer> changes = new TreeSet<>(List.of(0));
            for (int bound : boundsOf(partition).headSet(Keys.HASH_LIMIT)) {
                if (watermarkOf(partition, bound) != watermarkOf(partition, bound - 1)) {
                    changes.add(bound);
                }
            }
            return changes;
        });
    }

    /** Where the saved segments that its keys come from end. */
    private SortedSet<Integer> boundsOf(int partition) {
        SortedSet<Integer> bounds = new TreeSet<>();
        originsOf(partition)
                .forEach(origin -> saved.segmentsOf(origin)
                        .forEach(segment -> bounds.add(segment.slice().until())));
        return bounds;
    }

    /** Whether keys from several partitions, each with a watermark of its own, come together in one. */
    boolean mixesPartitions() {
        return partitions() % saved.partitions() != 0;
    }

    /** A partitioner takes a remainder, so a key's old and new partitions are equal modulo any divisor of both counts. */
    int modulus() {
        return BigInteger.valueOf(partitions())
                .gcd(BigInteger.valueOf(saved.partitions()))
                .intValue();
    }

    private IntStream originsOf(int partition) {
        if (stage.partitioner() == Partitioner.NONE) {
            return (mode == Mode.RESUME || !isRepartitioned()) && partition < saved.partitions()
                    ? IntStream.of(partition)
                    : IntStream.range(0, saved.partitions());
        }
        int step = modulus();
        return IntStream.iterate(partition % step, origin -> origin < saved.partitions(), origin -> origin + step);
    }

    private long offsetOf(int partition, int hash) {
        return switch (mode) {
            case RESUME ->
                nearestInLog(
                        partition,
                        partition < saved.partitions()
                                ? saved.at(partition, hash).offset()
                                : 0);
            case OTHER_TOPIC ->
                firstOffsets.containsKey(partition)
                        ? firstOffsets
                                .get(partition)
                                .getOrDefault(
                                        watermarkBoundsOf(partition).floor(hash),
                                        extents.get(partition).end())
                        : extents.get(partition).start();
            case MIRROR ->
                mirror.orElseThrow()
                        .translate(partition, saved.at(partition, hash).offset());
            case SAID_TO_BE_OTHER -> extents.get(partition).start();
            case INTERNAL -> extents.get(partition).end();
        };
    }

    /** The new job checks them as the old one would have, unless the operator has just accepted that the tail is lost. */
    private Stream<LeaderEpochEnd> readEndsOf(int partition) {
        boolean holds = mode == Mode.RESUME
                && saved.furthest(partition) <= extentOf(partition).end();
        return holds ? saved.readEndsOf(partition).stream() : Stream.empty();
    }

    /** What one range has found goes for all of its partition. */
    private Stream<FutureRecord> futureRecordsOf(int partition) {
        return resumedPositionsIn(partition).flatMap(position -> position.futureRecords().stream());
    }

    private Optional<PendingTombstones> pendingTombstonesOf(int partition) {
        return resumedPositionsIn(partition)
                .flatMap(position -> position.pendingTombstones().stream())
                .reduce(PendingTombstones::and);
    }

    private Stream<SourcePosition> resumedPositionsIn(int partition) {
        return mode == Mode.RESUME && partition < saved.partitions()
                ? savepoint.partsOf(number, partition).stream().map(Checkpoint::source)
                : Stream.empty();
    }

    private long nearestInLog(int partition, long offset) {
        return Math.clamp(
                offset, extentOf(partition).start(), extentOf(partition).end());
    }

    Stream<Checkpoint> savedParts() {
        return IntStream.range(0, saved.partitions())
                .boxed()
                .flatMap(partition -> savepoint.partsOf(number, partition).stream());
    }

    private Range rangeOf(int partition, Slice slice) {
        return new Range(layout.partitionOf(number, partition), slice);
    }
}
