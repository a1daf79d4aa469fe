package dev.tidewater.broker;

import java.lang.reflect.Field;
import java.time.Duration;
import java.util.List;
import kafka.server.ControllerServer;
import kafka.server.KafkaRaftServer;
import kafka.server.SharedServer;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.loader.LoaderManifest;
import org.apache.kafka.image.publisher.MetadataPublisher;
import org.apache.kafka.raft.RaftClient;
import scala.Option;

/** The two things that Kafka's server keeps to itself: joining the quorum before its broker starts, and its metadata. */
final class KafkaNode implements MetadataPublisher {
    private final MetadataPublisher beforeBroker;
    private volatile MetadataImage image = MetadataImage.EMPTY;

    /** @param beforeBroker hears of each update before the broker acts on it */
    KafkaNode(MetadataPublisher beforeBroker) {
        this.beforeBroker = beforeBroker;
    }

    /** Starts all but the broker, so no partition's log is opened. The server's own start then does the rest. */
    void joinQuorum(KafkaRaftServer server) {
        SharedServer shared = (SharedServer) part(server, "sharedServer");
        Option<?> controller = (Option<?>) part(server, "controller");
        if (controller.isDefined()) {
            ((ControllerServer) controller.get()).startup();
        } else {
            shared.startForBroker();
        }
        shared.loader().installPublishers(List.of(this, beforeBroker)).join();
    }

    /** For a server that has started, so that its broker has acted on each update before the lease and the pledges hear of it. */
    static Lease startLease(KafkaRaftServer server, Duration term, Pledges pledges) {
        SharedServer shared = (SharedServer) part(server, "sharedServer");
        Lease lease = new Lease(term, System::nanoTime, raftClient(shared)::logEndOffset);
        shared.loader().installPublishers(List.of(pledges, lease)).join();
        return lease;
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

    /** Kafka 3.9 and 4 declare different types for it. */
    private static RaftClient<?> raftClient(SharedServer shared) {
        try {
            Object manager = shared.raftManager();
            return (RaftClient<?>) manager.getClass().getMethod("client").invoke(manager);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Kafka's server has no Raft client", e);
        }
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
