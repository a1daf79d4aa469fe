package dev.tidewater.node;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.adapters.transport.FreePorts;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A rolling restart goes by readiness, so one answer of "ready" from the wrong code could let it replace every controller. */
class OtherCodeIT {
    private final int kafka = FreePorts.reserve();
    private final String first = "127.0.0.1:" + FreePorts.reserve();
    private final String second = "127.0.0.1:" + FreePorts.reserve();

    @Test
    void aControllerWithOtherCodeIsNeverReady(@TempDir Path directory) throws Exception {
        int rightPort = FreePorts.reserve();
        int wrongPort = FreePorts.reserve();
        try (HttpClient http = HttpClient.newHttpClient();
                Run _ = Run.tidewater(
                        "broker",
                        "--dir=" + directory.resolve("kafka"),
                        "--port=" + kafka,
                        "--controller-port=" + FreePorts.reserve());
                Run right = controller("metering", first, rightPort, directory)) {
            await().atMost(Run.PATIENCE).until(() -> right.output().contains("Leading job"));
            await().atMost(Run.PATIENCE).ignoreExceptions().until(() -> readiness(http, rightPort) == HTTP_OK);
            // The job is created after its first controller has begun to lead.
            await().atMost(Run.PATIENCE).until(() -> answer(http, rightPort, "status") == HTTP_OK);

            Set<Integer> answers = ConcurrentHashMap.newKeySet();
            try (Run wrong = controller("nexmark", second, wrongPort, directory)) {
                await().atMost(Run.PATIENCE)
                        .pollInterval(Duration.ofMillis(2))
                        .ignoreExceptions()
                        .until(() -> {
                            answers.add(readiness(http, wrongPort));
                            return wrong.output().contains("its code is not the job's");
                        });
                answers.add(readiness(http, wrongPort));
            }

            assertThat(answers).containsOnly(HTTP_UNAVAILABLE);
        }
    }

    private Run controller(String job, String listen, int httpPort, Path directory) throws IOException {
        return Run.tidewater(
                "controller",
                "--job=" + job,
                "--name=grid",
                "--partitions=1",
                "--bootstrap=127.0.0.1:" + kafka,
                "--listen=" + listen,
                "--controllers=" + first + "," + second,
                "--http=127.0.0.1:" + httpPort,
                "--store=" + directory.resolve("store"));
    }

    private static int readiness(HttpClient http, int port) throws IOException, InterruptedException {
        return answer(http, port, "ready");
    }

    private static int answer(HttpClient http, int port, String path) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/v1/" + path))
                .build();
        return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    }
}
