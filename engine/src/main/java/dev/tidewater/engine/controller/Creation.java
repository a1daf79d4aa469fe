package dev.tidewater.engine.controller;

import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.controller.graph.Orders;
import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.savepoints.Applicants;
import dev.tidewater.engine.controller.savepoints.KeptHomes;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.controller.savepoints.Restoration;
import dev.tidewater.engine.controller.savepoints.SharedRewrite;
import dev.tidewater.engine.controller.starts.EndOrder;
import dev.tidewater.engine.controller.starts.EndSurvey;
import dev.tidewater.engine.controller.starts.InputStarts;
import dev.tidewater.engine.controller.starts.InputSurvey;
import dev.tidewater.engine.controller.storage.Site;
import dev.tidewater.engine.controller.tables.InputProbe;
import dev.tidewater.engine.port.BoundedLog;
import dev.tidewater.engine.port.ProducerTags;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.TableLoad;
import dev.tidewater.engine.protocol.Until;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.engine.storage.schema.CanonicalKeys;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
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
            Orders orders,
            BoundedLog bounds,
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
        Consumer<InputSurvey.Found> begin = found -> {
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
                        obstacleToEnding(context.job(), prepared).ifPresentOrElse(refuse, () -> {
                            create(context, survey, orders.starts(), placed, prepared);
                            then.run();
                        });
                    }));
        };
        findEnd(context, survey, orders, featureLevel, refuse, until -> {
            // From here on every start, savepoint and table is judged by the topics as the job will see them.
            until.ifPresent(it -> bounds.endingAt(it.endsByTopic()));
            survey.describe((inputs, outputs) -> layOut(context, featureLevel, orders, until, inputs, outputs), begin);
        });
    }

    private static void findEnd(
            LeaderContext context,
            InputSurvey survey,
            Orders orders,
            int featureLevel,
            Consumer<String> refuse,
            Consumer<Optional<Until>> then) {
        if (orders.until().isEmpty()) {
            then.accept(Optional.empty());
            return;
        }
        EndOrder order = orders.until().get();
        EndSurvey ends = new EndSurvey(context.ports(), context.job(), survey, order, refuse);
        order.obstacleIn(context.job(), orders.starts())
                .or(() -> order.obstacleAt(
                        context.job(), featureLevel, context.ports().log().nowMillis()))
                .ifPresentOrElse(refuse, () -> ends.find(until -> then.accept(Optional.of(until))));
    }

    /** The times of a preload file's records are never read, so those from after the end could not be left out. */
    private static Optional<String> obstacleToEnding(Job job, JobTopology layout) {
        return IntStream.range(0, layout.inputs().size())
                .filter(stage -> layout.until().flatMap(Until::millis).isPresent()
                        && !layout.inputs().get(stage).state().preloads().isEmpty()
                        && !Until.needsEveryRow(job, job.stages().get(stage)))
                .mapToObj(stage -> "--until cannot end the table "
                        + layout.inputs().get(stage).topic()
                        + " at a time, since its topic has gained partitions. End the job at offsets")
                .findFirst();
    }

    private static JobTopology layOut(
            LeaderContext context,
            int featureLevel,
            Orders orders,
            Optional<Until> until,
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
                context.ports().loop().wallMillis(),
                Optional.of(new JobTopology.Graph(orders.graphVersion(), 0)).filter(graph -> graph.version() > 1),
                featureLevel >= Feature.CANONICAL_KEYS.level() && CanonicalKeys.canBeWrittenBy(context.job()),
                until);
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
