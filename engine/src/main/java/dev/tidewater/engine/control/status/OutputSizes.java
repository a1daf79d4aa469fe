package dev.tidewater.engine.control.status;

import dev.tidewater.engine.control.log.LeaderContext;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.TopicUse;
import dev.tidewater.engine.protocol.Layout;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/** Reports outputs that have gained partitions. The job keeps to the old number, since a key that moved would lose its order. */
final class OutputSizes {
    private static final Duration INTERVAL = Duration.ofSeconds(10);

    private final LeaderContext context;
    private final Map<String, String> problems = new TreeMap<>();

    OutputSizes(LeaderContext context) {
        this.context = context;
    }

    void start() {
        context.ports().loop().schedule(INTERVAL, () -> {
            context.state().layout().outputs().stream()
                    .filter(output -> context.topics().useOf(output.name()) == TopicUse.EXTERNAL)
                    .forEach(this::check);
            start();
        });
    }

    Collection<String> problems() {
        return problems.values();
    }

    private void check(Layout.Topic output) {
        context.ports().log().countPartitions(output.name(), result -> {
            if (result instanceof Result.Ok<Integer>(Integer count)) {
                problems.compute(output.name(), (_, _) -> count > output.partitions() ? describe(output, count) : null);
            }
        });
    }

    private static String describe(Layout.Topic output, int count) {
        return "output " + output.name() + " now has " + count
                + " partitions, but the job spreads its keys over the first "
                + output.partitions() + ", so some are not where Kafka's partitioner puts them."
                + " To use them all, start a new job from a savepoint";
    }
}
