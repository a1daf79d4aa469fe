package dev.tidewater.verify.sim.clients;

import static dev.tidewater.verify.sim.world.Timeline.SECONDS;

import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.engine.protocol.problem.OutputProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Does what the status advises about a blocked output, and tosses a coin where it offers a choice. */
public final class OutputOperator {
    private static final Logger LOG = LoggerFactory.getLogger(OutputOperator.class);

    private static final Pattern REPEAT = Pattern.compile("offsets \\d+ to \\d+ of (\\S+)-\\d+");

    private final Set<String> resentTopics = new HashSet<>();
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
            for (Problem problem : operator.status().map(JobStatus::problems).orElse(List.of())) {
                boolean recordIsRefused = problem.is(OutputProblem.OUTPUT_RECORD_REFUSED);
                if (recordIsRefused || problem.is(OutputProblem.OUTPUT_IN_DOUBT)) {
                    String partition = problem.subject();
                    follow(partition.substring(0, partition.lastIndexOf('-')), recordIsRefused);
                }
            }
            if (operator.status().stream()
                    .anyMatch(job -> job.has(OutputProblem.OUTPUT_TAIL_LOST)
                            || job.problems().stream().anyMatch(this::isOfOwnResends))) {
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
        operator.client().remedy(remedy, dice.chance(0.8), answer -> {
            LOG.info("{}: {}", remedy, answer);
            if (!skip
                    && answer instanceof Result.Ok<RemedyAnswer>(RemedyAnswer given)
                    && given.kind() == RemedyAnswer.Kind.APPLIED) {
                resentTopics.add(topic);
            }
        });
    }

    /** The job may find a repeat that this operator has ordered. A report of one in any other topic stays, and fails the run. */
    private boolean isOfOwnResends(Problem problem) {
        List<String> topics = REPEAT.matcher(problem.text())
                .results()
                .map(found -> found.group(1))
                .toList();
        return problem.is(OutputProblem.RESULTS_REPEATED) && !topics.isEmpty() && resentTopics.containsAll(topics);
    }
}
