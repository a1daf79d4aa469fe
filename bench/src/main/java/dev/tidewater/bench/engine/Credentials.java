package dev.tidewater.bench.engine;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** What the bench's clients need to be let into an engine's Kafka and its HTTP API. */
public final class Credentials {
    public static final Credentials NONE = new Credentials(new Properties(), Optional.empty(), Optional.empty());

    private final Properties kafka;
    private final Optional<SSLContext> tls;
    private final Optional<String> token;

    private Credentials(Properties kafka, Optional<SSLContext> tls, Optional<String> token) {
        this.kafka = kafka;
        this.tls = tls;
        this.token = token;
    }

    /** Reads the files that docs/security.md tells any client of a local cluster to use. */
    static Credentials read(Path secrets, Path kafkaSettings) throws IOException {
        try (InputStream settings = Files.newInputStream(kafkaSettings);
                InputStream authority = Files.newInputStream(secrets.resolve("ca.crt"))) {
            Properties kafka = new Properties();
            kafka.load(settings);
            String token = Files.readString(secrets.resolve("operate.token")).strip();
            return new Credentials(kafka, Optional.of(trusting(authority)), Optional.of(token));
        } catch (GeneralSecurityException e) {
            throw new BenchException("cannot use the authority in " + secrets + ": " + e, e);
        }
    }

    /** The same, with more settings for Kafka's clients. */
    public Credentials with(Map<String, String> kafkaSettings) {
        Properties all = new Properties();
        all.putAll(kafka);
        all.putAll(kafkaSettings);
        return new Credentials(all, tls, token);
    }

    public Map<String, Object> addedTo(Map<String, Object> kafkaConfig) {
        Map<String, Object> all = new HashMap<>(kafkaConfig);
        kafka.stringPropertyNames().forEach(name -> all.put(name, kafka.getProperty(name)));
        return all;
    }

    public HttpClient newHttpClient() {
        HttpClient.Builder client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        tls.ifPresent(client::sslContext);
        return client.build();
    }

    public HttpRequest.Builder request(URI uri) {
        HttpRequest.Builder request = HttpRequest.newBuilder(uri);
        token.ifPresent(bearer -> request.header("Authorization", "Bearer " + bearer));
        return request;
    }

    private static SSLContext trusting(InputStream authority) throws GeneralSecurityException, IOException {
        KeyStore store = KeyStore.getInstance("PKCS12");
        store.load(null, null);
        store.setCertificateEntry("job", CertificateFactory.getInstance("X.509").generateCertificate(authority));
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(store);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trust.getTrustManagers(), null);
        return context;
    }
}
