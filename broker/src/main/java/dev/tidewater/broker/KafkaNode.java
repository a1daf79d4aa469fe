package dev.tidewater.broker;

import java.lang.reflect.Field;
import java.util.List;
import kafka.server.ControllerServer;
import kafka.server.KafkaRaftServer;
import kafka.server.SharedServer;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.loader.LoaderManifest;
import org.apache.kafka.image.publisher.MetadataPublisher;
import scala.Option;

/** The two things that Kafka's server keeps to itself: joining the quorum before its broker starts, and its metadata. */
final class KafkaNode implements MetadataPublisher {
    private volatile MetadataImage image = MetadataImage.EMPTY;

    /** Starts all but the broker, so no partition's log is opened. The server's own start then does the rest. */
    void joinQuorum(KafkaRaftServer server) {
        SharedServer shared = (SharedServer) part(server, "sharedServer");
        Option<?> controller = (Option<?>) part(server, "controller");
        if (controller.isDefined()) {
            ((ControllerServer) controller.get()).startup();
        } else {
            shared.startForBroker();
        }
        shared.loader().installPublishers(List.of(this)).join();
    }

    /** Committed, but perhaps not the latest. */
    MetadataImage image() {
        return image;
    }

    @Override
    public String name() {
        return "tidewater";
    }

    @Override
    public void onMetadataUpdate(MetadataDelta delta, MetadataImage newImage, LoaderManifest manifest) {
        image = newImage;
    }

    private static Object part(KafkaRaftServer server, String name) {
        try {
            Field field = KafkaRaftServer.class.getDeclaredField(name);
            field.setAccessible(true);
            return field.get(server);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Kafka's server has no " + name, e);
        }
    }
}
