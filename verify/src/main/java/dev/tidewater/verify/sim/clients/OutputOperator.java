package dev.tidewater.verify.sim.clients;

import static dev.tidewater.verify.sim.world.Timeline.SECONDS;

import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.World;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Does what the status advises about a blocked output, and tosses a coin where it offers a choice. */
public final class OutputOperator {
    private static final Logger LOG = LoggerFactory.getLogger(OutputOperator.class);
    private static final Pattern ADVICE = Pattern.compile("'tidewater resume-output --topic (\\S+)' with --(\\w+)");
    private static final String LOST_TAIL = "results that Kafka had acknowledged are gone";

    private final World world;
    private final Dice dice;
    private final Operator operator;
    private final Runnable raiseLimits;

    public OutputOperator(World world, Operator operator, Runnable raiseLimits) {
        this.world = world;
        this.dice = world.dice().fork();
        this.operator = operator;
        this.raiseLimits = raiseLimits;
    }

    public void start() {
        world.timeline().after(dice.uniform(0, 2 * SECONDS), () -> {
            operator.status().map(JobStatus::problems).orElse(List.of()).stream()
                    .flatMap(problem -> ADVICE.matcher(problem).results())
                    .forEach(advice -> follow(advice.group(1), advice.group(2).equals("skip")));
            if (operator.status().stream()
                    .flatMap(job -> job.problems().stream())
                    .anyMatch(problem -> problem.startsWith(LOST_TAIL))) {
                operator.client().remedy(new Remedy.AcceptLoss(), true, answer -> LOG.info("accepted: {}", answer));
            }
            start();
        });
    }

    private void follow(String topic, boolean recordIsRefused) {
        if (recordIsRefused && dice.chance(0.3)) {
            LOG.info("raising the size limits");
            raiseLimits.run();
            if (dice.chance(0.5)) {
                return;
            }
        }
        boolean skip = recordIsRefused || dice.chance(0.4);
        Remedy remedy = new Remedy.ResumeOutput(topic, Optional.empty(), skip, Optional.empty());
        operator.client().remedy(remedy, dice.chance(0.8), answer -> LOG.info("{}: {}", remedy, answer));
    }
}
