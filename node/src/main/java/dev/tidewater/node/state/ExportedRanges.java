package dev.tidewater.node.state;

import dev.tidewater.api.Stage;
import dev.tidewater.api.spi.KeyLayout;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.FutureRecord;
import dev.tidewater.engine.storage.checkpoint.InputPast;
import dev.tidewater.engine.storage.checkpoint.LeaderEpochEnd;
import dev.tidewater.engine.storage.checkpoint.SlicePosition;
import dev.tidewater.engine.storage.checkpoint.StateNote;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.node.importing.Import;
import dev.tidewater.node.importing.StageLayout;
import dev.tidewater.node.importing.StartPositions;
import dev.tidewater.node.problem.ProblemException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The offsets and watermarks of an export's ranges, so that a job can go on exactly where its savepoint was cut. If the import
 * re-keys a stage, or ceases to, the ranges that read its topic go to whichever stage reads that now. Thread-safe.
 */
final class ExportedRanges implements StartPositions {
    private final Map<String, Savepoint.Input> inputs = new HashMap<>();
    private final Map<Integer, List<Checkpoint>> parts = new HashMap<>();
    private final Map<String, Long> highestWatermarks = new HashMap<>();
    private final Map<String, Long> lowestWatermarks = new HashMap<>();
    private final Set<String> rewoundStages = new HashSet<>();
    private final ExportedRulings rulings = new ExportedRulings();

    /** By the stage that reads a topic now, the other one that read it in the export. */
    private final Map<String, String> earlierReaders = new HashMap<>();

    /** Of the stages whose state is laid out anew. */
    private final Map<String, List<StateNote>> movedNotes = new HashMap<>();

    /** The exported ranges of the same stages, which know how far their lookups have come. */
    private final Map<String, List<Checkpoint>> movedLookups = new HashMap<>();

    ExportedRulings rulings() {
        return rulings;
    }

    @Override
    public synchronized boolean goesOn(Stage<?, ?> stage) {
        return inputs.containsKey(stage.name()) || isNewlyRekeyed(stage);
    }

    synchronized long highestWatermarkOf(Stage<?, ?> stage) {
        String reader = isNewlyRekeyed(stage) ? KeyLayout.frontOf(stage.name()) : stage.name();
        return highestWatermarks.getOrDefault(reader, WatermarkRule.NONE);
    }

    @Override
    public List<Savepoint.Timeless> timeless() {
        return rulings.timeless().stream()
                .flatMap(record -> heirOf(record.stage()).stream()
                        .map(stage -> new Savepoint.Timeless(stage, record.partition(), record.offset())))
                .toList();
    }

    /** The stage that has an exported stage's input. It is empty for the internal topic of one that is no longer re-keyed. */
    private synchronized Optional<String> heirOf(String exported) {
        return earlierReaders.entrySet().stream()
                .filter(reader -> reader.getValue().equals(exported))
                .map(Map.Entry::getKey)
                .findAny()
                .or(() -> Optional.of(exported).filter(_ -> !earlierReaders.containsKey(exported)));
    }

    private boolean isNewlyRekeyed(Stage<?, ?> stage) {
        return earlierReaders.containsKey(KeyLayout.frontOf(stage.name()));
    }

    /** Throws {@link IllegalArgumentException} if it is not a range of the job. */
    synchronized void add(Import into, ExportLine line) {
        String name = line.text("stage");
        StageLayout named = into.stageOrItsBack(name);
        Stage<?, ?> stage = named.stage();
        boolean isRekeyed = stage.keyLayout() == KeyLayout.REKEYED;
        boolean wasRekeyed = line.text("topic").equals(KeyLayout.topicOf(name));
        if (!name.equals(stage.name())) {
            earlierReaders.put(stage.name(), name);
            add(named, line);
        } else if (isRekeyed && !wasRekeyed) {
            earlierReaders.put(KeyLayout.frontOf(name), name);
            add(into.stage(KeyLayout.frontOf(name)), line);
            keepForMovedState(name, line);
        } else if (wasRekeyed && !stage.isInternal() && !line.text("topic").equals(stage.input())) {
            // Nothing is in flight in a savepoint, so the front's ranges say all but this.
            keepForMovedState(name, line);
        } else {
            add(named, line);
        }
    }

