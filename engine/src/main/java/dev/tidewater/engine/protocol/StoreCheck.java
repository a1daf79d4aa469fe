package dev.tidewater.engine.protocol;

import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.StoreProblem;
import dev.tidewater.engine.wire.Field;
import java.util.Optional;

/**
 * What a node knows about its store.
 *
 * @param found the latest marker that it has looked for with success
 * @param wrong whether the store's last answer showed that it is not the job's
 * @param problem what to tell an operator, if the store is wrong, failing or slow
 * @param met the latest challenge that it has found
 * @param disputes whether its store has the marker and has not changed since it met a challenge, but lacks the latest
 */
public record StoreCheck(
        @Field(1) Optional<StoreMarker> found,
        @Field(2) boolean wrong,
        @Field(3) Optional<String> problem,
        @Field(70) Optional<StoreChallenge> met,
        @Field(value = 53, optional = true) boolean disputes) {
    public static final StoreCheck NONE =
            new StoreCheck(Optional.empty(), false, Optional.empty(), Optional.empty(), false);

    /** @param node the one that made this check */
    public Optional<Problem> problemOf(String node) {
        return problem.map(why -> (wrong ? StoreProblem.STORE_WRONG : StoreProblem.STORE_UNAVAILABLE).of(node, why));
    }
}
