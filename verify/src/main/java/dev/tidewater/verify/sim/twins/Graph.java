package dev.tidewater.verify.sim.twins;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Table;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.engine.controller.graph.Orders;
import dev.tidewater.engine.controller.starts.InputStarts;
import dev.tidewater.engine.controller.starts.StartAt;
import dev.tidewater.verify.sim.world.Dice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * One version of a recipe's job. Beside the recipe's steps it echoes every use, by a detour that changes nothing. Versions differ in that
 * detour and in the name of their source, so they all have the same right answers.
 */
record Graph(Recipe recipe, Extra extra, Partitioner partitioner, int version, Detour detour, String source) {
    static final Output<String, String> RESULTS = Output.appends("results", Codecs.STRING, Codecs.STRING);
    static final Output<String, String> ECHOES = Output.appends("echoes", Codecs.STRING, Codecs.STRING);
    static final Output<String, String> CHOICES = Output.appends("choices", Codecs.STRING, Codecs.STRING);
    static final Output<String, String> SILENCES = Output.appends("silences", Codecs.STRING, Codecs.STRING);
    static final String LATE = "late";
    private static final Aggregate<String, Long> SUM = Aggregate.sum(Step::amountOf);
    private static final Aggregate<String, Long> UNMERGED_SUM =
            Aggregate.of(Codecs.LONG, () -> 0L, (sum, text) -> sum + Step.amountOf(text));
    private static final BroadcastTable<String, String> TARIFFS =
            new BroadcastTable<>(Script.TARIFFS, Codecs.STRING, Codecs.STRING);

    /** With no detour, the echoes come from behind these steps, where records wait for their turns. So a change moves them to another stage. */
    private static final List<Step> UNCHANGING_START = List.of(Step.REKEY, Step.PASS);

    enum Detour {
        NONE,
        STAGE,
        JOIN
    }

    Graph next(Dice dice) {
        List<Detour> others =
                Stream.of(Detour.values()).filter(other -> other != detour).toList();
        boolean sourceHasNoState = Set.of(
                        Step.REKEY,
                        Step.JOIN_AS_OF,
                        Step.INTERVAL_JOIN,
                        Step.JOIN,
                        Step.ERASED_REDUCE,
                        Step.ERASED_WINDOW)
                .contains(recipe.steps().getFirst());
        String nextSource = sourceHasNoState && dice.chance(0.3) ? Script.USES + (version + 1) : source;
        return new Graph(recipe, extra, partitioner, version + 1, dice.pick(others), nextSource);
    }

    /** The options of the upgrade from an earlier version. */
    Orders ordersAfter(Graph earlier) {
        List<String> drops = new ArrayList<>(earlier.stageNames());
        drops.removeAll(stageNames());
        InputStarts starts = source.equals(earlier.source)
                ? InputStarts.NONE
                : new InputStarts(Map.of(Script.USES, new StartAt.Resume()), Optional.empty());
        return new Orders(String.valueOf(version), version, drops, starts);
    }

    Job job() {
        Pipeline pipeline = new Pipeline();
        EventTime<String> time =
                recipe.traffic().allowsLateness() ? byField().allowingLateness(Script.ALLOWED_LATENESS) : byField();
        Stage.Builder<String, String> input = reading(Script.USES, source);
        Flow<String, String> uses = pipeline.from(recipe.traffic().hasEventTime() ? input.eventTime(time) : input)
                .filter(Script::counts);
        Flow<String, String> flow = uses;
        Flow<String, String> lastUnchanged = uses;
        boolean isRekeyed = false;
        for (int i = 0; i < recipe.steps().size(); i++) {
            Step step = recipe.steps().get(i);
            if (step == Step.BROADCAST_LOOKUP) {
                flow = flow.join(TARIFFS, _ -> Script.TARIFFS, Step::joined)
                        .filter(text -> !text.startsWith(Step.ALARM));
            } else if (step == Step.UNMERGED_WINDOW && recipe.before(i).endsWith(Step.PASS)) {
                flow = updates("step" + i, flow.chained(), UNMERGED_SUM);
            } else if (step != Step.REKEY) {
                KeyedFlow<String, String> keyed = isRekeyed
                        ? flow.keyBy(Step::newKeyOf, Codecs.STRING, Codecs.STRING)
                        : flow.byKey(Codecs.STRING);
                flow = attach(i, keyed, pipeline);
            }
            if (step == Step.BROADCAST_LOOKUP
                    || (step == Step.JOIN && !recipe.traffic().hasSoundSenders())) {
                int index = i;
                flow.map(joined -> Choices.report(index, joined)).to(CHOICES);
            }
            isRekeyed = step == Step.REKEY;
            if (recipe.has(Step.BROADCAST_LOOKUP)
                    && recipe.steps().subList(0, i + 1).equals(UNCHANGING_START)) {
                lastUnchanged = flow;
            }
        }
        if (isRekeyed) {
            flow.to(RESULTS, Step::newKeyOf);
        } else {
            flow.to(RESULTS);
        }
        new ExtraGraph(this, pipeline).attachTo(flow);
        afterDetour(detour == Detour.NONE ? lastUnchanged : uses, pipeline).to(ECHOES);
        return pipeline.job();
    }

