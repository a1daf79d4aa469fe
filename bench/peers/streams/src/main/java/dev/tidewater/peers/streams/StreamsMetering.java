package dev.tidewater.peers.streams;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.Reader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.function.Supplier;
import org.apache.kafka.streams.CloseOptions;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.LagInfo;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;

/**
 * One worker, with the arguments {@code SETTINGS_FILE PARTITIONS HTTP_PORT ACCOUNTS}. It is a spare until it is asked to {@code
 * /join}, tells its {@code /status} and {@code /lag}, and leaves the group on SIGTERM.
 */
public final class StreamsMetering {
    private StreamsMetering() {}

    public static void main(String[] args) throws IOException {
        Properties settings = new Properties();
        try (Reader file = Files.newBufferedReader(Path.of(args[0]))) {
            settings.load(file);
        }
        KafkaStreams streams = new KafkaStreams(Meters.topology(Integer.parseInt(args[1]), Boolean.parseBoolean(args[3])), settings);
        streams.setUncaughtExceptionHandler(_ -> StreamThreadExceptionResponse.REPLACE_THREAD);
        // By default a worker that stops keeps its tasks until its session times out.
        CloseOptions leave = CloseOptions.groupMembershipOperation(CloseOptions.GroupMembershipOperation.LEAVE_GROUP);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> streams.close(leave)));

        HttpServer http = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(args[2])), 0);
        serve(http, "/status", () -> status(streams));
        serve(http, "/lag", () -> Long.toString(longestLag(streams)));
        serve(http, "/join", () -> {
            // The answer does not wait, so that workers which are asked in turn still join in one rebalance.
            new Thread(streams::start, "join").start();
            return status(streams);
        });
        http.start();
    }

    /** Running means that no rebalance is under way and every active task has been restored. */
    private static String status(KafkaStreams streams) {
        int tasks = streams.metadataForLocalThreads().stream()
                .mapToInt(thread -> thread.activeTasks().size())
                .sum();
        return "{\"running\":" + (streams.state() == KafkaStreams.State.RUNNING) + ",\"tasks\":" + tasks + "}";
    }

    /** How many changelog records the least ready standby has yet to read. */
    private static long longestLag(KafkaStreams streams) {
        return streams.allLocalStorePartitionLags().values().stream()
                .flatMap(store -> store.values().stream())
                .mapToLong(LagInfo::offsetLag)
                .max()
                .orElse(0);
    }

    private static void serve(HttpServer http, String path, Supplier<String> answer) {
        http.createContext(path, exchange -> {
            try (exchange) {
                byte[] body = answer.get().getBytes(StandardCharsets.UTF_8);
                exchange.sendResponseHeaders(200, body.length);
                exchange.getResponseBody().write(body);
            }
        });
    }
}
