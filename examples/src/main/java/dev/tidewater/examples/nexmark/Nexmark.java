package dev.tidewater.examples.nexmark;

import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.Parameters;
import java.util.function.UnaryOperator;

/** The job {@code nexmark}, which runs all four queries, and the jobs that run one each. See {@link Timing} for parameters. */
public class Nexmark implements JobProvider {
    public static final String LATE = "nexmark-late";
    public static final String REJECTS = "nexmark-rejects";

    private final String name;
    private final UnaryOperator<Queries> choice;

    public Nexmark() {
        this("nexmark", queries -> queries.localItems().hotItems().newSellers().visits());
    }

    private Nexmark(String name, UnaryOperator<Queries> choice) {
        this.name = name;
        this.choice = choice;
    }

    @Override
    public String name() {
        return name;
    }

    @Override
    public Job job(Parameters parameters) {
        return choice.apply(new Queries(Timing.of(parameters))).job();
    }

    /** Local item suggestion. */
    public static final class Q3 extends Nexmark {
        public Q3() {
            super("nexmark-q3", Queries::localItems);
        }
    }

    /** Hot items. */
    public static final class Q5 extends Nexmark {
        public Q5() {
            super("nexmark-q5", Queries::hotItems);
        }
    }

    /** Monitor new users. */
    public static final class Q8 extends Nexmark {
        public Q8() {
            super("nexmark-q8", Queries::newSellers);
        }
    }

    /** User sessions. */
    public static final class Q11 extends Nexmark {
        public Q11() {
            super("nexmark-q11", Queries::visits);
        }
    }
}
