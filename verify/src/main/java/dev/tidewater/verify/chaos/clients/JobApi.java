package dev.tidewater.verify.chaos.clients;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.tidewater.verify.chaos.record.Entry;
import dev.tidewater.verify.chaos.record.Recorder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The job's HTTP API, on whichever nodes answer. It records what it hears. Thread-safe. */
public final class JobApi implements AutoCloseable {
    private static final ObjectMapper JSON = new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);

    /** Longer than a pause, so that a zombie's late answer is heard. */
    private static final Duration READ_PATIENCE = Duration.ofSeconds(15);

    private static final Duration PATIENCE = Duration.ofSeconds(2);

    /** The code is 0 if no answer came. */
    record Reply(int code, String body) {
        /** Has no fields unless the request succeeded. */
        JsonNode json() {
            try {
                return JSON.readTree(code == 200 ? body : "{}");
            } catch (JsonProcessingException e) {
                throw new UncheckedIOException("cannot make sense of the answer " + body, e);
            }
        }
    }

    private final HttpClient http;
    private final List<String> givenUrls;
    private final Recorder recorder;
    private volatile List<String> urls;
    private volatile String lastToAnswer;
    private volatile Optional<Status> latest = Optional.empty();
    private volatile Optional<Credentials> credentials;

    public JobApi(List<String> urls, Optional<Credentials> credentials, Recorder recorder) {
        HttpClient.Builder client = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .connectTimeout(PATIENCE);
        credentials.map(Credentials::trust).ifPresent(client::sslContext);
        this.http = client.build();
        this.credentials = credentials;
        this.givenUrls = urls;
        this.urls = urls;
        this.lastToAnswer = urls.getFirst();
        this.recorder = recorder;
    }

    /** Empty if the job runs in the clear. */
    public Optional<Credentials> credentials() {
        return credentials;
    }

    /** The authorities that are trusted stay as they were. */
    public void useTokensOf(Credentials renewed) {
        credentials = Optional.of(renewed);
    }

    /** Names one of the nodes that were given which does not answer. */
    public Optional<String> silentNode() {
        return givenUrls.stream()
                .filter(url -> get(url + "/metrics").code() != 200)
                .findFirst()
                .map(url -> url + " does not answer");
    }

    /** One of those that were given, or of the workers in the latest status. */
    String anyNode(RandomGenerator random) {
        List<String> known = urls;
        return known.get(random.nextInt(known.size()));
    }

    /** The last status that any node gave. */
    public Optional<Status> latest() {
        return latest;
    }

    public Optional<Status> status() {
        List<String> candidates = new ArrayList<>(urls);
        Collections.shuffle(candidates);
        return Stream.of(lastToAnswer, candidates.getFirst(), candidates.getLast())
                .flatMap(url -> statusFrom(url).stream())
                .findFirst();
    }

    Optional<Status> statusFrom(String url) {
        return send(request(url + "/v1/status", PATIENCE))
                .filter(response -> response.statusCode() == 200)
                .map(response -> {
                    lastToAnswer = url;
                    return remember(parse(response.body()));
                });
    }

    public boolean rescale(int workers) {
        return order("/v1/rescale", "{\"workers\":" + workers + "}");
    }

    boolean repartition(String action, Optional<String> target) {
        String naming = target.map(name -> ",\"target\":\"" + name + "\"").orElse("");
        return order("/v1/repartition", "{\"action\":\"" + action + "\"" + naming + "}");
    }

    Entry.Read read(String url, String key, boolean stale) {
        String path = "/v1/keys/" + URLEncoder.encode(key, ISO_8859_1).replace("+", "%20");
        long startNanos = recorder.nanos();
        Optional<HttpResponse<String>> answer = send(request(url + path + (stale ? "?stale=true" : ""), READ_PATIENCE));
        return new Entry.Read(
                startNanos,
                recorder.nanos(),
                url,
                key,
                stale,
                answer.map(HttpResponse::statusCode).orElse(0),
                answer.map(response -> header(response, "Tidewater-Epoch")).orElse(-1L),
                answer.map(response -> header(response, "Tidewater-Offset")).orElse(-1L),
                answer.map(HttpResponse::body).orElse(""));
    }

    Reply get(String url) {
        return replyTo(request(url, READ_PATIENCE));
    }

    Reply getAsOperator(String url) {
        return replyTo(request(url, READ_PATIENCE, credentials.map(Credentials::operateToken)));
    }

    Reply post(String url, String body) {
        return replyTo(request(url, PATIENCE, credentials.map(Credentials::operateToken))
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(body)));
    }

    /** For a request with this token, whatever it may need. */
    Reply ask(String method, String url, Optional<String> token) {
        return replyTo(request(url, PATIENCE, token)
                .header("Content-Type", "application/json")
                .method(method, HttpRequest.BodyPublishers.ofString(method.equals("POST") ? "{}" : "")));
    }

    @Override
    public void close() {
        http.shutdownNow();
    }

    private boolean order(String path, String body) {
        long startNanos = recorder.nanos();
        Reply reply = post(lastToAnswer + path, body);
        long plan = reply.json().path("plan").asLong();
        recorder.add(new Entry.Order(startNanos, recorder.nanos(), body, reply.code(), plan));
        recorder.note("order " + body + ": " + reply.code() + " " + reply.body().strip());
        return reply.code() == 200;
    }

    private Reply replyTo(HttpRequest.Builder request) {
        return send(request)
                .map(answer -> new Reply(answer.statusCode(), answer.body()))
                .orElse(new Reply(0, ""));
    }

    private synchronized Status remember(Status status) {
        if (!latest.map(Status::tenures).equals(Optional.of(status.tenures()))) {
            recorder.add(new Entry.Owners(recorder.nanos(), status.tenures()));
        }
        if (!latest.map(Status::problems).orElse(List.of()).equals(status.problems())) {
            recorder.note("problems " + status.problems());
        }
        latest = Optional.of(status);
        urls = Stream.concat(givenUrls.stream(), status.urls()).distinct().toList();
        return status;
    }

    private Optional<HttpResponse<String>> send(HttpRequest.Builder request) {
        try {
            return Optional.of(http.send(request.build(), HttpResponse.BodyHandlers.ofString(ISO_8859_1)));
        } catch (IOException _) {
            return Optional.empty();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return Optional.empty();
        }
    }

    private HttpRequest.Builder request(String url, Duration patience) {
        return request(url, patience, credentials.map(Credentials::readToken));
    }

    private static HttpRequest.Builder request(String url, Duration patience, Optional<String> token) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url)).timeout(patience);
        token.ifPresent(shown -> request.header("Authorization", "Bearer " + shown));
        return request;
    }

    private static long header(HttpResponse<String> response, String name) {
        return response.headers().firstValueAsLong(name).orElse(-1);
    }

    private static Status parse(String body) {
        try {
            return JSON.readValue(body, Status.class);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot make sense of the status " + body, e);
        }
    }
}
