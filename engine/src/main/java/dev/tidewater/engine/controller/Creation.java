package dev.tidewater.engine.controller;

import dev.tidewater.api.Stage;
import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.savepoints.KeptHomes;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.controller.savepoints.Restoration;
import dev.tidewater.engine.controller.storage.Site;
import dev.tidewater.engine.controller.tables.InputProbe;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.ProducerTags;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.TableLoad;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.protocol.client.Client;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A job's first decision: its topics' sizes, and the offsets that it starts from. */
final class Creation {
    private static final Logger LOG = LoggerFactory.getLogger(Creation.class);

    private Creation() {}

    static void ensure(
            LeaderContext context,
            Site site,
            Optional<Origin> origin,
            int featureLevel,
            boolean followsGrowth,
            Consumer<String> onWaiting,
            Runnable then) {
        if (context.state().isCreated()) {
            then.run();
            return;
        }
        InputProbe probe = new InputProbe(
                context,
                site.topicsWithOldRows(),
                onWaiting,
                why -> origin.ifPresentOrElse(
                        it -> it.onRefused().accept("the job cannot start: " + why),
                        () -> onWaiting.accept(Client.REFUSES + ": " + why)));
        Log log = context.ports().log();
        List<String> topics = context.topics().usedBy(context.job());
        Creation.<Log.TopicInfo>askEach(
                context, topics.size(), (i, answer) -> log.describeTopic(topics.get(i), answer), found -> {
                    JobTopology layout = layOut(context, featureLevel, topic -> found.get(topics.indexOf(topic)));
                    Creation.<Log.Extent>askEach(
                            context,
                            layout.inputPartitions(),
                            (i, answer) -> log.extent(layout.source(i), answer),
                            extents -> {
                                if (origin.isEmpty()) {
                                    probe.prepare(
                                            withBacklogs(context, layout, extents), extents, _ -> true, prepared -> {
                                                create(context, withVersionLoads(context, prepared), extents);
                                                then.run();
                                            });
                                } else {
                                    Restoration.create(
                                            context,
                                            site,
                                            origin.get(),
                                            new KeptHomes(
                                                    context.job(),
                                                    withBacklogs(context, layout, extents),
                                                    extents,
                                                    followsGrowth),
                                            probe,
                                            then);
                                }
                            });
                });
    }

    private static JobTopology layOut(LeaderContext context, int featureLevel, Function<String, Log.TopicInfo> found) {
        Topics topics = context.topics();
        String instance = "%s-%016x"
                .formatted(
                        topics.job().replaceAll("[^A-Za-z0-9-]", "-"),
                        context.ports().random().nextLong());
        List<JobTopology.Input> inputs = new ArrayList<>();
        for (Stage<?, ?> stage : context.job().stages()) {
            String topic = topics.inputOf(stage);
            Log.TopicInfo info = found.apply(topic);
            List<Integer> awaits = context.job().awaitedBy(stage).stream()
                    .map(context.job().stages()::indexOf)
                    .toList();
            inputs.add(new JobTopology.Input(
                    stage.name(),
                    topic,
                    info.partitions(),
                    stage.onTimer() != null,
                    InputState.of(info.id()).withAwaits(awaits)));
        }
        List<JobTopology.Topic> outputs = topics.outputsOf(context.job()).stream()
                .map(topic -> new JobTopology.Topic(topic, found.apply(topic).partitions()))
                .toList();
        String chosen = context.state().chosenInstance().orElse(instance);
        boolean hasInternalTopic = context.job().stages().stream().anyMatch(Stage::isInternal);
        return new JobTopology(
                chosen,
                inputs,
                outputs,
                hasInternalTopic ? ProducerTags.forJob(chosen) : ProducerTags.NONE,
                featureLevel,
                featureLevel >= Feature.CREATION_TIME.level()
                        ? context.ports().loop().wallMillis()
                        : 0);
    }

    private static JobTopology withBacklogs(LeaderContext context, JobTopology layout, List<Log.Extent> extents) {
        JobTopology result = layout;
        for (int stage = 0; stage < layout.inputs().size(); stage++) {
            if (!context.job().stages().get(stage).isInternal()) {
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

    /** Not for a job from a savepoint, whose joins have a watermark already. */
    private static JobTopology withVersionLoads(LeaderContext context, JobTopology layout) {
        JobTopology result = layout;
        for (int stage = 0; stage < layout.inputs().size(); stage++) {
            boolean loads = layout.has(Feature.VERSION_LOADS)
                    && context.job().stages().get(stage).readsVersions();
            result = result.with(stage, layout.inputs().get(stage).state().withLoadsVersions(loads));
        }
        return result;
    }

    private static void create(LeaderContext context, JobTopology layout, List<Log.Extent> extents) {
        List<Long> offsets = new ArrayList<>();
        for (Log.Extent extent : extents) {
            // What an internal topic holds already was written by an earlier job of the same name.
            boolean internal =
                    context.job().stages().get(layout.stageOf(offsets.size())).isInternal();
            offsets.add(layout.preloadOf(offsets.size())
                    .map(TableLoad.Preload::startOffset)
                    .orElse(internal ? extent.end() : extent.start()));
        }
        layout.inputs()
                .forEach(input -> LOG.info(
                        "Creating {} on {} partitions of {}", layout.instance(), input.partitions(), input.topic()));
        context.decisions().decide(new ControlEvent.Created(layout, offsets));
        for (int stage = 0; stage < layout.inputs().size(); stage++) {
            if (!context.job().stages().get(stage).isInternal()) {
                List<InputState.Position> unread = layout.partitionsOf(stage)
                        .mapToObj(partition ->
                                new InputState.Position(layout.locate(partition).index(), offsets.get(partition)))
                        .toList();
                context.decisions()
                        .decide(new ControlEvent.InputChanged(
                                stage, layout.inputs().get(stage).state().withUnread(unread)));
            }
        }
    }

    private static <T> void askEach(
            LeaderContext context,
            int count,
            BiConsumer<Integer, Consumer<Result<T>>> question,
            Consumer<List<T>> then) {
        TreeMap<Integer, T> answers = new TreeMap<>();
        IntStream.range(0, count)
                .forEach(i -> new Backoff(context.ports().loop())
                        .<T>persist(
                                answer -> question.accept(i, context.obstacle().watching("create the job", answer)),
                                answer -> {
                                    answers.put(i, answer);
                                    if (answers.size() == count) {
                                        then.accept(List.copyOf(answers.values()));
                                    }
                                }));
    }
}
