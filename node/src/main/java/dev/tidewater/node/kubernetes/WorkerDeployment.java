package dev.tidewater.node.kubernetes;

import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.jr.ob.JSON;
import dev.tidewater.adapters.tls.Membership;
import dev.tidewater.adapters.tls.Pem;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.remote.UnavailableException;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;

/** One Deployment and its pods, through the API server. These four requests do not justify a client library in every node's image. */
public final class WorkerDeployment {
    private static final String DELETION_COST = "controller.kubernetes.io/pod-deletion-cost";
    private static final Duration TIMEOUT = Duration.ofSeconds(15);
    private static final int PODS_PER_PAGE = 200;
    private static final int TOO_MANY_REQUESTS = 429;

    private final URI server;
    private final Path account;
    private final String name;
    private final String deploymentPath;
    private final String podsPath;
    private final HttpClient http;

    /** @param account has the files {@code token}, {@code ca.crt} and {@code namespace}, as Kubernetes mounts them */
    public WorkerDeployment(URI server, Path account, String name) {
        this.server = server;
        this.account = account;
        this.name = name;
        String namespace = "/namespaces/" + escaped(fromAccount("namespace"));
        this.deploymentPath = "/apis/apps/v1" + namespace + "/deployments/" + escaped(name);
        this.podsPath = "/api/v1" + namespace + "/pods";
        // With HTTP/2, a connection that has gone silent would stay in use after its requests have timed out.
        this.http = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .sslContext(trust())
                .connectTimeout(TIMEOUT)
                .build();
    }

    Replicas read() {
        Object deployment = get(deploymentPath);
        if (at(deployment, "spec", "selector", "matchExpressions").isPresent()) {
            throw new ProblemException(this + " selects its pods by expressions; give it matchLabels alone");
        }
        Map<?, ?> labels =
                (Map<?, ?>) at(deployment, "spec", "selector", "matchLabels").orElseThrow();
        String selector = labels.entrySet().stream()
                .map(label -> label.getKey() + "=" + label.getValue())
                .collect(Collectors.joining(","));
        return new Replicas(
                textAt(deployment, "metadata", "resourceVersion"),
                numberAt(deployment, "spec", "replicas"),
                numberAt(deployment, "status", "observedGeneration") < numberAt(deployment, "metadata", "generation")
                        || numberAt(deployment, "status", "updatedReplicas")
                                < numberAt(deployment, "status", "replicas"),
                podsWith(selector));
    }

    void scale(Replicas from, int count) {
        Map<String, ?> change =
                Map.of("metadata", Map.of("resourceVersion", from.version()), "spec", Map.of("replicas", count));
        patch(deploymentPath + "/scale", change);
    }

    void setDeletionCost(String pod, int cost) {
        patch(
                podsPath + "/" + pod,
                Map.of("metadata", Map.of("annotations", Map.of(DELETION_COST, String.valueOf(cost)))));
    }

    @Override
    public String toString() {
        return "the Deployment " + name;
    }

    private List<Replicas.Pod> podsWith(String selector) {
        List<Replicas.Pod> pods = new ArrayList<>();
        String next = "";
        do {
            Object page = get("%s?labelSelector=%s&limit=%d&continue=%s"
                    .formatted(podsPath, escaped(selector), PODS_PER_PAGE, escaped(next)));
            for (Object pod : listAt(page, "items")) {
                if (at(pod, "metadata", "deletionTimestamp").isEmpty()) {
                    pods.add(new Replicas.Pod(
                            textAt(pod, "metadata", "name"),
                            isReady(pod),
                            numberAt(pod, "metadata", "annotations", DELETION_COST)));
                }
            }
            next = textAt(page, "metadata", "continue");
        } while (!next.isEmpty());
        return pods;
    }

    private static boolean isReady(Object pod) {
        return listAt(pod, "status", "conditions").stream()
                .anyMatch(condition -> textAt(condition, "type").equals("Ready")
                        && textAt(condition, "status").equals("True"));
    }

    private Object get(String path) {
        return send(HttpRequest.newBuilder(server.resolve(path)));
    }

    private void patch(String path, Map<String, ?> change) {
        try {
            var _ = send(HttpRequest.newBuilder(server.resolve(path))
                    .header("Content-Type", "application/merge-patch+json")
                    .method("PATCH", BodyPublishers.ofByteArray(JSON.std.asBytes(change))));
        } catch (IOException e) {
            throw new IllegalStateException("cannot write " + change, e);
        }
    }

    private Object send(HttpRequest.Builder request) {
        try {
            HttpResponse<byte[]> response = exchange(
                    request.header("Authorization", "Bearer " + token()).build());
            Map<String, Object> body = JSON.std.mapFrom(response.body());
            int code = response.statusCode();
            if (code == HTTP_OK) {
                return body;
            }
            String message = "Kubernetes answered " + code + ": " + textAt(body, "message");
            boolean mayPass = code == HTTP_NOT_FOUND
                    || code == HTTP_CONFLICT
                    || code == TOO_MANY_REQUESTS
                    || code >= HTTP_INTERNAL_ERROR;
            throw mayPass
                    ? new UnavailableException(message)
                    : new ProblemException(message + "; the service account needs get on the Deployment,"
                            + " patch on its scale, and list and patch on pods");
        } catch (IOException e) {
            throw new UnavailableException("Kubernetes does not answer at " + server + " (" + e + ")");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ProblemException("interrupted while waiting for Kubernetes", e);
        }
    }

    /** A request's own timeout would end with the headers, and a connection can also go silent after those. */
    private HttpResponse<byte[]> exchange(HttpRequest request) throws IOException, InterruptedException {
        CompletableFuture<HttpResponse<byte[]>> response = http.sendAsync(request, BodyHandlers.ofByteArray());
        try {
            return response.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            throw new IOException(e.getCause());
        } catch (TimeoutException e) {
            throw new HttpTimeoutException("request timed out");
        } finally {
            response.cancel(true);
        }
    }

    /** The kubelet renews it. The client would print one that is no valid header. */
    private String token() {
        String token = fromAccount("token");
        if (!token.matches("\\p{Graph}+")) {
            throw new ProblemException(account.resolve("token") + " must hold one token, on one line");
        }
        return token;
    }

    private SSLContext trust() {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, new TrustManager[] {Membership.trusting(Pem.certificates(fromAccount("ca.crt")))}, null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new ProblemException(account.resolve("ca.crt") + " is not an authority's certificate: " + e, e);
        }
    }

    private String fromAccount(String file) {
        try {
            return Files.readString(account.resolve(file)).strip();
        } catch (IOException e) {
            throw new ProblemException(
                    "cannot read " + account.resolve(file)
                            + "; run this in a pod whose service account is mounted, or give --account",
                    e);
        }
    }

    private static Optional<Object> at(Object tree, String... path) {
        Optional<Object> found = Optional.of(tree);
        for (String field : path) {
            found = found.map(node -> node instanceof Map<?, ?> fields ? fields.get(field) : null);
        }
        return found;
    }

    private static String textAt(Object tree, String... path) {
        return at(tree, path).map(String::valueOf).orElse("");
    }

    /** Kubernetes leaves out a number that is zero. */
    private static int numberAt(Object tree, String... path) {
        return at(tree, path).map(String::valueOf).map(Integer::parseInt).orElse(0);
    }

    private static List<?> listAt(Object tree, String... path) {
        return at(tree, path).orElse(null) instanceof List<?> list ? list : List.of();
    }

    private static String escaped(String text) {
        return URLEncoder.encode(text, UTF_8);
    }
}
