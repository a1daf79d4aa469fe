package dev.tidewater.node.remote;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import dev.tidewater.node.document.Failure;
import dev.tidewater.node.document.Json;
import dev.tidewater.node.document.KeyPath;
import dev.tidewater.node.document.Mended;
import dev.tidewater.node.document.Planned;
import dev.tidewater.node.document.Preview;
import dev.tidewater.node.document.RemedyRequest;
import dev.tidewater.node.document.RemedyResult;
import dev.tidewater.node.document.Repartition;
import dev.tidewater.node.document.Rescale;
import dev.tidewater.node.document.ScanFrom;
import dev.tidewater.node.document.Status;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.security.Caller;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/**
 * Calls the API of whichever node answers, starting with the one that did last. It uses {@link HttpURLConnection},
 * because building an {@code HttpClient} costs half a second of CPU.
 */
public final class RemoteJob {
    private static final int CONNECT_TIMEOUT_MILLIS = 2_000;
    private static final int ANSWER_TIMEOUT_MILLIS = 15_000;

    /** A running node tries for seconds before it answers 503, so not all of a large job's nodes are asked. */
    private static final int MAX_FRUITLESS = 2;

    /** A node takes a line of 64 KiB. Those of 47b3386f1 take a cursor nowhere else. */
    private static final int MAX_QUERY_CHARS = 63 << 10;

    private final List<String> urls;
    private final Caller caller;

    public RemoteJob(List<String> urls) {
        this(urls, Caller.ANONYMOUS);
    }

    public RemoteJob(List<String> urls, Caller caller) {
        this.caller = caller;
        this.urls = new ArrayList<>(urls);
    }

    public Status status() {
        return get("/v1/status").as(Status.class);
    }

    /** Keeps asking while the job is unavailable, as it is when a standby controller takes over. */
    public Status status(Duration patience) {
        return Poll.whileUnavailable(patience, this::status);
    }

    public Optional<byte[]> read(byte[] key, boolean allowStale) {
        return viewIn(get(KeyPath.of(key) + (allowStale ? "?stale=true" : "")));
    }

    /** For a key as somebody types it, which for a number is in decimal. */
    public Optional<byte[]> readTyped(String key, boolean allowStale) {
        return viewIn(get(
                KeyPath.of(key.getBytes(StandardCharsets.UTF_8)) + "?typed=true" + (allowStale ? "&stale=true" : "")));
    }

    /** Only an answer that names an epoch is an owner's. Any other comes from a wrong path, a proxy or another server. */
    private static Optional<byte[]> viewIn(Answer answer) {
        if (!answer.namesEpoch() && (answer.code() == HTTP_NOT_FOUND || answer.code() == HTTP_OK)) {
            throw new ProblemException(answer.url() + " answered " + answer.code()
                    + ", but not as a key's owner does; is it a node's HTTP address, with no path after it?");
        }
        return answer.code() == HTTP_NOT_FOUND ? Optional.empty() : Optional.of(answer.okBody());
    }

    public Planned rescale(int workers) {
        return call("POST", "/v1/rescale", Json.write(new Rescale(workers, Optional.empty())))
                .as(Planned.class);
    }

    public Preview previewRescale(int workers) {
        return call("POST", "/v1/rescale", Json.write(new Rescale(workers, Optional.of(true))))
                .as(Preview.class);
    }

    public Preview previewRepartition(Repartition request) {
        Repartition dryRun = new Repartition(request.action(), request.target(), Optional.of(true));
        return call("POST", "/v1/repartition", Json.write(dryRun)).as(Preview.class);
    }

    public Planned repartition(Repartition request) {
        return call("POST", "/v1/repartition", Json.write(request)).as(Planned.class);
    }

    public <T extends Record & RemedyRequest> RemedyResult remedy(String path, T request) {
        return call("POST", path, Json.write(request)).as(RemedyResult.class);
    }

    public byte[] readState(Query query) {
        return get("/v1/state" + query).okBody();
    }

    public byte[] scan(Query query, Optional<String> cursor) {
        if (cursor.isPresent() && query.toString().length() + cursor.get().length() > MAX_QUERY_CHARS) {
            return call("POST", "/v1/scan" + query, Json.write(new ScanFrom(cursor.get())))
                    .okBody();
        }
        return get("/v1/scan" + query.with("cursor", cursor.orElse(null))).okBody();
    }

    public Mended mend(Query query, byte[] order) {
        return call("POST", "/v1/mend" + query, order).as(Mended.class);
    }

    <T extends Record> T fetch(String path, Class<T> answer) {
        return get(path).as(answer);
    }

