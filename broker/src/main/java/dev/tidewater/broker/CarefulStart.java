package dev.tidewater.broker;

import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import kafka.server.KafkaRaftServer;
import org.apache.kafka.metadata.BrokerRegistration;

/**
 * Starts one of several nodes, so that a disk that is empty or old never makes the others erase what they acknowledged.
 *
 * <p>A disk that {@link Continuity} vouches for starts at once. Any other passes the {@link RollCall} before it votes,
 * and catches up on what is {@link Leaderless} before it can lead. Every node is a {@link Witness} for the others.
 */
final class CarefulStart {
    /** What any node does to start, however many there are. */
    interface Steps {
        void format(String... options) throws IOException;

        KafkaRaftServer createServer();
    }

    private final BrokerSettings node;
    private final String clusterId;
    private final GivenUp option;
    private final Set<Integer> givenUp;
    private final PeerSecret secret;
    private final Steps steps;
    private final KafkaNode kafka;

    CarefulStart(
            BrokerSettings node,
            String newClusterId,
            Set<Integer> named,
            PeerSecret secret,
            KafkaNode kafka,
            Steps steps)
            throws IOException {
        this.secret = secret;
        this.node = node;
        this.kafka = kafka;
        option = new GivenUp(node.directory(), named);
        givenUp = option.ids();
        this.steps = steps;
        clusterId = node.disk().isEmpty() ? newClusterId : node.disk().clusterId();
    }

    /** Returns once the node serves clients, and has its vote if it is a voter. */
    KafkaRaftServer start() throws IOException, InterruptedException {
        new Witness(node.id(), clusterId, node.disk(), secret).start(this::whereOthersMayWait);
        Continuity continuity = new Continuity(node.self(), node.disk(), Continuity.SHARED_MEMORY);
        KafkaRaftServer server =
                givenUp.isEmpty() && continuity.isProven() ? startAtOnce(continuity) : startAfterChecks(continuity);
        if (node.votes()) {
            Quorum.awaitVote(node.disk().id(), node.voters());
        }
        return server;
    }

    private KafkaRaftServer startAtOnce(Continuity continuity) {
        continuity.keepProving();
        KafkaRaftServer server = joinQuorum();
        server.startup();
        return server;
    }

    private KafkaRaftServer startAfterChecks(Continuity continuity) throws IOException, InterruptedException {
        continuity.forget();
        // After a clean stop Kafka could elect this node while it is still catching up, should the leader fail.
        node.disk().markAsCrashed();
        if (!node.disk().isEmpty()) {
            System.out.println("Nothing proves that this disk is up to date, so it is checked with the other brokers");
        }
        Leaderless leaderless = new Leaderless(node, givenUp, kafka);
        KafkaRaftServer server;
        try (Witnesses witnesses = new Witnesses(clusterId, node.disk(), secret)) {
            RollCall.Verdict verdict = node.votes()
                    ? new RollCall(node, clusterId, givenUp, witnesses).hold()
                    : RollCall.Verdict.JOIN_THE_QUORUM;
            if (node.disk().isEmpty()) {
                steps.format(
                        switch (verdict) {
                            case FOUND_A_QUORUM -> "--standalone";
                            case JOIN_THE_QUORUM -> "--no-initial-controllers";
                        });
            }
            server = joinQuorum();
            leaderless.catchUp(witnesses);
        }
        continuity.keepProving();
        server.startup();
        Thread.ofPlatform().name("elections").daemon().start(() -> {
            try {
                leaderless.seeToElections();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        });
        Thread.ofPlatform().name("returns").daemon().start(() -> {
            try {
                option.noteReturns(id -> Leaderless.isActive(kafka.image(), id));
            } catch (IOException | InterruptedException e) {
                System.out.println("Be sure to leave --give-up out of the next start: " + e);
            }
        });
        return server;
    }

    private KafkaRaftServer joinQuorum() {
        KafkaRaftServer server = steps.createServer();
        kafka.joinQuorum(server);
        return server;
    }

    /** A node waits first on its controller port, and then, as a fenced broker, on its port for clients. */
    private Collection<Witness.Address> whereOthersMayWait() {
        Set<Witness.Address> places = new HashSet<>();
        node.otherVoters().forEach(voter -> places.add(new Witness.Address(voter.host(), voter.port())));
        for (BrokerRegistration broker : kafka.image().cluster().brokers().values()) {
            if (broker.fenced() && broker.id() != node.id()) {
                broker.listeners().values().forEach(at -> places.add(new Witness.Address(at.host(), at.port())));
            }
        }
        return places;
    }
}
