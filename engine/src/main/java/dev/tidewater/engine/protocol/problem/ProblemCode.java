package dev.tidewater.engine.protocol.problem;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** A kind of {@link Problem}, which docs/runbook.md explains. Users' alerts match on its name, so a constant is never renamed. */
public sealed interface ProblemCode
        permits CallProblem,
                InputProblem,
                JobProblem,
                KafkaProblem,
                OutputProblem,
                StoreProblem,
                TimeProblem,
                UpgradeProblem,
                WorkerProblem {
    /** All that this build knows. */
    static List<ProblemCode> all() {
        return Stream.of(ProblemCode.class.getPermittedSubclasses())
                .flatMap(area -> Stream.of(area.getEnumConstants()))
                .map(ProblemCode.class::cast)
                .toList();
    }

    String name();

    /** The name as users see it, such as {@code output-in-doubt}. */
    default String code() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    /** @param subject is named by its {@code toString} */
    default Problem of(Object subject, String text) {
        return new Problem(code(), subject.toString(), Optional.empty(), text);
    }
}