    <T extends Record> T send(String method, String path, byte[] body, Class<T> answer) {
        return call(method, path, body).as(answer);
    }

    /** For an answer that may not fit in memory. It asks only the node that answered last. */
    InputStream open(String path) throws IOException {
        String url = urls.getFirst();
        HttpURLConnection connection = connect("GET", url + path, null);
        return connection.getResponseCode() == HTTP_OK
                ? connection.getInputStream()
                : new ByteArrayInputStream(exchange(url, connection, null).okBody());
    }

    private Answer get(String path) {
        return call("GET", path, null);
    }

    private Answer call(String method, String path, byte @Nullable [] command) {
        String firstFailure = null;
        Answer unavailable = null;
        int fruitless = 0;
        for (int tries = 0; tries < urls.size(); tries++) {
            String url = urls.getFirst();
            boolean connected = false;
            try {
                HttpURLConnection connection = connect(method, url + path, command);
                connected = true;
                Answer answer = exchange(url, connection, command);
                boolean mayAskAnother = answer.isStarting() || (method.equals("GET") && ++fruitless < MAX_FRUITLESS);
                if (answer.code() != HTTP_UNAVAILABLE || !mayAskAnother) {
                    return answer;
                }
                unavailable = unavailable == null || unavailable.isStarting() ? answer : unavailable;
                Collections.rotate(urls, -1);
            } catch (IOException e) {
                Collections.rotate(urls, -1);
                if (connected && command != null) {
                    // A split that is sent twice splits twice.
                    throw new UnavailableException(url + " took the command but did not answer (" + e.getMessage()
                            + "); 'tidewater status' shows whether it took effect");
                }
                String hint = connected && url.startsWith("http:") ? "; one with --secrets needs https://" : "";
                firstFailure = firstFailure != null ? firstFailure : url + " (" + e.getMessage() + hint + ")";
            }
        }
        if (unavailable != null) {
            return unavailable;
        }
        String others = urls.size() > 1 ? " or " + (urls.size() - 1) + " other addresses" : "";
        throw new UnavailableException("no node answers at " + firstFailure + others);
    }

    private HttpURLConnection connect(String method, String url, byte @Nullable [] body) throws IOException {
        HttpURLConnection connection =
                (HttpURLConnection) URI.create(url).toURL().openConnection();
        connection.setRequestMethod(method);
        connection.setConnectTimeout(CONNECT_TIMEOUT_MILLIS);
        connection.setReadTimeout(ANSWER_TIMEOUT_MILLIS);
        if (body != null) {
            connection.setDoOutput(true);
            connection.setRequestProperty("Content-Type", "application/json");
            // Streaming also stops the JDK from resending a POST by itself.
            connection.setFixedLengthStreamingMode(body.length);
        }
        caller.introduce(connection);
        try {
            connection.connect();
        } catch (SSLHandshakeException e) {
            if (e.getCause() instanceof CertificateException) {
                throw new ProblemException("cannot trust " + connection.getURL().getAuthority() + " (" + e.getMessage()
                        + "); give --secrets a directory with the job's ca.crt, and use a name in its certificate");
            }
            throw e;
        }
        return connection;
    }

    private static Answer exchange(String url, HttpURLConnection connection, byte @Nullable [] body)
            throws IOException {
        if (body != null) {
            connection.getOutputStream().write(body);
        }
        int code = connection.getResponseCode();
        try (InputStream in = code < HTTP_BAD_REQUEST ? connection.getInputStream() : connection.getErrorStream()) {
            return new Answer(
                    url,
                    code,
                    connection.getHeaderField("Tidewater-Epoch") != null,
                    in == null ? new byte[0] : in.readAllBytes());
        }
    }

    private record Answer(String url, int code, boolean namesEpoch, byte[] body) {
        /** Such a node has done nothing with the request. */
        boolean isStarting() {
            return code == HTTP_UNAVAILABLE && new String(body, StandardCharsets.UTF_8).contains(Failure.STARTING);
        }

        <T extends Record> T as(Class<T> type) {
            return parse(okBody(), type);
        }

        byte[] okBody() {
            if (code == HTTP_OK) {
                return body;
            }
            String error = parse(body, Failure.class).error();
            throw code == HTTP_UNAVAILABLE
                    ? new UnavailableException(url + " cannot answer just now: " + error)
                    : new ProblemException(error);
        }

        private <T extends Record> T parse(byte[] text, Class<T> type) {
            try {
                return Json.read(text, type);
            } catch (IllegalArgumentException e) {
                throw new ProblemException(
                        url + " answered " + code + ", but " + e.getMessage() + "; is it a node's HTTP address?", e);
            }
        }
    }
}
