package dev.tidewater.node.cli;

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

    Optional<Integer> pin() {
        return level.map(FeatureLevelOption::checked);
    }

    static int checked(int level) {
        FeatureLevels supported = FeatureLevels.OF_THIS_BUILD;
        if (!supported.includes(level)) {
            String step = level < supported.min()
                    ? ". Give --feature-level " + supported.min()
                            + ", or leave the option out. Either raises the job for good"
                    : "";
            throw new ProblemException("--feature-level " + level + ": this build supports " + supported + step);
        }
        return level;
    }
}
