package dev.tidewater.engine.controller.remedies;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.keyspace.PreloadOffsets;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.protocol.AppliedRemedy;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.HungCall;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.SourceStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Handles {@link Remedy.ResetInput}. It touches only partitions that cannot be read on from where the job is. */
final class InputResetter {
    /** What has become of a partition. */
    private enum Loss {
        RECREATED,
        TRUNCATED,
        TRIMMED
    }

    private record Target(int partition, Loss loss) {}

    /** @param end the one that was asked for, unless offsets are given */
    private record Bounds(Log.Extent extent, long end) {}

    private final LeaderContext context;
    private final ControlState state;
    private final InputResets resets;
    private final TombstoneWatch tombstones;

    InputResetter(LeaderContext context, InputResets resets, TombstoneWatch tombstones) {
        this.context = context;
        this.state = context.state();
        this.resets = resets;
        this.tombstones = tombstones;
    }

    void assess(Remedy.ResetInput request, PendingAssessment then) {
        List<String> stages =
                state.layout().inputs().stream().map(JobTopology.Input::stage).toList();
        int stage = request.stage().isEmpty() && stages.size() == 1 ? 0 : stages.indexOf(request.stage());
        if (stage < 0) {
            then.accept(new Assessment.Refused("name one of the job's stages: " + String.join(", ", stages)));
            return;
        }
        context.ports().log().describeTopic(inputOf(stage).topic(), then.guarding(result -> {
            switch (result) {
                case Result.Ok<Log.TopicInfo>(Log.TopicInfo topic) -> measure(request, stage, topic, then);
                case Result.Failed<Log.TopicInfo> failed -> then.accept(new Assessment.Refused(failed.detail()));
            }
        }));
    }

    private void measure(Remedy.ResetInput request, int stage, Log.TopicInfo topic, PendingAssessment then) {
        JobTopology.Input input = inputOf(stage);
        List<Target> targets = targetsOf(request, stage, topic);
        if (request.pastGaps()) {
            tombstones.assessPassingGaps(
                    stage, targets.stream().anyMatch(target -> target.loss() == Loss.TRIMMED), then);
            return;
        }
        Optional<String> refusal = partitionCountRefusal(stage, topic).or(() -> refusal(request, input, targets));
        if (refusal.isPresent()) {
            then.accept(new Assessment.Refused(refusal.get()));
            return;
        }
        Map<Target, Result<Bounds>> extents = new HashMap<>();
        for (Target target : targets) {
            findBounds(
                    new Partition(input.topic(), target.partition(), topic.id()),
                    request.latest(),
                    then.guarding(extent -> {
                        extents.put(target, extent);
                        if (extents.size() == targets.size()) {
                            boolean unchanged = inputOf(stage)
                                    .state()
                                    .resets()
                                    .equals(input.state().resets());
                            then.accept(
                                    unchanged
                                            ? judge(request, stage, topic.id(), targets, extents)
                                            : new Assessment.Refused(
                                                    "the input has just been reset; look at the status again"));
                        }
                    }));
        }
    }

    /** The latest is the stable end. The high watermark would cut off the first records of a transaction that is open. */
    private void findBounds(Partition partition, boolean latest, Consumer<Result<Bounds>> then) {
        Log log = context.ports().log();
        log.extent(partition, result -> {
            if (latest && result instanceof Result.Ok<Log.Extent>(Log.Extent extent)) {
                log.findStableEnd(
                        partition,
                        stable -> then.accept(
                                stable.map(end -> new Bounds(extent, Math.clamp(end, extent.start(), extent.end())))));
            } else {
                then.accept(result.map(extent -> new Bounds(extent, extent.start())));
            }
        });
    }

    private List<Target> targetsOf(Remedy.ResetInput request, int stage, Log.TopicInfo topic) {
        JobTopology.Input input = inputOf(stage);
        List<Target> targets = new ArrayList<>();
        for (int partition = 0; partition < input.usedPartitions(); partition++) {
            boolean meant =
                    request.offsets().isEmpty() || offsetIn(request, partition).isPresent();
            if (topic.id().contradicts(input.state().topicId())) {
                targets.add(new Target(partition, Loss.RECREATED));
            } else if (meant && input.state().truncated().contains(partition)) {
                targets.add(new Target(partition, Loss.TRUNCATED));
            } else if (meant
                    && resets.rangesOf(stage, partition).stream()
                            .anyMatch(range -> range.reading().isTrimmed())) {
                targets.add(new Target(partition, Loss.TRIMMED));
            }
        }
        return targets;
    }

    /** The job keeps to the first partitions of a topic between stages, so there it does no harm to have more. */
    private Optional<String> partitionCountRefusal(int stage, Log.TopicInfo topic) {
        JobTopology.Input input = inputOf(stage);
        boolean internal = context.job().stages().get(stage).isInternal();
        boolean fits = internal
                ? topic.partitions() >= input.topicPartitions()
                : topic.partitions() == input.topicPartitions();
        if (fits || !topic.id().contradicts(input.state().topicId())) {
            return Optional.empty();
        }
        String wayOut = internal
                ? "Add partitions until it has as many, and look at the status again"
                : "Create it with as many, or take a savepoint and start a new job from that with --fresh-input";
        return Optional.of("the new topic " + input.topic() + " has " + topic.partitions()
                + " partitions, and the job's keys are spread over " + input.topicPartitions() + ". " + wayOut);
    }

