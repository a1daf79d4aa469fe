package dev.tidewater.node.host;

import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.node.security.KafkaAccess;
import dev.tidewater.node.security.Protection;
import dev.tidewater.node.setup.Endpoint;
import dev.tidewater.node.setup.LoadedJob;
import java.util.List;

/**
 * What workers and controllers alike are told.
 *
 * @param advertisedHost the name by which other nodes reach this one
 */
public record NodeConfig(
        LoadedJob loaded,
        Settings settings,
        List<Endpoint> bootstrap,
        List<Endpoint> controllers,
        String store,
        Endpoint listen,
        Endpoint http,
        String advertisedHost,
        Protection protection) {

    NodeConfig with(LoadedJob other) {
        return new NodeConfig(other, settings, bootstrap, controllers, store, listen, http, advertisedHost, protection);
    }

    public String jobName() {
        return loaded.name();
    }

    public Job job() {
        return loaded.job();
    }

    List<String> stagesWithLateTopics() {
        return job().stages().stream()
                .filter(stage -> stage.lateTopic() != null)
                .map(Stage::name)
                .toList();
    }

    KafkaAccess kafka() {
        return new KafkaAccess(bootstrap, protection.kafkaConfig());
    }

    List<Address> controllerAddresses() {
        return controllers.stream()
                .map(controller -> new Address(controller.toString()))
                .toList();
    }
}
