package dev.tidewater.codecs;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.SocketException;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Sends blocking requests to whichever of a registry's servers answers. */
final class RegistryRequests {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String MEDIA_TYPE = "application/vnd.schemaregistry.v1+json";
    private static final int TIMEOUT_MILLIS = 5000;
    private static final int MAX_ANSWER_BYTES = 16 << 20;

    /** A failure goes into every heartbeat. */
    private static final int MAX_MESSAGE_CHARS = 600;

    private static final Set<Integer> REFUSALS = Set.of(400, 403, 404, 405, 501);

    /** The registry, or a gateway before it, does not serve this request to this job. Any other failure may pass. */
    static final class RefusedException extends IOException {
        private static final long serialVersionUID = 1L;

        private final boolean isForbidden;

        RefusedException(String message, boolean isForbidden) {
            super(message);
            this.isForbidden = isForbidden;
        }

        /** Whether the job lacks a right. Otherwise the server lacks the request. */
        boolean isForbidden() {
            return isForbidden;
        }
    }

    /** No server answered, and one took the request and closed the connection. Some do that for a route that they lack. */
    static final class HungUpException extends IOException {
        private static final long serialVersionUID = 1L;

        HungUpException(String message) {
            super(message);
        }
    }

    private record Answer(int status, JsonNode body) {}

    private final List<String> urls;
    private final Map<String, Supplier<String>> headers;
    private final @Nullable SSLSocketFactory tls;

    /** The server that answered last. */
    private volatile int preferred;

    private RegistryRequests(List<String> urls, Map<String, Supplier<String>> headers, @Nullable SSLSocketFactory tls) {
        this.urls = urls;
        this.headers = headers;
        this.tls = tls;
    }

    static RegistryRequests to(String urls) {
        return new RegistryRequests(
                Stream.of(urls.split(",", -1)).map(RegistryRequests::checked).toList(), Map.of(), null);
    }

    RegistryRequests withHeader(String name, Supplier<String> value) {
        Map<String, Supplier<String>> more = new HashMap<>(headers);
        more.put(name, value);
        return new RegistryRequests(urls, more, tls);
    }

    RegistryRequests withTls(SSLSocketFactory sockets) {
        return new RegistryRequests(urls, headers, sockets);
    }

    /** Whether the URL puts every request into one context of the registry. */
    boolean namesContext() {
        return urls.get(0).contains("/contexts/");
    }

    JsonNode send(String path, @Nullable JsonNode body) throws IOException {
        return send(path, body, Set.of()).orElseThrow();
    }

    /**
     * @param body is posted; without one, this is a GET
     * @param absences the registry's error codes for which this gives nothing. A 404 without one may come from a proxy, and is a failure
     */
    Optional<JsonNode> send(String path, @Nullable JsonNode body, Set<Integer> absences) throws IOException {
        String failure = "";
        Set<Integer> statuses = new HashSet<>();
        boolean hasHungUp = false;
        int first = preferred;
        for (int i = 0; i < urls.size(); i++) {
            int server = (first + i) % urls.size();
            String url = urls.get(server) + path;
            try {
                Answer answer = exchange(url, body);
                boolean isAbsent = answer.status() == HttpURLConnection.HTTP_NOT_FOUND
                        && absences.contains(answer.body().path("error_code").asInt());
                if (isAbsent
                        || (answer.status() == HttpURLConnection.HTTP_OK
                                && answer.body().isContainerNode())) {
                    preferred = server;
                    return isAbsent ? Optional.empty() : Optional.of(answer.body());
                }
                statuses.add(answer.status());
                failure = url + " answered " + answer.status() + ", " + messageOf(answer);
            } catch (IOException e) {
                hasHungUp |= e.getClass() == SocketException.class;
                // What a server has said tells more than that another is down.
                failure = failure.isEmpty() ? url + " cannot be reached: " + e : failure;
            }
        }
        if (hasHungUp && statuses.isEmpty()) {
            throw new HungUpException(failure);
        }
        boolean isRefused = !statuses.isEmpty() && REFUSALS.containsAll(statuses);
        throw isRefused
                ? new RefusedException(failure, statuses.contains(HttpURLConnection.HTTP_FORBIDDEN))
                : new IOException(failure);
    }

    private Answer exchange(String url, @Nullable JsonNode body) throws IOException {
        HttpURLConnection connection =
                (HttpURLConnection) URI.create(url).toURL().openConnection();
        try {
            if (tls != null && connection instanceof HttpsURLConnection secure) {
                secure.setSSLSocketFactory(tls);
            }
            connection.setConnectTimeout(TIMEOUT_MILLIS);
            connection.setReadTimeout(TIMEOUT_MILLIS);
            connection.setInstanceFollowRedirects(false);
            connection.setRequestProperty("Accept", MEDIA_TYPE + ", application/json");
            for (Map.Entry<String, Supplier<String>> header : headers.entrySet()) {
                String value = header.getValue().get();
                // The JDK's own complaint would quote the secret.
                if (value.contains("\n") || value.contains("\r")) {
                    throw new IOException("the header " + header.getKey() + " has a line break");
                }
                connection.setRequestProperty(header.getKey(), value);
            }
            if (body != null) {
                connection.setRequestProperty("Content-Type", MEDIA_TYPE);
                connection.setDoOutput(true);
                try (OutputStream out = connection.getOutputStream()) {
                    out.write(JSON.writeValueAsBytes(body));
                }
            }
            int status = connection.getResponseCode();
            try (InputStream in = status < 400 ? connection.getInputStream() : connection.getErrorStream()) {
                return new Answer(
                        status, in == null ? MissingNode.getInstance() : jsonOf(in.readNBytes(MAX_ANSWER_BYTES)));
            }
        } finally {
            connection.disconnect();
        }
    }

    private static JsonNode jsonOf(byte[] bytes) throws IOException {
        try {
            return JSON.readTree(bytes);
        } catch (JacksonException e) {
            return MissingNode.getInstance();
        }
    }

    private static String messageOf(Answer answer) {
        boolean isDenied = answer.status() == HttpURLConnection.HTTP_UNAUTHORIZED
                || answer.status() == HttpURLConnection.HTTP_FORBIDDEN;
        String message = answer.body()
                .path("message")
                .asText(isDenied ? "so check the job's credentials" : "but not as a schema registry does");
        return message.substring(0, Math.min(message.length(), MAX_MESSAGE_CHARS));
    }

    /** No complaint quotes the URL, which may hold a password. */
    private static String checked(String url) {
        String advice = "a schema registry's URL must look like https://host:8081";
        URI uri;
        try {
            uri = new URI(url.strip());
        } catch (URISyntaxException e) {
            throw new IllegalArgumentException(advice + ", but this one has: " + e.getReason());
        }
        if (uri.getRawAuthority() == null || !List.of("http", "https").contains(String.valueOf(uri.getScheme()))) {
            throw new IllegalArgumentException(advice);
        } else if (uri.getRawAuthority().contains("@")) {
            throw new IllegalArgumentException(advice + "; give its user and password to withBasicAuth(...)");
        }
        return uri.toString().replaceAll("/+$", "");
    }
}
