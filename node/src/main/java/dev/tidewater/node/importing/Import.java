package dev.tidewater.node.importing;

import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.api.spi.KeyLayout;
import dev.tidewater.api.spi.KeySpelling;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.PartitionIds;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Disk;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.SstName;
import dev.tidewater.engine.storage.checkpoint.StateNote;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.savepoint.SstSorter;
import dev.tidewater.engine.storage.schema.CanonicalKeys;
import dev.tidewater.engine.storage.schema.Code;
import dev.tidewater.engine.storage.schema.CodecHistory;
import dev.tidewater.engine.storage.schema.ExampleValues;
import dev.tidewater.engine.storage.schema.GraphDiff;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.storage.schema.KeyLayouts;
import dev.tidewater.engine.storage.schema.UndeclaredStates;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.wire.FeatureLevels;
import dev.tidewater.node.problem.ProblemException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** One shard of an import. Each of its partitions belongs to one lane, which sorts it. Other threads upload its files. */
public final class Import {
    /** Where the state comes from. */
    public interface Source {
        /** Gives all of it, and returns once nothing more will be given. Throws {@link ProblemException} if it is bad. */
        void feed(Import into) throws IOException;

        /** Throws {@link ProblemException} if what it gave, though good, is not all that there should be. */
        default void requireWhole() {}

        /** The code that wrote what it has given, oldest first, if it knows. */
        default List<JobSchema> writers() {
            return List.of();
        }

        /** The numbers of partitions that the results so far were spread over, if it knows. */
        default List<Savepoint.OutputSize> outputSizes() {
            return List.of();
        }

        /** The confirmed skips that it knows of and that are of these inputs' records, oldest first. */
        default List<Savepoint.Skip> skipsIn(List<Savepoint.Input> inputs, Predicate<String> goesOn) {
            return List.of();
        }

        /** That of the keys which it has given. */
        default KeySpelling keySpelling() {
            return KeySpelling.CANONICAL;
        }

        /** Says that something was given at two origins. */
        String describeRepeat(StageLayout stage, byte[] key, long firstOrigin, long secondOrigin);
    }

    /**
     * What is to be written.
     *
     * @param partitions for each stage
     * @param shard it has every partition that leaves this remainder when divided by the number of shards
     * @param bufferBytes for the sorting of all threads together
     */
    public record Plan(
            SavepointId id,
            String jobName,
            Job job,
            String label,
            List<Integer> partitions,
            int shard,
            int shards,
            int threads,
            long bufferBytes) {}

    private static final int QUEUE_LENGTH = 256;
    private static final int MAX_BUFFER_BYTES = 128 << 20;

    /** A file that waits for a slow server must not hold up the next ones. Each takes room on the scratch disk meanwhile. */
    private static final int UPLOADS_PER_LANE = 3;

    private final Plan plan;
    private final Map<String, StageLayout> stages = new LinkedHashMap<>();
    private final List<PartitionWriter> writers = new ArrayList<>();
    private final Lanes lanes;
    private final Lanes uploads;
    private final Set<String> stagesWithState = ConcurrentHashMap.newKeySet();
    private final LongAdder given = new LongAdder();
    private final LongAdder givenHashes = new LongAdder();

    /** Makes this attempt's runs differ in name from those of any other. */
    private final Term attempt = new Term(new SecureRandom().nextLong(1L << 50));

    private Import(Plan plan, Disk scratch, ObjectStore store) {
        this.plan = plan;
        PartitionIds ids = PartitionIds.consecutive(plan.partitions());
        for (int number = 0; number < plan.partitions().size(); number++) {
            Stage<?, ?> stage = plan.job().stages().get(number);
            stages.put(stage.name(), new StageLayout(plan.job(), stage, ids.ofStage(number)));
        }
        int count = Math.min(plan.threads(), Math.ceilDiv(ids.count(), plan.shards()));
        int bufferBytes = (int) Math.min(MAX_BUFFER_BYTES, plan.bufferBytes() / count);
        AtomicLong lastRun = new AtomicLong();
        Supplier<String> names = () -> new SstName(plan.id().instance(), attempt, lastRun.incrementAndGet()).toString();
        for (int lane = 0; lane < count; lane++) {
            SstSorter sorter = new SstSorter(scratch, store, Settings.DEFAULTS.blockBytes(), bufferBytes, names);
            // Only a job at this build's highest level can start from an import.
            sorter.allowDenseBlocks();
            writers.add(new PartitionWriter(sorter));
        }
        this.lanes = new Lanes("import", count, QUEUE_LENGTH);
        this.uploads = Lanes.pooled("import-upload", count * UPLOADS_PER_LANE);
    }

