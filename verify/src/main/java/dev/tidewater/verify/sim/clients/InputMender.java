package dev.tidewater.verify.sim.clients;

import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.engine.protocol.problem.InputProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.verify.sim.jobs.Tallies;
import dev.tidewater.verify.sim.ports.SimKafka;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.InputSituation;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Violation;
import dev.tidewater.verify.sim.world.World;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An operator who reads the status, and runs {@code reset-input} whenever it says to. */
public final class InputMender {
    private static final Logger LOG = LoggerFactory.getLogger(InputMender.class);
    private static final List<InputProblem> MENDED = List.of(
            InputProblem.INPUT_DAMAGED,
            InputProblem.INPUT_GAP,
            InputProblem.INPUT_RECREATED,
            InputProblem.INPUT_TRIMMED,
            InputProblem.INPUT_TRUNCATED);

    private final World world;
    private final Dice dice;
    private final SimKafka kafka;
    private final Operator operator;
    private Optional<InputState.Position> truncation = Optional.empty();

    public InputMender(World world, SimKafka kafka, Operator operator) {
        this.world = world;
        this.dice = world.dice().fork();
        this.kafka = kafka;
        this.operator = operator;
    }

    /** The one position from which nothing is skipped or repeated. */
    public void tellOf(InputState.Position lostFrom) {
        truncation = Optional.of(lostFrom);
    }

    public void start() {
        world.timeline().after(dice.spread(50 * Timeline.MILLIS, 2 * Timeline.SECONDS), () -> {
            operator.status().stream()
                    .flatMap(job -> job.problems().stream())
                    .filter(problem -> MENDED.stream().anyMatch(problem::is))
                    .findFirst()
                    .ifPresent(this::mend);
            start();
        });
    }

    private void mend(Problem problem) {
        boolean recreated = problem.is(InputProblem.INPUT_RECREATED);
        InputSituation situation = truncation.isPresent()
                ? InputSituation.RESET_AFTER_TRUNCATION
                : recreated ? InputSituation.RESET_AFTER_RECREATION : InputSituation.RESET_AFTER_RETENTION;
        List<InputState.Position> offsets = recreated && dice.chance(0.3)
                ? anyOffsets()
                : truncation.stream().toList();
        Remedy reset = new Remedy.ResetInput(Tallies.INPUT, dice.chance(0.3), offsets);
        boolean confirmed = dice.chance(0.8);
        operator.client().remedy(reset, confirmed, result -> {
            LOG.info("{}: {}", reset, result);
            if (result instanceof Result.Ok<RemedyAnswer>(RemedyAnswer answer)
                    && answer.kind() == RemedyAnswer.Kind.APPLIED) {
                if (!confirmed) {
                    throw new Violation("P1", reset + " was applied without being confirmed");
                }
                world.coverage().reached(situation);
                if (answer.text().contains("for the keys that")) {
                    world.coverage().reached(InputSituation.RESET_OF_A_CUT_PARTITION);
                }
            }
        });
    }

    private List<InputState.Position> anyOffsets() {
        List<SimPartition> partitions = kafka.partitions(Tallies.INPUT);
        return IntStream.range(0, partitions.size())
                .mapToObj(i -> new InputState.Position(
                        i, dice.uniform(0, partitions.get(i).extent().end())))
                .toList();
    }
}
