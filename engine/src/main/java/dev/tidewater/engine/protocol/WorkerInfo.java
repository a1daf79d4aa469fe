package dev.tidewater.engine.protocol;

import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.wire.FeatureLevels;
import dev.tidewater.engine.wire.Field;

/**
 * How a worker introduces itself.
 *
 * @param id chosen by the operator; a worker that joins under an id in use waits until that one's term has ended
 * @param http the base URL of its HTTP API
 */
public record WorkerInfo(
        @Field(1) String id,
        @Field(2) Address address,
        @Field(3) String http,
        @Field(4) long pid,
        @Field(5) String dir,
        @Field(value = 220, optional = true) int minFeatureLevel,
        @Field(value = 221, optional = true) int maxFeatureLevel) {

    /** A worker of this build. */
    public WorkerInfo(String id, Address address, String http, long pid, String dir) {
        this(id, address, http, pid, dir, FeatureLevels.OF_THIS_BUILD.min(), FeatureLevels.OF_THIS_BUILD.max());
    }

    public FeatureLevels featureLevels() {
        return new FeatureLevels(minFeatureLevel, maxFeatureLevel);
    }
}
