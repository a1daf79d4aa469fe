package dev.tidewater.engine.protocol;

import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.TopicId;

/**
 * Keeps a node's messages marked with its job: the one that has its name on its Kafka now. It asks again and again, since a
 * process may outlive a job, and a broker may be behind.
 */
public final class OwnJob {
    private static final int TIMEOUTS_BETWEEN_LOOKS = 2;

    private final Ports ports;
    private final Settings settings;
    private final Topics topics;
    private final RpcEndpoint exchange;

    private OwnJob(Ports ports, Settings settings, Topics topics, RpcEndpoint exchange) {
        this.ports = ports;
        this.settings = settings;
        this.topics = topics;
        this.exchange = exchange;
    }

    /** @param onFound runs once, when Kafka has first answered */
    public static void watch(Ports ports, Settings settings, Topics topics, RpcEndpoint exchange, Runnable onFound) {
        exchange.speakFor(new JobId(topics.job(), TopicId.UNKNOWN));
        new OwnJob(ports, settings, topics, exchange).look(onFound);
    }

    private void look(Runnable then) {
        new Backoff(ports.loop())
                .<Log.TopicInfo>persist(answer -> ports.log().describeTopic(topics.control(), answer), found -> {
                    exchange.speakFor(new JobId(topics.job(), found.id()));
                    ports.loop()
                            .schedule(
                                    settings.failureTimeout().multipliedBy(TIMEOUTS_BETWEEN_LOOKS),
                                    () -> look(() -> {}));
                    then.run();
                });
    }
}