    private void keepForMovedState(String stage, ExportLine line) {
        movedNotes.merge(stage, notesOf(line), StateNote::union);
        movedLookups
                .computeIfAbsent(stage, _ -> new ArrayList<>())
                .add(Checkpoint.empty(new Epoch(0), new Range(0, leadOf(line).slice()), 0)
                        .withBroadcastPast(ExportedPast.readBroadcast(line)));
    }

    /** A stage whose state is laid out anew goes on with its lookups where it was. */
    private Checkpoint withMovedLookups(StageLayout stage, Checkpoint part) {
        return BroadcastPast.inherit(
                        Slice.ALL, movedLookups.getOrDefault(stage.stage().name(), List.of()))
                .map(moved -> part.broadcastPast().orElse(BroadcastPast.NONE).withLookupsOf(moved.withoutLeads()))
                .map(past -> part.withBroadcastPast(Optional.of(past)))
                .orElse(part);
    }

    private void add(StageLayout stage, ExportLine line) {
        long partition = line.number("partition");
        if (partition < 0 || partition >= stage.partitions()) {
            throw new IllegalArgumentException(
                    "stage %s is to have %d partitions, so it has no partition %d. Give --partitions as the export has them"
                            .formatted(stage.stage().name(), stage.partitions(), partition));
        }
        if (line.optionalNumber("grown_to").isPresent()) {
            throw new IllegalArgumentException(
                    "this range has read several partitions since its topic grew, and the export has its offset in only one."
                            + " Give --start a file with the offsets at which the job had no lag, and --partitions the present number");
        }
        if (!(line.fields().get("ahead") instanceof List<?> ahead)) {
            throw new IllegalArgumentException(
                    "this range does not say which of its keys are ahead; export the savepoint again with this build");
        }
        Optional<TopicId> id = topicIdIn(line);
        Savepoint.Input input = new Savepoint.Input(
                        stage.stage().name(), line.text("topic"), stage.stage().isInternal(), stage.partitions(), id)
                .withPast(ExportedPast.read(line))
                .withPendingCuts(ExportedPast.readCuts(line));
        if (!inputs.computeIfAbsent(input.stage(), _ -> input).equals(input)) {
            throw new IllegalArgumentException("another range of stage " + input.stage()
                    + " is of another topic, or differs in begun, load_start or its tombstones");
        }
        SlicePosition whole = leadOf(line);
        List<SlicePosition> leads =
                ahead.stream().map(ExportLine::of).map(ExportedRanges::leadOf).toList();
        if (leads.stream()
                .anyMatch(lead ->
                        !whole.slice().covers(lead.slice()) || !lead.isAheadOf(whole.offset(), whole.watermark()))) {
            throw new IllegalArgumentException(
                    "what is ahead must lie within its range, and have a higher offset or watermark");
        }
        Stream.concat(Stream.of(whole), leads.stream())
                .forEach(position -> highestWatermarks.merge(input.stage(), position.watermark(), Math::max));
        lowestWatermarks.merge(input.stage(), whole.watermark(), Math::min);
        // What held at the cut need not hold at an earlier offset.
        boolean isRewound = whole.offset() < line.optionalNumber("cut_at").orElse(0);
        if (isRewound) {
            rewoundStages.add(input.stage());
        }
        Range range = new Range(stage.idOf((int) partition), whole.slice());
        Checkpoint part = new Checkpoint(
                        new Epoch(0), range, whole.offset(), whole.watermark(), leads, List.of(), List.of())
                .withBroadcastPast(ExportedPast.readBroadcast(line))
                .afterSweeping(ExportedPast.readSweptDeletion(line))
                .withReadEnds(readEndsOf(line))
                .stoppingBefore(futureRecordsOf(line))
                .noting(stage.stage().isFront() ? List.of() : notesOf(line));
        parts.computeIfAbsent(range.partition(), _ -> new ArrayList<>())
                .add(
                        isRewound
                                ? part
                                : ExportedPast.readLoad(line, part).confirmedAt(ExportedPast.readConfirmation(line)));
    }

