package dev.tidewater.node.cli;

import dev.tidewater.api.Job;
import dev.tidewater.engine.protocol.JoinLevel;
import dev.tidewater.engine.wire.FeatureLevels;
import dev.tidewater.node.problem.ProblemException;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The option of every command that starts controllers. */
final class FeatureLevelOption {
    // Keeps the way back to an earlier build open after an upgrade. Off by default, since a job that stays at a lower
    // level goes without the fixes of the higher ones. Turn it on while you try a new build. There is no gain to
    // measure. See journal/decisions/feature-levels.md.
    @Option(
            names = "--feature-level",
            paramLabel = "N",
            description =
                    "Keeps the job at this level until 'raise-feature-level', so that an earlier build of Tidewater can"
                            + " take it back. Default: the highest that all nodes support.")
    private Optional<Integer> level = Optional.empty();

    Optional<Integer> pin(Job job) {
        if (level.isPresent() && !FeatureLevels.OF_THIS_BUILD.includes(level.get())) {
            throw new ProblemException(
                    "--feature-level " + level.get() + ": this build supports " + FeatureLevels.OF_THIS_BUILD);
        }
        int lowest = JoinLevel.lowestFor(job);
        if (level.isPresent() && level.get() < lowest) {
            throw new ProblemException(
                    "--feature-level %d: this job has a join, and %s. Give --feature-level %d, or leave the option out"
                            .formatted(level.get(), JoinLevel.REASON, lowest));
        }
        return level;
    }
}
