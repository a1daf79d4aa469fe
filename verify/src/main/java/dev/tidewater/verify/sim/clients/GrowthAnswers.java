package dev.tidewater.verify.sim.clients;

import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.problem.InputProblem;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a job that asks the true numbers of partitions of one input, but only after it has had time to go on by itself.
 *
 * @param topic also the name of its stage
 * @param counts all that the topic has had so far
 */
public record GrowthAnswers(
        Timeline timeline, Dice dice, Supplier<Operator> operator, String topic, List<Integer> counts) {
    private static final Logger LOG = LoggerFactory.getLogger(GrowthAnswers.class);

    public void start() {
        timeline.after(dice.spread(Timeline.SECONDS, 10 * Timeline.SECONDS), () -> {
            if (operator.get().status().stream()
                    .flatMap(job -> job.problems().stream())
                    .anyMatch(problem -> problem.is(InputProblem.INPUT_GREW))) {
                Remedy follow = new Remedy.FollowInput(topic, List.copyOf(counts));
                operator.get().client().remedy(follow, true, answer -> LOG.info("{}: {}", follow, answer));
            }
            start();
        });
    }
}
