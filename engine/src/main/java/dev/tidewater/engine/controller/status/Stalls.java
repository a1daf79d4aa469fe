package dev.tidewater.engine.controller.status;

import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.protocol.problem.JobProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/**
 * Says which ranges are stalled, in one line for each thing that they wait for. The lines hold no figure that keeps changing, so
 * that a command which follows the status prints each once.
 */
final class Stalls {
    private static final int MAX_NAMED = 4;

    private final Map<Wait, List<String>> names = new EnumMap<>(Wait.class);

    /** One that reports a problem of its own is left out, since that says more. */
    void add(RangeStatus range, Optional<String> owner) {
        if (range.isStalled() && range.problem().isEmpty()) {
            names.computeIfAbsent(range.waitsFor().orElseThrow(), _ -> new ArrayList<>())
                    .add(range.range() + owner.map(id -> " on " + id).orElse(""));
        }
    }

    List<Problem> problems() {
        return names.entrySet().stream()
                .map(stall -> JobProblem.RANGES_STALLED.of(
                        stall.getKey().name().toLowerCase(Locale.ROOT),
                        whoWaits(stall.getValue()) + " for " + stall.getKey().words()))
                .toList();
    }

    private static String whoWaits(List<String> ranges) {
        if (ranges.size() == 1) {
            return ranges.getFirst() + " is stalled. It waits";
        }
        String named = String.join(", ", ranges.subList(0, Math.min(ranges.size(), MAX_NAMED)));
        String more = ranges.size() > MAX_NAMED ? " and " + (ranges.size() - MAX_NAMED) + " more ranges" : "";
        return named + more + " are stalled. Each waits";
    }
}
