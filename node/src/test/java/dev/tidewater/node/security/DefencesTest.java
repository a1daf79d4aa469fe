package dev.tidewater.node.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.adapters.tls.Membership;
import dev.tidewater.node.http.ApiServer;
import dev.tidewater.node.http.Response;
import dev.tidewater.node.http.Route;
import dev.tidewater.node.http.Route.Access;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.setup.Endpoint;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests are written out by hand, because a client library will not forge the headers that a browser sets. */
class DefencesTest {
    private static final Endpoint LOOPBACK = new Endpoint("127.0.0.1", 0);
    private static final Endpoint EVERYWHERE = new Endpoint("0.0.0.0", 0);
    private static final String JSON = "Content-Type: application/json";

    @TempDir
    Path directory;

    private ApiServer server;
    private SocketFactory sockets = SocketFactory.getDefault();

    @AfterEach
    void stop() {
        if (server != null) {
            server.close();
        }
    }

    @Test
    void neitherPortOpensBeyondLoopbackUnlessToldHow() {
        assertThatThrownBy(() -> Defences.raise(plain(false), EVERYWHERE, LOOPBACK))
                .hasMessageContainingAll("--listen", "--secrets", "--insecure");
        assertThatThrownBy(() -> Defences.raise(plain(false), LOOPBACK, EVERYWHERE))
                .hasMessageContaining("--http");
        assertThat(Defences.raise(plain(true), EVERYWHERE, EVERYWHERE).peers()).isEmpty();
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            a command                 | POST /operate | Content-Type: application/json; charset=utf-8                    | 200
            the node's own page       | POST /operate | JSON,Host: localhost:8,Origin: http://localhost:8                | 200
            a typed address           | GET /read     | Host: [::1]:8,Sec-Fetch-Site: none                               | 200
            a link to the console     | GET /open     | Sec-Fetch-Site: cross-site                                       | 200
            a script elsewhere        | POST /operate | JSON,Origin: https://evil.example                                | 403
            a script that reads       | GET /read     | Origin: https://evil.example                                     | 403
            a sandboxed frame         | POST /operate | JSON,Origin: null                                                | 403
            another port on loopback  | POST /operate | JSON,Host: localhost:8,Origin: http://localhost:9                | 403
            a preflight               | OPTIONS /read | Origin: https://evil.example                                     | 403
            an image that probes keys | GET /read     | Sec-Fetch-Site: cross-site                                       | 403
            a neighbour's image       | GET /read     | Sec-Fetch-Site: same-site                                        | 403
            an old browser's form     | POST /operate | Content-Type: text/plain; application/json                       | 415
            a body of no type         | POST /operate | Accept: */*                                                      | 415
            a name that was rebound   | GET /read     | Host: evil.example:8,Sec-Fetch-Site: same-origin                 | 403
            a name like an address    | POST /operate | JSON,Host: 127.0.0.1.evil.example,Origin: http://127.0.0.1.evil.example | 403
            """)
    void loopbackWithoutTokensTellsPagesApart(String who, String request, String headers, int code) throws IOException {
        serve(Defences.raise(plain(false), LOOPBACK, LOOPBACK));

        String answer = send(request, headers.replace("JSON", JSON).split(","));

        assertThat(answer).startsWith("HTTP/1.1 " + code).doesNotContainIgnoringCase("Access-Control-Allow");
        assertThat(answer).containsIgnoringCase("X-Frame-Options: DENY");
    }

    @Test
    void aTrustedNetworkDoesNotLetInAPageWhoseNameWasRebound() throws IOException {
        serve(Defences.raise(plain(true), EVERYWHERE, EVERYWHERE));
        assertThat(send("POST /operate", JSON)).startsWith("HTTP/1.1 200");

        String answer = send("POST /operate", JSON, "Host: evil.example:8", "Origin: http://evil.example:8");

        assertThat(answer).startsWith("HTTP/1.1 403");
    }

    @Test
    void aProbeMayComeByAnyName() throws IOException {
        serve(Defences.raise(plain(true), EVERYWHERE, EVERYWHERE));

        assertThat(send("GET /open", "Host: balancer.example:8")).startsWith("HTTP/1.1 200");
        assertThat(send("GET /read", "Host: balancer.example:8")).startsWith("HTTP/1.1 403");
    }

    @Test
    void aTrustedNetworkMayUseTheNamesThatTheNodeIsToldOf() throws IOException {
        serve(Defences.raise(
                new Protection(Optional.empty(), true, Optional.empty(), List.of("ctl-1.example")),
                EVERYWHERE,
                EVERYWHERE));

        assertThat(send("GET /read", "Host: CTL-1.example:8")).startsWith("HTTP/1.1 200");
        assertThat(send("GET /read", "Host: ctl-2.example:8"))
                .startsWith("HTTP/1.1 403")
                .contains("--http-name");
    }

    @Test
    void aReplacedTokenEndsEvenIfTheOtherFileIsGone() throws Exception {
        Secrets mounted = newSecrets("mounted");
        String oldToken = bearer(mounted, Secrets.OPERATE_TOKENS);
        Keyring keyring = new Keyring(mounted);
        serve(keyring, mounted);

        copy(newSecrets("next"), mounted, Secrets.OPERATE_TOKENS);
        Files.delete(mounted.directory().resolve(Secrets.READ_TOKENS));
        keyring.reread();
        String answer = send("POST /operate", oldToken, JSON);

        assertThat(answer).startsWith("HTTP/1.1 401");
    }

    @Test
    void aReplacedTokenEndsEvenIfItsSuccessorIsMistyped() throws Exception {
        Secrets mounted = newSecrets("mounted");
        String oldToken = bearer(mounted, Secrets.OPERATE_TOKENS);
        Keyring keyring = new Keyring(mounted);
        serve(keyring, mounted);

        Files.writeString(mounted.directory().resolve(Secrets.OPERATE_TOKENS), "short");
        keyring.reread();

        assertThat(send("POST /operate", oldToken, JSON)).startsWith("HTTP/1.1 401");
        assertThat(send("POST /operate", "Authorization: Bearer short", JSON)).startsWith("HTTP/1.1 401");
        assertThat(send("GET /read", bearer(mounted, Secrets.READ_TOKENS))).startsWith("HTTP/1.1 200");
    }

    @Test
    void aNodeThatIsStartingTellsAProbeWithNoTokenThatItIsNotReady() throws Exception {
        Secrets secrets = newSecrets("job");
        serve(new Keyring(secrets), secrets);
        assertThat(send("GET /v1/ready", bearer(secrets, Secrets.READ_TOKENS))).startsWith("HTTP/1.1 503");

        server.waitsFor(Optional.of("kafka-7 does not answer"));

        String answer = send("GET /v1/ready");
        assertThat(answer).doesNotContain("kafka-7");

        assertThat(answer).startsWith("HTTP/1.1 503");
    }

    @ParameterizedTest
    @CsvSource({"none, 200, 401, 401", "wrong, 200, 401, 401", "read, 200, 200, 403", "operate, 200, 200, 200"})
    void aTokenGivesItsRightsAndNoMore(String kind, int open, int read, int operate) throws Exception {
        Secrets secrets = newSecrets("job");
        serve(new Keyring(secrets), secrets);
        String header = switch (kind) {
            case "none" -> "Accept: */*";
            case "wrong" -> bearer(newSecrets("other"), Secrets.OPERATE_TOKENS);
            default -> bearer(secrets, kind + ".token");
        };