    /**
     * Writes a shard to the store, and returns its share of the manifest. If that fails, nothing of it is left there.
     *
     * @param scratch is left for the caller to empty
     */
    public static Savepoint writeShard(Plan plan, Source source, StartPositions start, Disk scratch, ObjectStore store)
            throws IOException {
        ImportedShards shards = new ImportedShards(store, plan.id());
        shards.requireUnwritten(plan.shard(), plan.shards());
        Import work = new Import(plan, scratch, store);
        Savepoint share;
        try {
            source.feed(work);
            start.given().ifPresent(work::requireNoTableIsReadAgain);
            share = work.finish(source, start.knowing(table -> work.bringsRowsOf(table, source), plan.job()));
            source.requireWhole();
        } catch (IOException | RuntimeException e) {
            work.lanes.close();
            work.uploads.close();
            try {
                store.deleteAll(store.list(plan.id().instance() + "." + work.attempt + "."));
            } catch (IOException notDeleted) {
                e.addSuppressed(notDeleted);
            }
            throw e;
        }
        start.given().filter(at -> !at.earliest()).ifPresent(at -> at.offsets().forEach(work::noteOffsets));
        long watermark = start.given().map(StartPositions.AtOffsets::watermark).orElse(0L);
        shards.add(
                plan.shard(),
                plan.shards(),
                share,
                new ImportedShards.Given(work.given.sum(), work.givenHashes.sum(), watermark));
        return share;
    }

    /** @throws IllegalArgumentException if the job has none of that name */
    public StageLayout stage(String name) {
        StageLayout stage = stages.get(name);
        if (stage == null) {
            throw new IllegalArgumentException("the job has no stage '" + name + "'; it has " + stages.keySet());
        }
        return stage;
    }

    /** As {@link #stage}, but for the front of a stage that is not re-keyed here it gives that stage. */
    public StageLayout stageOrItsBack(String name) {
        return stages.values().stream()
                .filter(back -> !stages.containsKey(name)
                        && !back.stage().isInternal()
                        && KeyLayout.frontOf(back.stage().name()).equals(name))
                .findAny()
                .orElseGet(() -> stage(name));
    }

    public Job job() {
        return plan.job();
    }

    public int threads() {
        return plan.threads();
    }

    /** Whether a key is this shard's. A source must ask this for all that it has, so that the shards' inputs can be compared. */
    public boolean takes(StageLayout stage, int partition, byte[] key) {
        stagesWithState.add(stage.stage().name());
        given.increment();
        givenHashes.add((long) Keys.hash(key) + partition);
        return has(partition);
    }

    /** For a source that has all its input in hand, since shards can be given the same keys with different state. */
    public void noteGiven(byte[] bytes, int offset, int length) {
        CRC32C hash = new CRC32C();
        hash.update(bytes, offset, length);
        // Squared, or changes to a few lines could cancel out.
        givenHashes.add(hash.getValue() * hash.getValue());
    }

    /** A shard keeps only the offsets of its own partitions, so nothing else shows that it had other ones. */
    private void noteOffsets(String topic, Map<Integer, Long> offsets) {
        offsets.forEach((partition, offset) -> {
            byte[] line = (topic + "," + partition + "," + offset).getBytes(StandardCharsets.UTF_8);
            noteGiven(line, 0, line.length);
        });
    }

    private boolean has(int partition) {
        return partition % plan.shards() == plan.shard();
    }

    public int laneOf(int partition) {
        return partition / plan.shards() % writers.size();
    }

    /** Has a lane do something with its writer. Any thread may call this, and it waits while the lane is behind. */
    public void submit(int lane, Consumer<PartitionWriter> work) {
        lanes.submit(lane, () -> work.accept(writers.get(lane)));
    }

