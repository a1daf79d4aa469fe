package dev.tidewater.broker;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.Callable;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import kafka.tools.StorageTool;
import org.apache.kafka.common.utils.Time;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * One Kafka node, both broker and KRaft controller, in this process. Prints one line once it serves clients.
 *
 * <p>A node that lost its disk copies a partition back before it leads it, and the quorum's log before it votes: see
 * {@link RollCall} and {@link Quorum}. So a new cluster starts only once all its voters have been started.
 */
@Command(name = "tidewater broker", description = "Runs one Kafka node, alone or as one of a few.", sortOptions = false)
public final class Broker implements Callable<Integer> {
    /** The default is fixed, so that nodes formatted apart from each other form one cluster. */
    @Option(names = "--cluster-id", description = "Kafka's cluster id, if the directory is new.")
    private String clusterId = "dGlkZXdhdGVyLWxvY2FsIQ";

    @Option(names = "--dir", required = true, description = "Holds the data. Start on it again to go on.")
    private Path directory;

    @Option(names = "--port", required = true, description = "Where clients connect.")
    private int port;

    @Option(names = "--controller-port", required = true, description = "Where Kafka's own quorum meets.")
    private int controllerPort;

    @Option(names = "--host", description = "The address to listen on and advertise. Default: ${DEFAULT-VALUE}.")
    private String host = "127.0.0.1";

    @Option(names = "--id", description = "This node's number among the voters. Default: ${DEFAULT-VALUE}.")
    private int id = 1;

    @Option(
            names = "--voters",
            split = ",",
            paramLabel = "ID@HOST:PORT",
            description = "The controller ports of the quorum. A node that is not among them is only a broker.")
    private List<String> voters = new ArrayList<>();

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Overrides a Kafka broker setting.")
    private Map<String, String> overrides = new LinkedHashMap<>();

    @Option(names = "--help", usageHelp = true, description = "Shows this text.")
    boolean help;

    private Broker() {}

    public static void main(String[] args) {
        System.exit(new CommandLine(new Broker())
                .setExecutionExceptionHandler((failure, command, parsed) -> {
                    command.getErr().println("The broker stopped: " + rootCause(failure));
                    return 1;
                })
                .execute(args));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        BrokerSettings node = new BrokerSettings(
                directory,
                id,
                host,
                port,
                controllerPort,
                voters.stream().map(Voter::parse).toList());
        Properties settings = node.toProperties();
        settings.putAll(overrides);
        Path file = Files.createDirectories(directory).resolve("server.properties");
        try (Writer out = Files.newBufferedWriter(file)) {
            settings.store(out, "Written at every start. Change a setting with --set.");
        }
        if (!Files.exists(node.diskLabel())) {
            format(node, file);
        }
        KafkaRaftServer server = new KafkaRaftServer(KafkaConfig.fromProps(settings, false), Time.SYSTEM);
        Runtime.getRuntime().addShutdownHook(new Thread(server::shutdown, "broker-shutdown"));
        server.startup();
        if (node.isOneOfSeveralVoters()) {
            Quorum.awaitVote(node.diskLabel(), node.voters());
        }
        System.out.println("Kafka is listening on " + host + ":" + port);
        server.awaitShutdown();
        return 0;
    }

    private void format(BrokerSettings node, Path settings) throws IOException, InterruptedException {
        List<String> format = new ArrayList<>(
                List.of("format", "--ignore-formatted", "--cluster-id", clusterId, "--config", settings.toString()));
        if (node.isOneOfSeveralVoters()) {
            System.out.println(
                    "This voter's disk is empty. It waits until another leads, or all say that theirs are too");
            format.add(
                    switch (RollCall.hold(node.self(), node.voters())) {
                        case FOUND_A_QUORUM -> "--standalone";
                        case JOIN_THE_QUORUM -> "--no-initial-controllers";
                    });
        }
        PrintStream silence = new PrintStream(OutputStream.nullOutputStream(), false, StandardCharsets.UTF_8);
        if (StorageTool.execute(format.toArray(String[]::new), silence) != 0) {
            throw new IOException("Kafka could not format " + directory + "; check that it is writable");
        }
    }

    private static Throwable rootCause(Throwable failure) {
        Throwable cause = failure.getCause();
        return cause == null ? failure : rootCause(cause);
    }
}
