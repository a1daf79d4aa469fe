package dev.tidewater.engine.controller.starts;

import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.controller.log.Obstacle;
import dev.tidewater.engine.keyspace.SharedLogs;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.storage.checkpoint.InputPast;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks Kafka what a job's topics hold, and works out how its stages would begin if they were new. It changes nothing. */
public final class InputSurvey {
    private static final Logger LOG = LoggerFactory.getLogger(InputSurvey.class);

    /**
     * The job as if all its stages were new. The lists are by partition id.
     *
     * @param offsets where each partition starts
     */
    public record Found(JobTopology layout, List<Log.Extent> extents, List<Long> offsets) {
        /** Whether a stage reads all that its topic has. */
        public boolean readsAllOf(int stage) {
            return layout.partitionsOf(stage)
                    .allMatch(id -> offsets.get(id) == extents.get(id).start());
        }
    }

    private final Ports ports;
    private final Topics topics;
    private final Job job;
    private final Obstacle obstacle;

    public InputSurvey(Ports ports, Topics topics, Job job, Obstacle obstacle) {
        this.ports = ports;
        this.topics = topics;
        this.job = job;
        this.obstacle = obstacle;
    }

    /** @param shell makes the topology of the inputs and outputs that were found */
    public void describe(
            BiFunction<List<JobTopology.Input>, List<JobTopology.Topic>, JobTopology> shell, Consumer<Found> then) {
        List<String> used = topics.usedBy(job);
        this.<Log.TopicInfo>askEach(
                used.size(), (i, answer) -> ports.log().describeTopic(used.get(i), answer), infos -> {
                    Function<String, Log.TopicInfo> infoOf = topic -> infos.get(used.indexOf(topic));
                    JobTopology layout = withSharedLogs(shell.apply(
                            job.stages().stream()
                                    .map(stage -> inputOf(stage, infoOf.apply(topics.inputOf(stage))))
                                    .toList(),
                            topics.outputsOf(job).stream()
                                    .map(topic -> new JobTopology.Topic(
                                            topic, infoOf.apply(topic).partitions()))
                                    .toList()));
                    this.<Log.Extent>askEach(
                            layout.inputPartitions(),
                            (id, answer) -> ports.log().extent(layout.source(id), answer),
                            extents -> then.accept(new Found(
                                    withPasts(withBacklogs(layout, extents)), extents, usualOffsets(layout, extents))));
                });
    }

    /** Moves the offsets of some stages to where an operator wants them. Goes on only if their topics have those offsets. */
    public void place(
            Found found, InputStarts starts, IntPredicate stages, Consumer<String> onRefused, Consumer<Found> then) {
        List<Stage<?, ?>> placed = IntStream.range(0, job.stages().size())
                .filter(stages)
                .<Stage<?, ?>>mapToObj(job.stages()::get)
                .toList();
        placed.stream()
                .filter(starts::leavesOut)
                .forEach(table -> LOG.info(
                        "--start without a topic does not go for the table {}, which is read from its earliest record",
                        table.input()));
        starts.doubtAbout(placed).ifPresentOrElse(onRefused, () -> placeEach(found, starts, stages, onRefused, then));
    }

    private void placeEach(
            Found found, InputStarts starts, IntPredicate stages, Consumer<String> onRefused, Consumer<Found> then) {
        OptionalInt next = IntStream.range(0, job.stages().size())
                .filter(stages)
                .filter(stage -> starts.of(job.stages().get(stage)).isPresent())
                .findFirst();
        if (next.isEmpty()) {
            then.accept(found);
            return;
        }
        int stage = next.getAsInt();
        List<Integer> ids = found.layout().partitionsOf(stage).boxed().toList();
        resolve(
                starts.of(job.stages().get(stage)).orElseThrow(),
                ids.stream().map(found.layout()::source).toList(),
                ids.stream().map(found.extents()::get).toList(),
                onRefused,
                own -> {
                    List<Long> offsets = new ArrayList<>(found.offsets());
                    IntStream.range(0, ids.size()).forEach(index -> offsets.set(ids.get(index), own.get(index)));
                    placeEach(
                            new Found(found.layout(), found.extents(), offsets),
                            starts,
                            stages.and(other -> other > stage),
                            onRefused,
                            then);
                });
    }

    /** The state of a stage that begins to read its topic, given what was prepared for it. */
    public InputState begin(JobTopology prepared, int stage) {
        return prepared.inputs()
                .get(stage)
                .state()
                .withLoadsVersions(job.stages().get(stage).readsVersions());
    }

    /** The offsets that a stage may pass if they expire unread. A stage that was told where to start skips nothing unasked. */
    public List<InputState.Position> unreadOf(Found found, InputStarts starts, int stage) {
        Stage<?, ?> code = job.stages().get(stage);
        if (code.isInternal()
                || starts.of(code)
                        .filter(start -> !(start instanceof StartAt.Earliest))
                        .isPresent()) {
            return List.of();
        }
        return found.layout()
                .partitionsOf(stage)
                .mapToObj(id -> new InputState.Position(
                        found.layout().locate(id).index(), found.offsets().get(id)))
                .toList();
    }