    private static Optional<String> refusal(Remedy.ResetInput request, JobTopology.Input input, List<Target> targets) {
        if (targets.isEmpty()) {
            return Optional.of(
                    "no range is blocked because " + (request.offsets().isEmpty() ? "topic " : "those partitions of ")
                            + input.topic() + " lost records or was created again");
        }
        List<Integer> wanted = targets.stream().map(Target::partition).toList();
        List<Integer> given = request.offsets().stream()
                .map(InputState.Position::partition)
                .sorted()
                .toList();
        return given.isEmpty() || given.equals(wanted)
                ? Optional.empty()
                : Optional.of("give one offset for each of the partitions " + wanted + " of " + input.topic()
                        + ", which are blocked, and for no other");
    }

    private Assessment judge(
            Remedy.ResetInput request,
            int stage,
            TopicId topicId,
            List<Target> targets,
            Map<Target, Result<Bounds>> extents) {
        JobTopology.Input input = inputOf(stage);
        if (resets.mustWait()) {
            return new Assessment.Refused("a savepoint is being taken; wait for it, or delete it");
        }
        List<InputState.Reset> moves = new ArrayList<>();
        StringJoiner text = new StringJoiner("\n");
        for (Target target : targets) {
            Partition partition = new Partition(input.topic(), target.partition());
            Result<Bounds> answer = Objects.requireNonNull(extents.get(target));
            if (!(answer instanceof Result.Ok<Bounds>(Bounds(Log.Extent extent, long end)))) {
                return new Assessment.Refused(((Result.Failed<Bounds>) answer).detail() + "; try again");
            }
            List<SourceStatus> ranges = resets.rangesOf(stage, target.partition());
            if (ranges.isEmpty()) {
                return new Assessment.Refused(
                        "some range of " + partition + " is waiting for an owner; try again when it has one");
            }
            long to = offsetIn(request, target.partition()).orElse(end);
            if (to < extent.start() || to > extent.end()) {
                return new Assessment.Refused(partition + " runs from offset " + extent.start() + " to " + extent.end()
                        + ", so it cannot be read from " + to);
            }
            moves.add(
                    switch (target.loss()) {
                        case RECREATED -> resets.of(target.partition(), 0, Long.MAX_VALUE, to);
                        case TRUNCATED -> resets.of(target.partition(), to, Long.MAX_VALUE, to);
                        case TRIMMED -> resets.of(target.partition(), 0, to, to);
                    });
            text.add(partition + ": " + cost(target.loss(), ranges, extent, to));
        }
        text.add("All state is kept, and so are watermarks, so events that are older than those are late.");
        return new Assessment.Possible(text.toString(), () -> {
            dropSkipsAndHangs(input, moves);
            resets.decide(stage, topicId, moves, false, "reset input " + input.topic());
        });
    }

    private static String cost(Loss loss, List<SourceStatus> ranges, Log.Extent extent, long to) {
        LongSummaryStatistics reached = ranges.stream()
                .mapToLong(SourceStatus::offset)
                .map(PreloadOffsets::shown)
                .summaryStatistics();
        String some = ranges.size() > 1 ? ", for the keys that have not passed them" : "";
        return switch (loss) {
            case RECREATED ->
                "whatever the deleted topic had from offset " + reached.getMin() + " on is never processed" + some
                        + ". The new one is read from offset " + to
                        + (to > extent.start() ? ", so its " + offsets(extent.start(), to) + " are skipped." : ".");
            case TRIMMED ->
                offsets(reached.getMin(), to) + " are never processed" + some
                        + (to > extent.start()
                                ? ", although Kafka still has those from " + extent.start() + " on."
                                : ".");
            case TRUNCATED ->
                "the job had come to offset " + reached.getMax() + ", and keys that are past " + to
                        + " go back to there. The records that Kafka" + " lost stay in the state. Any from offset " + to
                        + " on that it did not lose are processed a second time, and any new ones before it are skipped.";
        };
    }

    private static String offsets(long from, long until) {
        return "offsets " + from + " to " + (until - 1);
    }

    /**
     * A skip or a hung call at an offset that is to be read anew would hit another record. That can be any offset of a partition that
     * has lost its tail, since nobody knows for sure where the loss began.
     */
    private void dropSkipsAndHangs(JobTopology.Input input, List<InputState.Reset> moves) {
        Map<Integer, Long> dropBelow = new HashMap<>();
        moves.forEach(move -> dropBelow.put(move.partition(), move.until()));
        Predicate<CallSite> isReadAnew = site -> site.stage().equals(input.stage())
                && !site.isTimer()
                && site.offset() < dropBelow.getOrDefault(site.partition().index(), 0L);
        for (AppliedRemedy applied : state.remedies().standing()) {
            if (applied.remedy() instanceof Remedy.SkipRecord skip && isReadAnew.test(skip.site())) {
                context.decisions().decide(new ControlEvent.RemedySpent(applied.nonce()));
            }
        }
        for (CallSite site : state.hungCalls().stream()
                .map(HungCall::site)
                .filter(isReadAnew)
                .toList()) {
            context.decisions().decide(new ControlEvent.HangCleared(site));
        }
    }

    private static Optional<Long> offsetIn(Remedy.ResetInput request, int partition) {
        return request.offsets().stream()
                .filter(position -> position.partition() == partition)
                .map(InputState.Position::offset)
                .findFirst();
    }

    private JobTopology.Input inputOf(int stage) {
        return state.layout().inputs().get(stage);
    }
}
