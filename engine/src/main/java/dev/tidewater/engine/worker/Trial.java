package dev.tidewater.engine.worker;

import dev.tidewater.api.Job;
import dev.tidewater.engine.cell.Groups;
import dev.tidewater.engine.checkpoint.Span;
import dev.tidewater.engine.migration.JournalReplay;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.run.Layer;
import dev.tidewater.engine.run.RunFiles;
import dev.tidewater.engine.schema.CellTrial;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Tries a worker's codecs on some of a job's real state, read from the store and the journal, before it is admitted. */
final class Trial {
    private static final int GROUPS_PER_SOURCE = 2000;

    private final Ports ports;
    private final Job job;
    private final RunFiles files;
    private final JournalReplay replay;

    Trial(Ports ports, Settings settings, Topics topics, Job job) {
        this.ports = ports;
        this.job = job;
        this.files = new RunFiles(ports.disk(), ports.store(), settings.blockBytes(), settings.cacheBytes() / 16);
        this.replay = new JournalReplay(ports, topics);
    }

    /** Answers with what could not be decoded; or never, if the samples could not be read, as when they have become garbage. */
    void run(List<Message.Sample> samples, Consumer<Optional<String>> then) {
        if (samples.isEmpty()) {
            then.accept(Optional.empty());
            return;
        }
        Message.Sample sample = samples.getFirst();
        Consumer<List<byte[]>> decode =
                sections -> ports.tasks().submit(Tasks.Kind.UPKEEP, () -> obstacleIn(sample, sections), result -> {
                    if (result instanceof Result.Ok<Optional<String>>(Optional<String> obstacle)) {
                        obstacle.ifPresentOrElse(
                                _ -> then.accept(obstacle), () -> run(samples.subList(1, samples.size()), then));
                    }
                });
        List<Span> spans = sample.checkpoint().spans();
        if (spans.isEmpty()) {
            decode.accept(List.of());
        } else {
            replay.read(spans.getLast(), decode);
        }
    }

    private Optional<String> obstacleIn(Message.Sample sample, List<byte[]> sections) throws IOException {
        CellTrial trial = new CellTrial(job.stages().get(sample.stage()));
        Groups group = new Groups();
        int left = GROUPS_PER_SOURCE;
        for (byte[] section : sections) {
            for (group.reset(section, 0, section.length); left > 0 && group.next(); left--) {
                trial.run(group);
            }
        }
        for (Layer layer : sample.checkpoint().layers()) {
            int[] seen = {0};
            files.scan(layer, next -> {
                trial.run(next);
                return ++seen[0] < GROUPS_PER_SOURCE;
            });
        }
        return trial.obstacle();
    }
}