    /**
     * A join of tables and a ranking publish each change. From a topic's start they would take their rows back to old versions, and from
     * its end they would lack the changes since the export for good.
     */
    private void requireNoTableIsReadAgain(StartPositions.AtOffsets start) {
        List<String> topics = plan.job().stages().stream()
                .filter(stage -> start.tableStarts().containsKey(stage.name())
                        && leadsToTables(plan.job(), stage, it -> stagesWithState.contains(it.name())))
                .map(stage -> "topic " + stage.input())
                .toList();
        if (!topics.isEmpty()) {
            throw new ProblemException(
                    "the import brings the rows of a join of tables or a ranking, so --start latest would repeat"
                            + " or skip changes of " + String.join(" and ", topics)
                            + ". Give --start exported, or a file with the offsets at which those rows were saved");
        }
    }

    /** Whether a stage's changes reach a join of tables or a ranking, in a stage that passes a test. */
    public static boolean leadsToTables(Job job, Stage<?, ?> stage, Predicate<Stage<?, ?>> counts) {
        return (stage.tableState().isPresent() && counts.test(stage))
                || readersOf(job, stage)
                        .anyMatch(reader -> !reader.takesOnlyRowsFrom(stage) && leadsToTables(job, reader, counts));
    }

    private static Stream<Stage<?, ?>> readersOf(Job job, Stage<?, ?> stage) {
        return job.stages().stream().filter(reader -> job.sendersTo(reader).contains(stage));
    }

    /** Whether the source is an export of a job that has read a table, or has given state that the table's changes would have made. */
    private boolean bringsRowsOf(Stage<?, ?> table, Source source) {
        return source.writers().stream()
                        .flatMap(writer -> writer.stageNames().stream())
                        .anyMatch(name ->
                                table.name().equals(name) || table.name().equals(KeyLayout.frontOf(name)))
                || leadsToState(table);
    }

    /** A table's changes go no further than a stage that only keeps them as rows. */
    private boolean leadsToState(Stage<?, ?> stage) {
        return stagesWithState.contains(stage.name())
                || readersOf(plan.job(), stage)
                        .anyMatch(reader -> reader.takesOnlyRowsFrom(stage)
                                ? stagesWithState.contains(reader.name())
                                : leadsToState(reader));
    }

    private Savepoint finish(Source source, StartPositions start) {
        List<JobSchema> schemas =
                EarlierWriters.with(Code.of(plan.job(), "", List.of()).schema(), source.writers(), stages.values());
        List<Savepoint.Input> inputs = stages.values().stream()
                .map(stage -> inputOf(stage, source, start))
                .toList();
        requireSoundGraph(source, start);
        SstSorter.Uploader uploader = upload -> uploads.submit(0, upload::run);
        Map<Integer, List<Checkpoint>> parts = new ConcurrentHashMap<>();
        for (StageLayout stage : stages.values()) {
            for (int own = 0; own < stage.partitions(); own++) {
                int partition = stage.idOf(own);
                if (has(partition)) {
                    List<Checkpoint> empty = start.partsOf(stage, own);
                    PartitionWriter writer = writers.get(laneOf(partition));
                    lanes.submit(
                            laneOf(partition),
                            () -> parts.put(
                                    partition, filled(empty, writer.finish(stage, partition, source, uploader))));
                }
            }
        }
        lanes.finish();
        uploads.finish();
        for (StageLayout stage : stages.values()) {
            List<StateNote> notes = notesOfRawState(stage, start);
            for (int own = 0; own < stage.partitions(); own++) {
                parts.computeIfPresent(
                        stage.idOf(own),
                        (_, filled) ->
                                filled.stream().map(part -> part.noting(notes)).toList());
            }
        }
        return new Savepoint(
                plan.id(),
                plan.jobName(),
                plan.label(),
                System.currentTimeMillis(),
                inputs,
                schemas,
                parts.values().stream().flatMap(List::stream).toList(),
                Savepoint.Publisher.ofImport(source.outputSizes()),
                start.timeless(),
                FeatureLevels.OF_THIS_BUILD.max(),
                Optional.of(CodecHistory.NONE.withExamples(new ExampleValues(plan.job()).written())),
                0,
                source.skipsIn(inputs, name -> start.goesOn(stage(name).stage())),
                source.keySpelling() == KeySpelling.CANONICAL && CanonicalKeys.canBeWrittenBy(plan.job()));
    }

