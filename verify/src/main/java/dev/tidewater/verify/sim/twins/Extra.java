package dev.tidewater.verify.sim.twins;

import java.time.Duration;
import java.util.Optional;
import java.util.stream.LongStream;

/** Operators that a twin has beside its recipe's, with an output of their own. {@link ExtraGraph} builds them, and {@link ExtraResults} judges them. */
public enum Extra {
    NONE,
    /** This and the next three take the recipe's results. */
    DEDUPLICATION,
    OUTER_INTERVAL_JOIN,
    TOP_N,
    /** Its windows are long, so each result is made of merged spans of panes. */
    LONG_SLIDING_WINDOW,
    /** An outer join of the plans and the customers. */
    TABLE_JOIN,
    /** Each plan refers to a customer, or to none, and each of its changes to another. */
    FOREIGN_KEY_JOIN,
    /** So many rows refer to each of two customers that a change takes several pages. */
    CROWDED_FOREIGN_KEY_JOIN,
    /** Ranks the rows of {@link #FOREIGN_KEY_JOIN}, which change groups. */
    TOP_N_OF_A_TABLE,
    /** A running sum of all the recipe's results, under one hot key. */
    COMBINED_TOTAL,
    /** The same in windows, with early results and corrections. */
    COMBINED_UPDATES;

    static final String HOT_KEY = "k0";
    static final int TOP = 2;
    static final int ROWS_PER_PAYMENT = 24;
    static final Duration LONG_WINDOW = Duration.ofMillis(22_500);
    static final Duration SHORT_SLIDE = Duration.ofMillis(200);

    public static Extra ofSeed(long seed) {
        return values()[1 + Math.floorMod(seed, values().length - 1)];
    }

    /** One of the recipes of the plain twins, whose results this can take. */
    public Recipe recipeOf(long seed) {
        return LongStream.iterate(seed * 1_009, next -> next + 1)
                .mapToObj(Recipe::ofSeed)
                .filter(this::canFollow)
                .findFirst()
                .orElseThrow();
    }

    private boolean canFollow(Recipe recipe) {
        Traffic traffic = recipe.traffic();
        // Updates have no one order.
        boolean hasFixedResults = traffic.hasEventTime() && !recipe.endsWithUpdates();
        return switch (this) {
            case DEDUPLICATION, TOP_N -> hasFixedResults && (recipe.isOrdered() || !traffic.allowsLateness());
            case OUTER_INTERVAL_JOIN, LONG_SLIDING_WINDOW -> hasFixedResults && !traffic.allowsLateness();
            case COMBINED_TOTAL -> !recipe.endsWithUpdates();
            case COMBINED_UPDATES -> hasFixedResults && traffic.allowsLateness() && !recipe.raisesLevel();
            default -> recipe.steps().size() == 1;
        };
    }

    static long idOf(String text) {
        return Step.amountOf(text) % 4;
    }

    static Optional<String> customerOf(String plan) {
        return Optional.of(Step.amountOf(plan) % 5).filter(number -> number < 4).map(number -> "k" + number);
    }

    static String crowdOf(String row) {
        return "k" + Step.amountOf(row) % 2;
    }

    static String groupOf(String row) {
        return "g" + Step.amountOf(row) % 2;
    }

    static String both(Optional<String> left, Optional<String> right) {
        return Step.joined(left.orElse(Step.NO_ROW), right);
    }
}
