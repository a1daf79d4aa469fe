package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import dev.tidewater.adapters.transport.FreePorts;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A broker with a hosted service's rules for topics, whose port for the job demands OAuth tokens that last a few seconds. The test's own
 * clients have another port.
 */
final class HostedKafka implements AutoCloseable {
    private static final String MODULE = "org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule";
    private static final int TOKEN_SECONDS = 10;

    final Path plugins;
    final Path clientSettings;
    final AtomicInteger tokensGiven = new AtomicInteger();

    private final int ownPort = FreePorts.reserve();
    private final int jobPort = FreePorts.reserve();
    private final HttpServer tokens = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    private final Run broker;

    HostedKafka(Path directory) throws IOException {
        tokens.createContext("/token", exchange -> {
            byte[] answer = newToken().getBytes(UTF_8);
            exchange.sendResponseHeaders(200, answer.length);
            exchange.getResponseBody().write(answer);
            exchange.close();
        });
        tokens.start();
        plugins = Files.createDirectories(directory.resolve("plugins"));
        JobJar.writeClasses(plugins.resolve("hosted.jar"), HostedPlugins.class.getNestMembers());
        clientSettings = Files.writeString(directory.resolve("client.properties"), """
                security.protocol=SASL_PLAINTEXT
                sasl.mechanism=OAUTHBEARER
                sasl.login.callback.handler.class=%s
                sasl.oauthbearer.token.endpoint.url=http://127.0.0.1:%d/token
                sasl.jaas.config=%s required clientId="billing" clientSecret="not-a-secret";
                """.formatted(
                        HostedPlugins.Login.class.getName(), tokens.getAddress().getPort(), MODULE));
        int quorumPort = FreePorts.reserve();
        String listeners = "PLAINTEXT://127.0.0.1:%d,CONTROLLER://127.0.0.1:%d,OAUTH://127.0.0.1:%d"
                .formatted(ownPort, quorumPort, jobPort);
        broker = new Run(
                Map.of("TIDEWATER_PLUGINS", plugins.toString()),
                Run.HOME.resolve("tidewater"),
                "broker",
                "--dir=" + directory.resolve("kafka"),
                "--port=" + ownPort,
                "--controller-port=" + quorumPort,
                "--set=listeners=" + listeners,
                "--set=advertised.listeners=" + listeners,
                "--set=listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,OAUTH:SASL_PLAINTEXT",
                "--set=listener.name.oauth.sasl.enabled.mechanisms=OAUTHBEARER",
                "--set=listener.name.oauth.oauthbearer.sasl.jaas.config=" + MODULE
                        + " required unsecuredLoginStringClaim_sub=broker;",
                "--set=listener.name.oauth.oauthbearer.sasl.server.callback.handler.class="
                        + HostedPlugins.Believing.class.getName(),
                "--set=connections.max.reauth.ms=3600000",
                "--set=log.flush.interval.messages=" + Long.MAX_VALUE,
                "--set=message.max.bytes=1048588",
                "--set=create.topic.policy.class.name=" + HostedPlugins.Rules.class.getName());
        await().atMost(Run.PATIENCE).until(broker::output, text -> text.contains("Kafka is listening"));
    }

    String jobAddress() {
        return "127.0.0.1:" + jobPort;
    }

    StockKafka stock() {
        return new StockKafka("127.0.0.1:" + ownPort);
    }

    @Override
    public void close() {
        broker.close();
        tokens.stop(0);
    }

    private String newToken() {
        tokensGiven.incrementAndGet();
        long now = Instant.now().getEpochSecond();
        String claims = "{\"sub\":\"billing\",\"iat\":%d,\"exp\":%d}".formatted(now, now + TOKEN_SECONDS);
        return "{\"access_token\":\"%s.%s.x\"}".formatted(encode("{\"alg\":\"RS256\"}"), encode(claims));
    }

    private static String encode(String json) {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(json.getBytes(UTF_8));
    }
}