    private void requireSoundGraph(Source source, StartPositions start) {
        List<String> kept = plan.job().stages().stream()
                .filter(start::goesOn)
                .map(Stage::name)
                .toList();
        Optional<String> obstacle = GraphDiff.obstacleToImport(
                plan.job(),
                new GraphDiff.Exported(
                        kept,
                        source.writers(),
                        source.outputSizes().stream()
                                .map(Savepoint.OutputSize::topic)
                                .toList(),
                        (one, other) -> watermarksOf(one, start).getMin()
                                < watermarksOf(other, start).getMax(),
                        start.given().filter(StartPositions.AtOffsets::earliest).isPresent()));
        if (obstacle.isPresent()) {
            throw new ProblemException("this code cannot go on from the export's offsets: " + obstacle.get());
        }
    }

    /** An added table's deletions may be older than the exported state, so the job that starts must know that it is new. */
    private Savepoint.Input inputOf(StageLayout layout, Source source, StartPositions start) {
        Savepoint.Input input = start.inputOf(layout);
        boolean isAddedTable = layout.stage().readsVersions() && isAddedToAnExport(layout.stage(), source, start);
        return isAddedTable ? input.withPast(input.past().withBegun(false)) : input;
    }

    /** An export's ranges tell, if they are used, and otherwise the code that wrote it. */
    private boolean isAddedToAnExport(Stage<?, ?> stage, Source source, StartPositions start) {
        if (plan.job().stages().stream().anyMatch(start::goesOn)) {
            return !start.goesOn(stage);
        }
        JobSchema own = JobSchema.of(plan.job(), List.of());
        return !source.writers().isEmpty()
                && source.writers().stream()
                        .noneMatch(writer ->
                                KeyLayouts.relaidAs(own, writer).stageNames().contains(stage.name()));
    }

    private LongSummaryStatistics watermarksOf(String name, StartPositions start) {
        StageLayout stage = stage(name);
        return IntStream.range(0, stage.partitions())
                .boxed()
                .flatMap(own -> start.partsOf(stage, own).stream())
                .flatMapToLong(
                        part -> LongStream.of(part.watermark(), part.source().watermarkAt(Long.MAX_VALUE)))
                .summaryStatistics();
    }

    /** An export may say what wrote the state that came as bytes. Otherwise an operator must vouch for the code that first uses it. */
    private static List<StateNote> notesOfRawState(StageLayout stage, StartPositions start) {
        List<StateNote> exported = IntStream.range(0, stage.takenAsBytes().isEmpty() ? 0 : stage.partitions())
                .boxed()
                .flatMap(own -> start.partsOf(stage, own).stream())
                .flatMap(part -> part.notes().stream())
                .toList();
        return StateNote.union(
                exported,
                stage.takenAsBytes().stream()
                        .filter(name -> exported.stream()
                                .noneMatch(note ->
                                        note.isForTheRest() || note.state().equals(name)))
                        .map(UndeclaredStates::noteOfUnknown)
                        .toList());
    }

    private static List<Checkpoint> filled(List<Checkpoint> parts, PartitionWriter.Written written) {
        return parts.stream()
                .map(part -> part.withLineage(within(part.range().slice(), written.layers()), List.of()))
                .map(part -> written.holdsRecords() ? holdingRecords(part) : part)
                .toList();
    }

    /** A range looks for records that wait for their turns only if its checkpoint says that it has some. */
    private static Checkpoint holdingRecords(Checkpoint part) {
        return part.withBroadcastPast(
                Optional.of(part.broadcastPast().orElse(BroadcastPast.NONE).holdingRecords()));
    }

    private static List<SstView> within(Slice slice, List<SstView> layers) {
        return layers.stream()
                .filter(layer -> layer.slice().overlaps(slice))
                .map(layer -> new SstView(layer.run(), layer.slice().intersect(slice)))
                .toList();
    }
}