    void resolve(
            StartAt start,
            List<Partition> partitions,
            List<Log.Extent> extents,
            Consumer<String> onRefused,
            Consumer<List<Long>> then) {
        switch (start) {
            case StartAt.Earliest _ ->
                then.accept(extents.stream().map(Log.Extent::start).toList());
            case StartAt.Resume _ ->
                onRefused.accept(
                        "--start %s=resume is for a change of the graph, in which a new stage replaces a dropped one. Give another start"
                                .formatted(partitions.getFirst().topic()));
            case StartAt.Latest _ -> askWithin(partitions, extents, ports.log()::findStableEnd, then);
            case StartAt.Time(long millis)
            when millis > ports.log().nowMillis() ->
                onRefused.accept(
                        "--start gives topic %s the time %s, which is yet to come. Give an earlier one, or latest"
                                .formatted(partitions.getFirst().topic(), Instant.ofEpochMilli(millis)));
            case StartAt.Time(long millis) ->
                askWithin(partitions, extents, new FirstRecordSince(ports.log(), millis)::find, then);
            case StartAt.Offsets offsets ->
                GivenOffsets.lookUp(
                        ports,
                        offsets,
                        partitions.getFirst().topic(),
                        extents,
                        onRefused,
                        given -> given.oneEach()
                                .ifPresentOrElse(
                                        then,
                                        () -> onRefused.accept(
                                                offsets.source()
                                                        + " has several offsets for one partition. Such a file is for a start --from-savepoint")));
        }
    }

    private void askWithin(
            List<Partition> partitions,
            List<Log.Extent> extents,
            BiConsumer<Partition, Consumer<Result<Long>>> question,
            Consumer<List<Long>> then) {
        this.<Long>askEach(
                partitions.size(),
                (index, answer) -> question.accept(partitions.get(index), answer),
                offsets -> then.accept(IntStream.range(0, offsets.size())
                        .mapToObj(index -> Math.clamp(
                                offsets.get(index),
                                extents.get(index).start(),
                                extents.get(index).end()))
                        .toList()));
    }

    private JobTopology.Input inputOf(Stage<?, ?> stage, Log.TopicInfo info) {
        List<Integer> awaits =
                job.awaitedBy(stage).stream().map(job.stages()::indexOf).toList();
        return new JobTopology.Input(
                stage.name(),
                topics.inputOf(stage),
                info.partitions(),
                stage.onTimer() != null,
                InputState.of(info.id()).withAwaits(awaits));
    }

    private JobTopology withSharedLogs(JobTopology layout) {
        JobTopology result = layout;
        for (int stage = 0; stage < layout.inputs().size() && layout.has(Feature.SHARED_LOGS); stage++) {
            if (job.stages().get(stage).isInternal()) {
                int partitions = layout.inputs().get(stage).partitions();
                result = result.with(
                        stage, SharedLogs.toFit(partitions, ports.log().batchesPerSecond()));
            }
        }
        return result;
    }

    private JobTopology withPasts(JobTopology layout) {
        JobTopology result = layout;
        for (int stage = 0; stage < layout.inputs().size(); stage++) {
            InputPast past = pastOfNew(job.stages().get(stage));
            result = result.with(
                    stage, layout.inputs().get(stage).state().withPast(past).asStoredIn(layout));
        }
        return result;
    }

    private InputPast pastOfNew(Stage<?, ?> stage) {
        InputPast past = stage.startsAfter().isEmpty() ? InputPast.UNKNOWN : InputPast.UNKNOWN.withBegun(false);
        return job.isAwaited(stage) ? past.withLoadStart(ports.loop().wallMillis()) : past;
    }

    private JobTopology withBacklogs(JobTopology layout, List<Log.Extent> extents) {
        JobTopology result = layout;
        for (int stage = 0; stage < layout.inputs().size(); stage++) {
            if (!job.stages().get(stage).isInternal()) {
                List<InputState.Position> ends = layout.partitionsOf(stage)
                        .filter(partition -> extents.get(partition).end()
                                > extents.get(partition).start())
                        .mapToObj(partition -> new InputState.Position(
                                layout.locate(partition).index(),
                                extents.get(partition).end()))
                        .toList();
                result = result.with(stage, layout.inputs().get(stage).state().withBacklogEnds(ends));
            }
        }
        return result;
    }

    /** What an internal topic holds already was written for an earlier job or stage of the same name. */
    private List<Long> usualOffsets(JobTopology layout, List<Log.Extent> extents) {
        return IntStream.range(0, extents.size())
                .mapToObj(id -> job.stages().get(layout.stageOf(id)).isInternal()
                        ? extents.get(id).end()
                        : extents.get(id).start())
                .toList();
    }

    <T> void askEach(int count, BiConsumer<Integer, Consumer<Result<T>>> question, Consumer<List<T>> then) {
        Backoff.persistAll(
                ports.loop(),
                count,
                (index, answer) -> question.accept(index, obstacle.watching("create the job", answer)),
                then);
    }
}
