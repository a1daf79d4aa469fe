package dev.tidewater.engine.worker;

import dev.tidewater.api.Job;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.schema.CellTrial;
import dev.tidewater.engine.storage.schema.CodecExample;
import dev.tidewater.engine.storage.schema.ExampleValues;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.SstFiles;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.worker.migration.JournalReplay;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tries a worker's codecs on some of a job's real state, read from the store and the journal, before it is admitted. */
final class StateCompatibilityProbe {
    private static final Logger LOG = LoggerFactory.getLogger(StateCompatibilityProbe.class);
    private static final int GROUPS_PER_SOURCE = 2000;

    /** What the attempts of one application have found sound. The collector can take a sample before a slow attempt gets to it. */
    static final class Progress {
        private final Set<Range> ranges = new HashSet<>();
        private final Set<Integer> stages = new HashSet<>();

        int soundRanges() {
            return ranges.size();
        }

        private boolean covers(Message.Sample sample) {
            return stages.contains(sample.stage())
                    || ranges.contains(sample.checkpoint().range());
        }

        private void add(Message.Sample sample, CellTrial trial) {
            ranges.add(sample.checkpoint().range());
            if (trial.hasSeenEnough()) {
                stages.add(sample.stage());
            }
        }
    }

    private final Ports ports;
    private final Job job;
    private final Set<String> skipped;
    private final SstFiles files;
    private final JournalReplay replay;

    StateCompatibilityProbe(Ports ports, Settings settings, Topics topics, Job job, Set<String> skipped) {
        this.skipped = skipped;
        this.ports = ports;
        this.job = job;
        this.files = new SstFiles(ports.disk(), ports.store(), settings.blockBytes(), settings.cacheBytes() / 16);
        this.replay = new JournalReplay(ports, topics, TopicId.UNKNOWN);
    }

    /** What its codecs misread of the examples that other workers wrote, if anything. */
    Optional<String> obstacleIn(List<CodecExample> examples) {
        return new ExampleValues(job).obstacleIn(examples);
    }

    /**
     * Answers with what could not be decoded; or fails, if a span has been trimmed, or a run has become garbage or is damaged.
     *
     * @param onProgress runs as each sample is begun
     */
    void run(
            List<Message.Sample> samples,
            Progress progress,
            Runnable onProgress,
            Consumer<Result<Optional<String>>> then) {
        run(
                samples,
                job.stages().stream()
                        .map(stage -> new CellTrial(stage, skipped))
                        .toList(),
                progress,
                onProgress,
                then);
    }

    private void run(
            List<Message.Sample> samples,
            List<CellTrial> byStage,
            Progress progress,
            Runnable onProgress,
            Consumer<Result<Optional<String>>> then) {
        onProgress.run();
        List<Message.Sample> left = samples.stream()
                .dropWhile(sample ->
                        progress.covers(sample) || byStage.get(sample.stage()).hasSeenEnough())
                .toList();
        if (left.isEmpty()) {
            then.accept(Result.ok(Optional.empty()));
            return;
        }
        Checkpoint sample = left.getFirst().checkpoint();
        CellTrial trial = byStage.get(left.getFirst().stage());
        // Not at low priority: if the old workers are gone, the whole job waits for this.
        Consumer<List<byte[]>> decode = sections -> ports.tasks()
                .submit(Tasks.Kind.RECOVERY, () -> obstacleIn(sample, sections, trial), result -> {
                    if (result instanceof Result.Failed<Optional<String>> failed) {
                        LOG.warn(
                                "Cannot read the state to try this code on, and must before joining: {}",
                                failed.detail());
                        then.accept(failed);
                    } else if (result instanceof Result.Ok<Optional<String>>(Optional<String> obstacle)) {
                        obstacle.ifPresentOrElse(_ -> then.accept(result), () -> {
                            progress.add(left.getFirst(), trial);
                            run(left.subList(1, left.size()), byStage, progress, onProgress, then);
                        });
                    }
                });
        if (sample.spans().isEmpty()) {
            decode.accept(List.of());
        } else {
            replay.read(
                    sample.spans().getLast(),
                    decode,
                    () -> then.accept(Result.failed(
                            Result.Fault.TRIMMED, "the journal no longer has the sample of " + sample.range())));
        }
    }

    private Optional<String> obstacleIn(Checkpoint sample, List<byte[]> sections, CellTrial trial) throws IOException {
        Groups group = new Groups();
        int left = GROUPS_PER_SOURCE;
        for (byte[] section : sections) {
            for (group.reset(section, 0, section.length); left > 0 && group.next(); left--) {
                trial.run(group);
            }
        }
        for (SstView layer : newestAndOldest(sample)) {
            int[] seen = {0};
            files.scan(layer, next -> {
                trial.run(next);
                return ++seen[0] < GROUPS_PER_SOURCE;
            });
        }
        return trial.obstacle();
    }

    /** Those between them cost several requests each while the job waits, and are unlikely to show another format. */
    private static List<SstView> newestAndOldest(Checkpoint sample) {
        return ColumnFamily.ofState().stream()
                .map(family -> sample.layers().stream()
                        .filter(layer -> layer.run().family() == family)
                        .toList())
                .filter(layers -> !layers.isEmpty())
                .flatMap(layers -> Stream.of(layers.getFirst(), layers.getLast()))
                .distinct()
                .toList();
    }
}
