package dev.tidewater.engine.controller.graph;

import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.starts.InputSurvey;
import dev.tidewater.engine.controller.tables.MovedLookups;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.ProducerTags;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.schema.GraphDiff;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.time.WatermarkRule;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A graph that is ready to take the place of the job's. It lacks only what cannot be known until the job has stopped. */
record NextGraph(Job job, JobSchema schema, int version, GraphDiff diff, InputSurvey.Found fresh) {

    /** @param state must have a complete drain */
    ControlEvent.GraphChanged takeOver(ControlState state) {
        JobTopology old = state.layout();
        List<JobTopology.Input> inputs = new ArrayList<>();
        List<Checkpoint> starts = new ArrayList<>();
        MovedLookups lookups =
                new MovedLookups(old, state.graph().drain().orElseThrow().closings());
        int nextId = old.ids().count();
        for (int stage = 0; stage < job.stages().size(); stage++) {
            JobTopology.Input input = fresh.layout().inputs().get(stage);
            int was = diff.ownerOfRangesFor(input.stage()).map(old::numberOf).orElse(-1);
            if (was >= 0) {
                inputs.add(keep(old.inputs().get(was), input)
                        .named(input.stage())
                        .placedAt(old.partitionOf(was, 0), input.timers()));
                continue;
            }
            NewInput added = newInput(stage, state);
            inputs.add(added.input().placedAt(nextId, input.timers()));
            Stage<?, ?> code = job.stages().get(stage);
            long first = firstWatermarkOf(code, state);
            boolean keepsTime = code.eventTime() != null && diff.replacements().resumes(code.name());
            LongUnaryOperator watermark = closing -> keepsTime ? Math.max(closing, first) : first;
            for (int index = 0; index < added.input().partitions(); index++) {
                Epoch epoch = new Epoch(state.nextEpoch() + starts.size());
                Checkpoint start = added.startOf(index, epoch, Range.whole(nextId++), watermark);
                starts.add(lookups.passTo(job, code, start, this::goesOn));
            }
        }
        int droppedIds =
                nextId - inputs.stream().mapToInt(JobTopology.Input::partitions).sum();
        JobTopology layout = new JobTopology(
                old.instance(),
                inputs,
                outputsAfter(old, inputs),
                producerTagAfter(old),
                old.featureLevel(),
                old.createdMillis(),
                Optional.of(new JobTopology.Graph(version, droppedIds)),
                old.hasCanonicalKeys(),
                old.until());
        return new ControlEvent.GraphChanged(layout, starts, state.provenance().carriedOverTo(schema));
    }

    private boolean goesOn(Stage<?, ?> input) {
        return diff.ownerOfRangesFor(input.name()).isPresent()
                || diff.replacements().resumes(input.name());
    }

    /** The offsets of a dropped stage mean nothing in a topic that has been created again. */
    private NewInput newInput(int stage, ControlState state) {
        JobTopology old = state.layout();
        JobTopology.Input input = fresh.layout().inputs().get(stage);
        List<Long> offsets = fresh.layout()
                .partitionsOf(stage)
                .mapToObj(fresh.offsets()::get)
                .toList();
        int was = diff.replacements()
                .predecessorOf(input.stage())
                .map(old::numberOf)
                .orElse(-1);
        if (was < 0
                || old.inputs()
                        .get(was)
                        .state()
                        .topicId()
                        .contradicts(input.state().topicId())) {
            return new NewInput(input, offsets, Map.of());
        }
        JobTopology.Input replaced = old.inputs().get(was);
        Map<Integer, List<Checkpoint>> closings = state.graph().drain().orElseThrow().closings().stream()
                .filter(part -> old.stageOf(part.range().partition()) == was)
                .collect(Collectors.groupingBy(
                        part -> old.ids().indexOf(part.range().partition())));
        if (diff.replacements().resumes(input.stage())) {
            return new NewInput(laidOutAs(replaced, input, keep(replaced, input).state()), List.of(), closings);
        }
        if (!replaced.history().hasGrown()) {
            return new NewInput(input, offsets, closings);
        }
        InputState grown = input.state()
                .withGrowths(replaced.state().growths())
                .withPendingCuts(replaced.state().pendingCuts())
                .withCountsKnownUpTo(replaced.state().countsKnownUpTo())
                .withCountUsedByAll(replaced.state().countUsedByAll());
        return new NewInput(laidOutAs(replaced, input, grown), offsets, closings);
    }

    /** In a topic that has grown, only ranges with the same homes can tell which records the closing offsets stand for. */
    private static JobTopology.Input laidOutAs(JobTopology.Input replaced, JobTopology.Input fresh, InputState state) {
        return new JobTopology.Input(fresh.stage(), fresh.topic(), replaced.partitions(), fresh.timers(), state)
                .in(replaced.logs());
    }

    /** A stage that is at work does not wait for a new table. The join holds its records until the table has caught up. */
    private static JobTopology.Input keep(JobTopology.Input old, JobTopology.Input fresh) {
        return old.state().awaits().isEmpty()
                ? old
                : old.with(old.state().withAwaits(fresh.state().awaits()));
    }

    /** Events that would be late in a kept stage must be late at their source, which has a place for them. */
    private long firstWatermarkOf(Stage<?, ?> stage, ControlState state) {
        if (stage.eventTime() == null) {
            return WatermarkRule.NONE;
        }
        List<Long> watermarks = state.graph().drain().orElseThrow().watermarks();
        return diff.keptAfter(stage.name()).stream()
                .mapToLong(kept -> watermarks.get(state.layout().numberOf(kept)))
                .max()
                .orElse(WatermarkRule.NONE);
    }

    /** An output keeps the number of partitions that its keys are spread over. A topic between stages has those that its stage reads. */
    private List<JobTopology.Topic> outputsAfter(JobTopology old, List<JobTopology.Input> inputs) {
        return fresh.layout().outputs().stream()
                .map(output -> IntStream.range(0, inputs.size())
                        .filter(stage -> job.stages().get(stage).isInternal())
                        .mapToObj(inputs::get)
                        .filter(input -> input.topic().equals(output.name()))
                        .findFirst()
                        .map(input -> new JobTopology.Topic(input.topic(), input.usedPartitions()))
                        .or(() -> old.findOutput(output.name()))
                        .orElse(output))
                .toList();
    }

    /** A job gets its tag with its first internal topic. */
    private int producerTagAfter(JobTopology old) {
        boolean hadNone = old.inputs().stream()
                .noneMatch(input -> old.findOutput(input.topic()).isPresent());
        return hadNone && job.stages().stream().anyMatch(Stage::isInternal)
                ? ProducerTags.forJob(old.instance())
                : old.producerTag();
    }
}
