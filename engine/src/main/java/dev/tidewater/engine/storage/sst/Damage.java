package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.wire.Field;
import dev.tidewater.engine.wire.MalformedException;
import java.io.IOException;

/** A block of a run that failed its checksum in some copy. */
public record Damage(
        @Field(1) SstFile run,
        @Field(2) long position,
        @Field(3) int length) {
    /** Whether it fails in this copy now. */
    public boolean isIn(SstVerifier.Copy copy) throws IOException {
        byte[] block = copy.read(run.name(), position, length);
        try {
            BlockFormat.verify(block, 0, length, run.id(), position);
            return false;
        } catch (MalformedException _) {
            return true;
        }
    }
}
