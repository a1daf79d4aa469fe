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
                onCounted(asked.name(), count);
            }
        });
    }

    /** Fewer than were found before are the word of a broker that is behind, unless the topic has been created again. */
    private void onCounted(String topic, int count) {
        if (count >= outputNamed(topic).grownTo()) {
            log(topic, count);
            return;
        }
        context.ports().log().exists(new Partition(topic, count), result -> {
            if (result instanceof Result.Ok<Boolean>(Boolean exists) && !exists) {
                log(topic, count);
            }
        });
    }

    private void log(String topic, int count) {
        JobTopology.Topic output = outputNamed(topic);
        if (!output.foundWith(count).equals(output)) {
            context.decisions().decide(new ControlEvent.OutputChanged(output.foundWith(count)));
        }
    }

    private JobTopology.Topic outputNamed(String topic) {
        return context.state().layout().findOutput(topic).orElseThrow();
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
