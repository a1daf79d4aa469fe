package dev.tidewater.engine.controller;

import dev.tidewater.api.Stage;
import dev.tidewater.engine.controller.graph.Orders;
import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.savepoints.Applicants;
import dev.tidewater.engine.controller.savepoints.KeptHomes;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.controller.savepoints.Restoration;
import dev.tidewater.engine.controller.savepoints.SharedRewrite;
import dev.tidewater.engine.controller.starts.InputStarts;
import dev.tidewater.engine.controller.starts.InputSurvey;
import dev.tidewater.engine.controller.storage.Site;
import dev.tidewater.engine.controller.tables.InputProbe;
import dev.tidewater.engine.port.ProducerTags;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.TableLoad;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.engine.storage.schema.CanonicalKeys;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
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
            Orders orders,
            int featureLevel,
            boolean followsGrowth,
            Applicants applicants,
            Consumer<String> onWaiting,
            Runnable then) {
        if (context.state().isCreated()) {
            then.run();
            return;
        }
        Consumer<String> refuse = why -> origin.ifPresentOrElse(
                it -> it.onRefused().accept("the job cannot start: " + why),
                () -> onWaiting.accept(Client.REFUSES + ": " + why));
        InputProbe probe = new InputProbe(context, site.topicsWithOldRows(), onWaiting, refuse);
        InputSurvey survey = new InputSurvey(context.ports(), context.topics(), context.job(), context.obstacle());
        survey.describe((inputs, outputs) -> layOut(context, featureLevel, orders, inputs, outputs), found -> {
            if (origin.isPresent()) {
                Restoration.create(
                        context,
                        site,
                        origin.get(),
                        orders.starts(),
                        new KeptHomes(context.job(), found.layout(), found.extents(), followsGrowth),
                        probe,
                        new SharedRewrite.Crew(applicants, onWaiting),
                        then);
                return;
            }
            survey.place(
                    found,
                    orders.starts(),
                    _ -> true,
                    refuse,
                    placed -> probe.prepare(placed.layout(), placed.extents(), placed::readsAllOf, prepared -> {
                        create(context, survey, orders.starts(), placed, prepared);
                        then.run();
                    }));
        });
    }

    private static JobTopology layOut(
            LeaderContext context,
            int featureLevel,
            Orders orders,
            List<JobTopology.Input> inputs,
            List<JobTopology.Topic> outputs) {
        String instance = "%s-%016x"
                .formatted(
                        context.topics().job().replaceAll("[^A-Za-z0-9-]", "-"),
                        context.ports().random().nextLong());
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
                        : 0,
                Optional.of(new JobTopology.Graph(orders.graphVersion(), 0))
                        .filter(graph -> graph.version() > 1 && featureLevel >= Feature.GRAPH_CHANGES.level()),
                featureLevel >= Feature.CANONICAL_KEYS.level() && CanonicalKeys.canBeWrittenBy(context.job()));
    }

    private static void create(
            LeaderContext context,
            InputSurvey survey,
            InputStarts starts,
            InputSurvey.Found placed,
            JobTopology prepared) {
        JobTopology layout = prepared;
        for (int stage = 0; stage < prepared.inputs().size(); stage++) {
            layout = layout.with(stage, survey.begin(prepared, stage));
        }
        List<Long> offsets = prepared.ids()
                .all()
                .mapToObj(id -> prepared.preloadOf(id)
                        .map(TableLoad.Preload::startOffset)
                        .orElse(placed.offsets().get(id)))
                .toList();
        layout.inputs()
                .forEach(input -> LOG.info(
                        "Creating {} on {} partitions of {}", prepared.instance(), input.partitions(), input.topic()));
        context.decisions().decide(new ControlEvent.Created(layout, offsets));
        InputSurvey.Found created = new InputSurvey.Found(layout, placed.extents(), offsets);
        for (int stage = 0; stage < layout.inputs().size(); stage++) {
            List<InputState.Position> unread = survey.unreadOf(created, starts, stage);
            if (!unread.isEmpty()) {
                context.decisions()
                        .decide(new ControlEvent.InputChanged(
                                stage, layout.inputs().get(stage).state().withUnread(unread)));
            }
        }
    }
}