        assertThat(send("GET /open", header)).startsWith("HTTP/1.1 " + open);
        assertThat(send("GET /read", header)).startsWith("HTTP/1.1 " + read);
        assertThat(send("POST /operate", header, JSON)).startsWith("HTTP/1.1 " + operate);
        assertThat(send("POST /operate", header, JSON, "Origin: https://evil.example"))
                .startsWith("HTTP/1.1 403");
    }

    @Test
    void newFilesTakeEffectAndBrokenOnesDoNot() throws Exception {
        Secrets mounted = newSecrets("mounted");
        Secrets next = newSecrets("next");
        String oldToken = bearer(mounted, Secrets.READ_TOKENS);
        String newToken = bearer(next, Secrets.READ_TOKENS);
        Keyring keyring = new Keyring(mounted);
        serve(keyring, mounted);

        copy(next, mounted, Secrets.KEY, Secrets.READ_TOKENS);
        keyring.reread();
        assertThat(send("GET /read", oldToken)).startsWith("HTTP/1.1 401");
        assertThat(send("GET /read", newToken)).startsWith("HTTP/1.1 200");

        copy(next, mounted, Secrets.CHAIN, Secrets.AUTHORITIES);
        keyring.reread();
        trust(newSecrets("unrelated"));
        assertThatThrownBy(() -> send("GET /open")).isInstanceOf(SSLHandshakeException.class);
        trust(next);
        assertThat(send("GET /read", newToken)).startsWith("HTTP/1.1 200");
    }

    @ParameterizedTest
    @CsvSource({"tls.key, not the certificate's", "ca.crt, signed by the authority"})
    void aFileFromAnotherSetIsFoundOutAtTheStart(String file, String complaint) throws IOException {
        Secrets secrets = newSecrets("job");
        copy(newSecrets("other"), secrets, file);

        assertThatThrownBy(secrets::check).isInstanceOf(ProblemException.class).hasMessageContaining(complaint);
    }

    @Test
    void aNewDirectoryOfSecretsIsClosedToOthers() throws IOException {
        assertThat(Files.getPosixFilePermissions(newSecrets("job").directory()))
                .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }

    @ParameterizedTest
    @CsvSource({"tls.key", "tls.crt", "ca.crt", "read.token", "operate.token"})
    void aBadFileIsNamedAndNotQuoted(String file) throws IOException {
        Secrets secrets = newSecrets("job");
        Path path = secrets.directory().resolve(file);
        assertThat(Files.getPosixFilePermissions(path)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
        Files.writeString(path, "hunter2");

        assertThatThrownBy(secrets::check).hasMessageContaining(file).hasMessageNotContaining("hunter2");
    }

    @Test
    void oneTokenCannotBeBothKinds() throws IOException {
        Path files = newSecrets("job").directory();
        Files.copy(files.resolve(Secrets.OPERATE_TOKENS), files.resolve(Secrets.READ_TOKENS), REPLACE_EXISTING);

        assertThatThrownBy(new Secrets(files)::check).hasMessageContaining("make them differ");
    }

    @Test
    void kafkaCredentialsWithoutAProtocolAreAMistake() throws IOException {
        Path file = Files.writeString(directory.resolve("kafka.properties"), "sasl.mechanism=PLAIN");

        assertThatThrownBy(new KafkaAccess(List.of(LOOPBACK), Optional.of(file))::clientConfig)
                .hasMessageContaining("security.protocol");
    }

    private static Protection plain(boolean insecure) {
        return new Protection(Optional.empty(), insecure, Optional.empty());
    }

    private Secrets newSecrets(String name) {
        return DevelopmentSecrets.write(
                directory.resolve(name), "dev", List.of(), Instant.now().plus(Duration.ofDays(30)));
    }

    private static void copy(Secrets from, Secrets to, String... files) throws IOException {
        for (String file : files) {
            Files.copy(from.directory().resolve(file), to.directory().resolve(file), REPLACE_EXISTING);
        }
    }

    private static String bearer(Secrets secrets, String file) {
        return "Authorization: Bearer " + secrets.tokens(file).getFirst();
    }

    private void serve(Keyring keyring, Secrets trusted) throws Exception {
        serve(Defences.with(keyring));
        trust(trusted);
    }

    private void trust(Secrets secrets) throws Exception {
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, new TrustManager[] {Membership.trusting(secrets.authorities())}, null);
        sockets = context.getSocketFactory();
    }

    private void serve(Defences defences) throws IOException {
        server = ApiServer.bind(LOOPBACK.resolve(), LOOPBACK.host(), defences.https(), defences.guard());
        Response ok = Response.ok("text/plain", "ok".getBytes(UTF_8));
        server.add(List.of(
                Route.get("/open", Access.OPEN, _ -> ok),
                Route.get("/read", Access.READ, _ -> ok),
                Route.post("/operate", Access.OPERATE, _ -> ok)));
    }

    private String send(String request, String... headers) throws IOException {
        StringBuilder text = new StringBuilder(request + " HTTP/1.1\r\nConnection: close\r\nContent-Length: 0\r\n");
        List.of(headers).forEach(header -> text.append(header).append("\r\n"));
        text.append(text.indexOf("Host:") < 0 ? "Host: 127.0.0.1\r\n\r\n" : "\r\n");
        try (Socket socket =
                sockets.createSocket(LOOPBACK.host(), URI.create(server.url()).getPort())) {
            socket.setSoTimeout(30_000);
            socket.getOutputStream().write(text.toString().getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