    @Override
    public synchronized Savepoint.Input inputOf(StageLayout stage) {
        if (isNewlyRekeyed(stage.stage())) {
            return new Savepoint.Input(stage.stage().name(), stage.stage().input(), true, stage.partitions());
        }
        Savepoint.Input input = inputs.get(stage.stage().name());
        if (input == null) {
            throw new ProblemException(
                    "the files have no range of stage " + stage.stage().name()
                            + ", so they do not say where it is to start. If it is new, add a second --start for it: earliest, latest or a file of offsets");
        }
        InputPast past = rewoundStages.contains(input.stage())
                ? input.past().withoutBegun().withAcceptedGaps(Optional.empty())
                : input.past();
        return input.withPast(past)
                .withVerdicts(rulings.verdictsOf(earlierReaders.getOrDefault(input.stage(), input.stage())));
    }

    @Override
    public synchronized List<Checkpoint> partsOf(StageLayout stage, int partition) {
        List<StateNote> notes = movedNotes.getOrDefault(stage.stage().name(), List.of());
        if (isNewlyRekeyed(stage.stage())) {
            // Behind an internal topic, the watermark is the lowest of all that send to it.
            long watermark = lowestWatermarks.getOrDefault(
                    KeyLayout.frontOf(stage.stage().name()), WatermarkRule.NONE);
            Checkpoint empty = Checkpoint.empty(new Epoch(0), Range.whole(stage.idOf(partition)), 0);
            return List.of(
                    withMovedLookups(stage, empty.advancedTo(0, watermark).noting(notes)));
        }
        List<Checkpoint> own = parts.getOrDefault(stage.idOf(partition), List.of()).stream()
                .map(part -> withMovedLookups(stage, part.noting(notes)))
                .sorted(Comparator.comparing(Checkpoint::range))
                .toList();
        int covered = 0;
        for (Checkpoint part : own) {
            covered = part.range().slice().from() == covered
                    ? part.range().slice().until()
                    : -1;
        }
        if (covered != Keys.HASH_LIMIT) {
            throw new ProblemException(
                    "the files' ranges do not cover partition %d of stage %s exactly once. Keep all the export's ranges, and give --partitions as it has them"
                            .formatted(partition, stage.stage().name()));
        }
        return own;
    }

    private static Stream<LeaderEpochEnd> readEndsOf(ExportLine line) {
        return line.objects("read_to").map(end -> {
            long epoch = end.number("leader_epoch");
            if (epoch < 0 || epoch > Integer.MAX_VALUE) {
                throw new IllegalArgumentException(epoch + " is not a leader epoch");
            }
            return new LeaderEpochEnd(
                    end.number("offset"),
                    (int) epoch,
                    end.optionalNumber("last_batch").orElse(0));
        });
    }

    private static Stream<FutureRecord> futureRecordsOf(ExportLine line) {
        return line.objects("future_records")
                .map(record -> new FutureRecord(record.number("offset"), record.number("millis")));
    }

    private static List<StateNote> notesOf(ExportLine line) {
        return line.objects("undeclared")
                .map(note -> new StateNote(note.text("state"), note.text("layout"), note.text("build")))
                .toList();
    }

    private static SlicePosition leadOf(ExportLine line) {
        String slice = line.text("slice");
        if (!slice.matches("\\p{XDigit}{8}-\\p{XDigit}{8}") || line.number("offset") < 0) {
            throw new IllegalArgumentException(
                    "a range needs a slice such as 00000000-40000000, and an offset of 0 or more");
        }
        return new SlicePosition(
                new Slice(HexFormat.fromHexDigits(slice, 0, 8), HexFormat.fromHexDigits(slice, 9, 17)),
                line.number("offset"),
                line.optionalNumber("watermark").orElse(WatermarkRule.NONE));
    }

    static Optional<TopicId> topicIdIn(ExportLine line) {
        return line.fields().get("topic_id") instanceof String text ? Optional.of(topicId(text)) : Optional.empty();
    }

    private static TopicId topicId(String text) {
        ByteBuffer bytes = ByteBuffer.wrap(Base64.getUrlDecoder().decode(text));
        if (bytes.remaining() != 2 * Long.BYTES) {
            throw new IllegalArgumentException("'" + text + "' is not a topic's id");
        }
        return new TopicId(bytes.getLong(), bytes.getLong());
    }
}
