package dev.tidewater.engine.protocol;

import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.wire.FeatureLevels;
import dev.tidewater.engine.wire.Field;
import java.util.Optional;

/**
 * How a worker introduces itself.
 *
 * @param id chosen by the operator; a worker that joins under an id in use waits until that one's term has ended
 * @param http the base URL of its HTTP API
 * @param host the machine that it shares with any other workers, or empty if that is not known
 * @param zone the zone or rack whose machines may fail together, or empty if that is not known
 */
public record WorkerInfo(
        @Field(1) String id,
        @Field(2) Address address,
        @Field(3) String http,
        @Field(4) long pid,
        @Field(5) String dir,
        @Field(value = 220, optional = true) int minFeatureLevel,
        @Field(value = 221, optional = true) int maxFeatureLevel,
        @Field(350) Optional<String> host,
        @Field(351) Optional<String> zone) {

    /** A worker of this build. */
    public WorkerInfo(String id, Address address, String http, long pid, String dir) {
        this(id, address, http, pid, dir, FeatureLevels.OF_THIS_BUILD.min(), FeatureLevels.OF_THIS_BUILD.max());
    }

    public WorkerInfo(
            String id, Address address, String http, long pid, String dir, int minFeatureLevel, int maxFeatureLevel) {
        this(id, address, http, pid, dir, minFeatureLevel, maxFeatureLevel, Optional.empty(), Optional.empty());
    }

    public WorkerInfo locatedAt(Optional<String> newHost, Optional<String> newZone) {
        return new WorkerInfo(id, address, http, pid, dir, minFeatureLevel, maxFeatureLevel, newHost, newZone);
    }

    public FeatureLevels featureLevels() {
        return new FeatureLevels(minFeatureLevel, maxFeatureLevel);
    }
}
