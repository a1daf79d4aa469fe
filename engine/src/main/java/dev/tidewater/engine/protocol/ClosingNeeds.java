package dev.tidewater.engine.protocol;

import dev.tidewater.engine.wire.Field;
import java.util.List;

/**
 * What a new graph needs of the cut at which the old one closes. Each list names stages of the old graph.
 *
 * @param emptied those that must hold no records, since the new graph could not finish them
 * @param givenUp dropped ones whose held records an operator has agreed to lose
 * @param replaced dropped ones whose closing offsets a new stage goes by
 * @param flushed all of them. A leader of 47b3386f1 leaves records waiting for their turns in any stage that is not named here
 */
public record ClosingNeeds(
        @Field(1) List<String> emptied,
        @Field(2) List<String> givenUp,
        @Field(3) List<String> replaced,
        @Field(920) List<String> flushed) {
    public static final ClosingNeeds NONE = new ClosingNeeds(List.of(), List.of(), List.of(), List.of());

    /** Whether a drain without {@link Feature#CLOSING_CUTS} meets them. */
    public boolean areMetByAnyCut() {
        return emptied.isEmpty() && replaced.isEmpty();
    }
}
