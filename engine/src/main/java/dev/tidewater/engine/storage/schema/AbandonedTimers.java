package dev.tidewater.engine.storage.schema;

import dev.tidewater.api.Context;
import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.Timer;
import dev.tidewater.api.TimerFunction;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A time to live or an operator that an upgrade removed leaves its timers behind. The job's own function never set them. */
public final class AbandonedTimers {
    private static final String OF_A_TIME_TO_LIVE = "\u0001";
    private static final String OF_AN_OPERATOR = "\u0002";

    private record Filter<K>(TimerFunction<K> function, List<String> declared, List<String> abandoned)
            implements TimerFunction<K> {
        @Override
        public void onTimer(K key, Timer timer, Context context) throws Exception {
            if (!belongsToAny(timer, abandoned) || belongsToAny(timer, declared)) {
                function.onTimer(key, timer, context);
            }
        }

        @Override
        public Optional<Timer> successorOf(Timer skipped) {
            return function.successorOf(skipped);
        }
    }

    private AbandonedTimers() {}

    /** The same job, in which those timers fire and do nothing. All later code names a state that was once abandoned. */
    public static Job ignoredBy(Job job, List<String> abandoned) {
        return abandoned.isEmpty()
                ? job
                : new Job(job.stages().stream()
                        .<Stage<?, ?>>map(stage -> ignoredBy(stage, abandoned))
                        .toList());
    }

    private static <K, V> Stage<K, V> ignoredBy(Stage<K, V> stage, List<String> abandoned) {
        List<String> declared = stage.states().stream().map(StateSpec::name).toList();
        return stage.aroundTimers(onTimer -> new Filter<>(onTimer, declared, abandoned));
    }

    private static boolean belongsToAny(Timer timer, List<String> states) {
        return statesBehind(timer.tag()).anyMatch(start -> states.stream().anyMatch(state -> state.startsWith(start)));
    }

    /**
     * How the names of the states that a timer works on begin. An operator's name alone does not do, since a job's own state,
     * or that of another kind of operator, can be named after it too.
     */
    private static Stream<String> statesBehind(String tag) {
        if (tag.startsWith(OF_A_TIME_TO_LIVE)) {
            return Stream.of(tag.substring(1) + ".ttl");
        }
        int partAt = tag.indexOf('.') + 1;
        if (!tag.startsWith(OF_AN_OPERATOR) || partAt == 0) {
            return Stream.empty();
        }
        Stream<String> parts = switch (tag.substring(partAt)) {
            case "" -> Stream.of("panes-", "windows-", "sessions-");
            case "w" -> Stream.of("waiting-counts");
            case "left", "right" -> Stream.of(tag.substring(partAt));
            default -> Stream.of("");
        };
        return parts.map(part -> tag.substring(1, partAt) + part);
    }
}
