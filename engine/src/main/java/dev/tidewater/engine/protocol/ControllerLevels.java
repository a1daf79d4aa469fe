package dev.tidewater.engine.protocol;

import dev.tidewater.engine.wire.FeatureLevels;
import dev.tidewater.engine.wire.Field;
import java.util.Optional;

/**
 * What one controller says about feature levels.
 *
 * @param pin its {@code --feature-level}: a job that it creates starts there, and only an operator takes a job beyond it
 */
public record ControllerLevels(
        @Field(1) FeatureLevels supported, @Field(2) Optional<Integer> pin) {
    public static final ControllerLevels UNPINNED = new ControllerLevels(FeatureLevels.OF_THIS_BUILD, Optional.empty());

    /** The highest level that it lets a job have without an operator's command. */
    public int wanted() {
        return pin.orElse(supported.max());
    }
}
