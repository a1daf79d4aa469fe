package dev.tidewater.broker;

import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import kafka.server.KafkaConfig;

/**
 * Where a node's settings differ from Kafka's defaults, and why.
 *
 * @param voters the quorum, or empty for a lone node
 */
record BrokerSettings(Path directory, int id, String host, int port, int controllerPort, List<Voter> voters) {
    private static final String AUTO_JOIN = "controller.quorum.auto.join.enable";

    Voter self() {
        return new Voter(id, host, controllerPort);
    }

    List<Voter> otherVoters() {
        return voters.stream().filter(voter -> voter.id() != id).toList();
    }

    Disk disk() {
        return new Disk(directory);
    }

    Properties toProperties() {
        Properties settings = new Properties();
        addIdentity(settings);
        addQuorum(settings);
        addDurability(settings);
        addHousekeeping(settings);
        if (mayBeDeposed()) {
            settings.setProperty("principal.builder.class", LeaseGate.class.getName());
            // Each of the quorum's empty records renews the lease.
            settings.setProperty("metadata.max.idle.interval.ms", "200");
        }
        if (voters.size() > 1) {
            addQuickFailover(settings);
        }
        return settings;
    }

    /** Kafka 3.9's voters cannot join a quorum by themselves, so there an empty disk is refused. */
    boolean hasDynamicQuorum() {
        return voters.size() > 1 && KafkaConfig.configNames().contains(AUTO_JOIN);
    }

    /** A node that is the whole quorum is never behind it. */
    boolean mayBeDeposed() {
        return !otherVoters().isEmpty();
    }

    boolean votes() {
        return voters.isEmpty() || voters.stream().anyMatch(voter -> voter.id() == id);
    }

    private void addIdentity(Properties settings) {
        String clients = "PLAINTEXT://" + host + ":" + port;
        String listeners = votes() ? clients + ",CONTROLLER://" + self().address() : clients;
        settings.setProperty("node.id", Integer.toString(id));
        settings.setProperty("process.roles", votes() ? "broker,controller" : "broker");
        settings.setProperty("listeners", listeners);
        settings.setProperty("advertised.listeners", listeners);
        settings.setProperty("controller.listener.names", "CONTROLLER");
        settings.setProperty("listener.security.protocol.map", "PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT");
        settings.setProperty("log.dirs", disk().logs().toString());
    }

    /** A fixed list of voters knows them only by number, so it would count the vote of one that has lost its log. */
    private void addQuorum(Properties settings) {
        if (hasDynamicQuorum()) {
            List<String> addresses = voters.stream().map(Voter::address).toList();
            settings.setProperty("controller.quorum.bootstrap.servers", String.join(",", addresses));
            settings.setProperty(AUTO_JOIN, Boolean.toString(votes()));
            // The quorum may be waiting for another voter, and Kafka would exit after a minute of that.
            settings.setProperty("initial.broker.registration.timeout.ms", Integer.toString(Integer.MAX_VALUE));
        } else {
            List<String> fixed = (voters.isEmpty() ? List.of(self()) : voters)
                    .stream().map(voter -> voter.id() + "@" + voter.address()).toList();
            settings.setProperty("controller.quorum.voters", String.join(",", fixed));
        }
    }

    private void addDurability(Properties settings) {
        String replicas = Integer.toString(Math.clamp(voters.size(), 1, 3));
        String inSync = voters.size() >= 3 ? "2" : "1";
        settings.setProperty("default.replication.factor", replicas);
        settings.setProperty("offsets.topic.replication.factor", replicas);
        settings.setProperty("transaction.state.log.replication.factor", replicas);
        settings.setProperty("min.insync.replicas", inSync);
        settings.setProperty("transaction.state.log.min.isr", inSync);
        if (voters.size() < 3) {
            // With no second copy, only the disk can keep what was acknowledged through a power cut.
            settings.setProperty("log.flush.interval.messages", "1");
        }
    }

    private static void addHousekeeping(Properties settings) {
        // A misspelt topic should be an error, not a new topic with one partition.
        settings.setProperty("auto.create.topics.enable", "false");
        settings.setProperty("offsets.topic.num.partitions", "4");
        settings.setProperty("transaction.state.log.num.partitions", "4");
        settings.setProperty("group.initial.rebalance.delay.ms", "0");
        // Trimmed and expired records should give their disk back within seconds.
        settings.setProperty("log.segment.bytes", Integer.toString(64 << 20));
        settings.setProperty("log.index.size.max.bytes", Integer.toString(256 << 10));
        settings.setProperty("log.initial.task.delay.ms", "1000");
        settings.setProperty("log.retention.check.interval.ms", "5000");
        settings.setProperty("log.segment.delete.delay.ms", "1000");
        settings.setProperty("log.cleaner.dedupe.buffer.size", Integer.toString(16 << 20));
        // The operating system sizes socket buffers better than Kafka's fixed 100 KiB.
        settings.setProperty("socket.send.buffer.bytes", "-1");
        settings.setProperty("socket.receive.buffer.bytes", "-1");
        settings.setProperty("socket.listen.backlog.size", "1024");
        // A killed node can register again only when its old session has run out.
        settings.setProperty("broker.heartbeat.interval.ms", "300");
        settings.setProperty("broker.session.timeout.ms", "3000");
    }

    /** Kafka's defaults leave a lost or paused node in charge of its partitions for 9 to 30 seconds. */
    private static void addQuickFailover(Properties settings) {
        settings.setProperty("replica.lag.time.max.ms", "3000");
        settings.setProperty("replica.fetch.wait.max.ms", "200");
        settings.setProperty("replica.fetch.backoff.ms", "100");
        settings.setProperty("replica.socket.timeout.ms", "3000");
        settings.setProperty("replica.socket.receive.buffer.bytes", "-1");
        settings.setProperty("num.replica.fetchers", "2");
        settings.setProperty("controller.quorum.fetch.timeout.ms", "1500");
        settings.setProperty("controller.quorum.election.timeout.ms", "750");
        settings.setProperty("controller.quorum.request.timeout.ms", "1500");
    }
}
