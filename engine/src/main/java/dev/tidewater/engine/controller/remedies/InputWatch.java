package dev.tidewater.engine.controller.remedies;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.SourceStatus;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs what workers find out about their inputs, and moves a new job's start along with its input's retention. That needs
 * no confirmation: the job was to start at the earliest record, and has consumed none.
 */
final class InputWatch {
    private static final Logger LOG = LoggerFactory.getLogger(InputWatch.class);

    private final LeaderContext context;
    private final ControlState state;
    private final InputResets resets;
    private int questions;

    InputWatch(LeaderContext context, InputResets resets) {
        this.context = context;
        this.state = context.state();
        this.resets = resets;
    }

    void tick() {
        resets.reportedTruncated().forEach(this::logTruncated);
        for (int stage = 0; stage < state.layout().inputs().size(); stage++) {
            if (!inputOf(stage).unread().isEmpty()) {
                logBegun(stage);
                findNewStarts(stage);
            }
        }
    }

    private void logTruncated(int partition) {
        int stage = state.layout().stageOf(partition);
        int index = state.layout().locate(partition).index();
        InputState input = inputOf(stage);
        if (!input.truncated().contains(index)) {
            List<Integer> truncated =
                    Stream.concat(input.truncated().stream(), Stream.of(index)).toList();
            context.decisions().decide(new ControlEvent.InputChanged(stage, input.withTruncated(truncated)));
        }
    }

    /** Any read begins a partition, though it found nothing or nothing of it is committed. What it holds from then on must not be lost silently. */
    private void logBegun(int stage) {
        InputState input = inputOf(stage);
        List<InputState.Position> unread = input.unread().stream()
                .filter(start -> resets.rangesOf(stage, start.partition()).stream()
                        .noneMatch(range ->
                                range.offset() > start.offset() || range.reading() == RangeStatus.Reading.WELL))
                .toList();
        if (unread.size() < input.unread().size()) {
            context.decisions().decide(new ControlEvent.InputChanged(stage, input.withUnread(unread)));
        }
    }

    private void findNewStarts(int stage) {
        if (questions > 0) {
            return;
        }
        List<InputState.Position> overtaken = inputOf(stage).unread().stream()
                .filter(start -> isOvertaken(stage, start))
                .toList();
        Map<InputState.Position, Long> earliest = new LinkedHashMap<>();
        questions = overtaken.size();
        for (InputState.Position start : overtaken) {
            Partition source = state.layout().source(state.layout().partitionOf(stage, start.partition()));
            context.ports().log().extent(source, result -> {
                if (result instanceof Result.Ok<Log.Extent>(Log.Extent extent)) {
                    earliest.put(start, extent.start());
                }
                if (--questions == 0) {
                    moveStarts(stage, earliest);
                }
            });
        }
    }

    /** Only keys that are still at the very start move. Any that had gone further stay, and their range says what it lacks. */
    private void moveStarts(int stage, Map<InputState.Position, Long> earliest) {
        List<InputState.Reset> moves = new ArrayList<>();
        earliest.forEach((start, offset) -> {
            if (offset > start.offset() && inputOf(stage).unread().contains(start) && isOvertaken(stage, start)) {
                moves.add(resets.of(start.partition(), start.offset(), start.offset() + 1, offset));
            }
        });
        if (!moves.isEmpty() && !resets.mustWait()) {
            String topic = state.layout().inputs().get(stage).topic();
            moves.forEach(move -> LOG.info(
                    "Offset {} of {}-{} expired before the new job first read it, so it starts at {}",
                    move.from(),
                    topic,
                    move.partition(),
                    move.to()));
            resets.decide(stage, inputOf(stage).topicId(), moves, true, "start at the earliest records of " + topic);
        }
    }

    private boolean isOvertaken(int stage, InputState.Position start) {
        List<SourceStatus> ranges = resets.rangesOf(stage, start.partition());
        return !ranges.isEmpty()
                && ranges.stream()
                        .allMatch(range -> range.reading() == RangeStatus.Reading.TRIMMED_AT_START
                                && range.offset() == start.offset());
    }

    private InputState inputOf(int stage) {
        return state.layout().inputs().get(stage).state();
    }
}
