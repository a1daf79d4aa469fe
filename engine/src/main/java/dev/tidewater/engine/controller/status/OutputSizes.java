package dev.tidewater.engine.controller.status;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.TopicUse;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.problem.OutputProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import java.time.Duration;
import java.util.Collection;

/**
 * Logs and reports outputs that have gained partitions. Workers then wait for an operator, since the old number puts keys in the wrong
 * partitions, and the new one lets a reader see a key's newer results first.
 */
final class OutputSizes {
    private static final Duration INTERVAL = Duration.ofSeconds(10);

    private final LeaderContext context;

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

    Collection<Problem> problems() {
        return context.state().layout().outputs().stream()
                .filter(JobTopology.Topic::hasGrown)
                .map(OutputSizes::describe)
                .toList();
    }

    private void check(JobTopology.Topic asked) {
        context.ports().log().countPartitions(asked.name(), result -> {
            if (result instanceof Result.Ok<Integer>(Integer count)) {
                JobTopology.Topic known = count > asked.grownTo() ? log(asked, count) : asked;
                search(known, Math.max(count, known.partitions()), Integer.MAX_VALUE, 0);
            }
        });
    }

    /**
     * The broker that gave the count may be behind, so all are asked about the partitions after it. That takes one question if it was right.
     *
     * @param stride how far beyond {@code least} to ask, until a missing partition has given a {@code most}
     */
    private void search(JobTopology.Topic known, int least, int most, int stride) {
        if (least == most) {
            var _ = log(known, least);
            return;
        }
        int index = least + Math.min(stride, (most - least) / 2);
        context.ports().log().exists(new Partition(known.name(), index), result -> {
            if (result.equals(Result.ok(true))) {
                search(known, index + 1, most, 2 * (index - least) + 1);
            } else if (result.equals(Result.ok(false))) {
                search(known, least, index, stride);
            }
        });
    }

    /** Logs nothing if the output has changed since Kafka was asked, since the count may then be the older news. */
    private JobTopology.Topic log(JobTopology.Topic asked, int count) {
        JobTopology.Topic found = asked.foundWith(count);
        if (!found.equals(asked) && context.state().layout().outputs().contains(asked)) {
            context.decisions().decide(new ControlEvent.OutputChanged(found));
        }
        return found;
    }

    private static Problem describe(JobTopology.Topic output) {
        String command = "tidewater resume-output --topic " + output.name() + " --adopt-partitions";
        String text = "output " + output.name() + " now has " + output.grownTo() + " partitions instead of "
                + output.partitions()
                + ", which moves some keys, so workers that write results to it process nothing."
                + " Let its consumers catch up, and then run '" + command + "'";
        return OutputProblem.OUTPUT_GREW.of(output.name(), text).withRemedy(command);
    }
}
