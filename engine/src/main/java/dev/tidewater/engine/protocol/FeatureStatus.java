package dev.tidewater.engine.protocol;

import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.wire.Field;
import java.util.List;
import java.util.Optional;

/**
 * A job's feature level. What each worker supports is in its {@link WorkerInfo}.
 *
 * @param level the level that every node must support
 * @param controllers the leader, and the others that it was configured with
 * @param waiting what a raise waits for, if the leader supports a higher level than is in use
 */
public record FeatureStatus(
        @Field(1) int level,
        @Field(2) List<Controller> controllers,
        @Field(3) Optional<String> waiting) {

    /** @param levels empty if it did not answer the leader's last question */
    public record Controller(
            @Field(1) Address address, @Field(2) Optional<ControllerLevels> levels) {}
}
