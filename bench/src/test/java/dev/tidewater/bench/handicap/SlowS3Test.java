package dev.tidewater.bench.handicap;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowS3Test {
    private static final int READS = 10;

    @Test
    void keepsAnObjectAndDelaysEveryRequestOfAConnection(@TempDir Path directory) throws Exception {
        try (SlowS3 s3 = new SlowS3(directory, 0);
                HttpClient http = HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .build()) {
            URI object = URI.create(s3.location().replaceFirst(".*endpoint=", "") + "/state/a");
            HttpRequest put = HttpRequest.newBuilder(object)
                    .PUT(HttpRequest.BodyPublishers.ofString("bytes"))
                    .build();
            assertThat(http.send(put, BodyHandlers.ofString()).statusCode()).isEqualTo(200);

            long startNanos = System.nanoTime();
            for (int i = 0; i < READS; i++) {
                assertThat(http.send(HttpRequest.newBuilder(object).build(), BodyHandlers.ofString())
                                .body())
                        .isEqualTo("bytes");
            }
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                    .isGreaterThan(Duration.ofMillis(READS * SlowHttpProxy.MIN_DELAY_MILLIS));
        }
    }
}