    /** The stages that have a plain join. */
    List<String> joins() {
        return job().stages().stream()
                .filter(stage -> stage.tableLookup() != null)
                .map(Stage::name)
                .toList();
    }

    private List<String> stageNames() {
        return job().stages().stream().map(Stage::name).toList();
    }

    private Flow<String, String> afterDetour(Flow<String, String> uses, Pipeline pipeline) {
        String name = "detour" + version;
        return switch (detour) {
            case NONE -> uses;
            case STAGE ->
                uses.keyBy(Step::newKeyOf, Codecs.STRING, Codecs.STRING).reduce(name, (_, use) -> use);
            case JOIN ->
                uses.byKey(Codecs.STRING).join(name, pipeline.table(readingFor(name, Script.NOTES)), (use, _) -> use);
        };
    }

    private Flow<String, String> attach(int index, KeyedFlow<String, String> flow, Pipeline pipeline) {
        Step step = recipe.steps().get(index);
        String name = "step" + index;
        return switch (step) {
            case REKEY, BROADCAST_LOOKUP -> throw new IllegalArgumentException(step + " has no state");
            case JOIN ->
                flow.join(
                        name,
                        pipeline.table(
                                recipe.traffic().hasEventTime()
                                        ? timedByStamps(name, Script.PLANS)
                                        : readingFor(name, Script.PLANS)),
                        Step::joined);
            case JOIN_AS_OF -> flow.joinAsOf(name, versions(name, Script.RATES, pipeline), Step::joined);
            case INTERVAL_JOIN ->
                flow.intervalJoin(
                        name,
                        pipeline.from(readingFor(name, Script.PAYMENTS).eventTime(byField()))
                                .byKey(),
                        Step.GAP.negated(),
                        Step.WINDOW,
                        (text, payment) -> Step.joined(text, Optional.of(payment)));
            case REDUCE -> flow.reduce(name, Step::reduced);
            case REDUCE_IN_TIME_ORDER -> flow.inTimeOrder().reduce(name, Step::reduced);
            case ERASED_REDUCE ->
                flow.erasedBy(versions(name, Script.CUSTOMERS, pipeline)).reduce(name, Step::reduced);
            case TUMBLING_WINDOW -> totals(name, flow, Windows.tumbling(Step.WINDOW));
            case SLIDING_WINDOW -> totals(name, flow, Windows.sliding(Step.WINDOW, Step.SLIDE));
            case SESSION -> totals(name, flow, Windows.session(Step.GAP));
            case UPDATING_WINDOW -> updates(name, flow, SUM);
            case UNMERGED_WINDOW -> updates(name, flow, UNMERGED_SUM);
            case ERASED_WINDOW -> updates(name, flow.erasedBy(versions(name, Script.CUSTOMERS, pipeline)), SUM);
            case PASS -> Functions.pass(name, flow);
            case LATENESS_FLAG -> Functions.latenessFlag(name, flow);
            case WINDOW_BY_TIMERS -> Functions.windowByTimers(name, flow);
            case SESSION_BY_TIMERS -> Functions.sessionByTimers(name, flow);
            case EXPIRING_STATE -> Functions.expiringState(name, flow);
            case REMINDER -> Functions.reminder(name, flow);
            case WATCHDOG -> Functions.watchdog(name, index, recipe.raisesAlarms(index), flow);
        };
    }

    private static Flow<String, String> totals(String name, KeyedFlow<String, String> flow, Windows windows) {
        return flow.window(windows)
                .aggregate(name, SUM)
                .map(window -> Step.total(window.startMillis(), window.value()));
    }

    private static Flow<String, String> updates(
            String name, KeyedFlow<String, String> flow, Aggregate<String, Long> sum) {
        return flow.window(Windows.tumbling(Step.WINDOW))
                .withUpdates()
                .aggregate(name, sum)
                .map(update -> Step.total(update.startMillis(), update.value()) + "/" + update.revision());
    }

    private Table<String, String> versions(String operator, String topic, Pipeline pipeline) {
        Stage.Builder<String, String> rows = timedByStamps(operator, topic);
        return pipeline.table(recipe.acceptsCompaction() ? rows.acceptingCompaction() : rows);
    }

    Stage.Builder<String, String> timedByStamps(String operator, String topic) {
        return readingFor(operator, topic)
                .eventTime(EventTime.<String>ofRecords(Duration.ZERO).lateTo(LATE));
    }

    static EventTime<String> byField() {
        return EventTime.<String>of(Script::timeOf, Script.DISORDER).lateTo(LATE);
    }

    Stage.Builder<String, String> readingFor(String operator, String topic) {
        return reading(topic, topic + "-of-" + operator);
    }

    private Stage.Builder<String, String> reading(String topic, String stage) {
        return Job.reading(topic, Codecs.STRING, Codecs.STRING).named(stage).partitionedBy(partitioner);
    }
}
