package dev.tidewater.bench.engine;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The little of Tidewater's HTTP API that the bench uses. */
final class TidewaterApi {
    static final ObjectMapper JSON = new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final HttpClient http;
    private final Credentials credentials;
    private final URI base;

    record Status(
            String bootstrap,
            String http,
            boolean running,
            int wantedWorkers,
            List<String> problems,
            Plan plan,
            List<Worker> workers,
            List<Worker> spares) {

        List<Worker> active() {
            return workers.stream()
                    .filter(worker -> worker.role().equals("active"))
                    .toList();
        }

        List<Worker> everyone() {
            return Stream.concat(workers.stream(), spares.stream()).toList();
        }
    }

    record Plan(long number, boolean finished, long bytesLeft) {}

    record Worker(
            String id,
            long pid,
            String dir,
            String http,
            long term,
            String role,
            Map<String, Long> counters,
            List<Range> ranges) {
        long bytes() {
            return ranges.stream().mapToLong(Range::bytes).sum();
        }
    }

    record Range(int partition, String phase, long bytes) {}

    TidewaterApi(URI base, Credentials credentials) {
        this.http = credentials.newHttpClient();
        this.credentials = credentials;
        this.base = base;
    }

    URI keys() {
        return base.resolve("/v1/keys/");
    }

    Status status() throws IOException, InterruptedException {
        return JSON.readValue(send(credentials.request(base.resolve("/v1/status"))), Status.class);
    }

    /** A worker whose API cannot be reached from here is not waited for. */
    CompletableFuture<Boolean> isReady(Worker worker) {
        HttpRequest request = credentials
                .request(URI.create(worker.http()).resolve("/v1/ready"))
                .timeout(TIMEOUT)
                .build();
        return http.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                .thenApply(response -> response.statusCode() != HttpURLConnection.HTTP_UNAVAILABLE)
                .exceptionally(unreachable -> true);
    }

    /** Returns the number of the plan. */
    long rescale(int workers) throws IOException, InterruptedException {
        return JSON.readTree(post("/v1/rescale", "{\"workers\":" + workers + "}"))
                .path("plan")
                .asLong();
    }

    void followInput(String field) throws IOException, InterruptedException {
        post("/v1/follow-input", "{" + field + ",\"confirm\":true}");
    }

    private String post(String path, String json) throws IOException, InterruptedException {
        return send(credentials
                .request(base.resolve(path))
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(json)));
    }

    private String send(HttpRequest.Builder request) throws IOException, InterruptedException {
        HttpResponse<String> response =
                http.send(request.timeout(TIMEOUT).build(), HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() != 200) {
            throw new IOException(response.uri() + " answered " + response.statusCode() + " "
                    + response.body().strip());
        }
        return response.body();
    }
}
