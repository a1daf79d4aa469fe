package dev.tidewater.engine.protocol;

import dev.tidewater.engine.storage.sst.Damage;
import dev.tidewater.engine.wire.Field;
import java.util.List;

/**
 * What is known of the bytes of some runs in the store.
 *
 * @param unread whether some have not been read there since their ranges changed owners, so that an earlier owner's file may be the last good copy
 */
public record ScrubStatus(
        @Field(1) List<Damage> damage, @Field(2) boolean unread) {
    public static final ScrubStatus CLEAN = new ScrubStatus(List.of(), false);
}
