package dev.tidewater.verify.chaos;

import dev.tidewater.verify.chaos.cluster.Operation;
import dev.tidewater.verify.chaos.cluster.Sandbox;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** What a run can be told. */
final class Options {
    @Option(
            names = "--job",
            description =
                    "metering, or shop: timers, windows, joins and re-keys, with savepoints, an upgrade and --sigterm. Default: ${DEFAULT-VALUE}.")
    String job = "metering";

    // Checks drains under faults. Off by default, so that an old seed deals the faults that it always did. Turn it on
    // after a change to draining; the shop job always has it. Its gain is coverage, and was not measured. See
    // journal/runs/long-runs.md.
    @Option(names = "--sigterm", description = "Adds SIGTERM to the faults, and requires clean drains between storms.")
    boolean sigterm;

    // Checks the loss of all disks, controllers or brokers at once. Off by default, so that an old seed deals the
    // faults that it always did. Turn it on before a release, and after a change to recovery or the broker. Its gain
    // is coverage, and was not measured. See journal/runs/long-runs.md.
    @Option(
            names = "--disasters",
            description =
                    "Adds faults that take all disks, all controllers or all brokers at once, or a broker's disk.")
    boolean disasters;

    // Checks tokens and renewals under faults. Off by default, since most changes do not touch them, and TLS takes
    // processor time. Turn it on before a release, and after a change to the transport or the API. Its gain is
    // coverage, and was not measured. See journal/runs/long-runs.md.
    @Option(
            names = "--tls",
            description =
                    "Turns on TLS and tokens everywhere, renews them after the first storm, and tries to get in without.")
    boolean tls;

    // Checks the blocks and their remedies. Off by default, since it makes a run much longer, and changes what a seed
    // deals. Turn it on before a release, and after a change to the use of Kafka or the store. Its gain is coverage,
    // and was not measured. See journal/decisions/operations-in-chaos.md.
    @Option(
            names = "--operations",
            description =
                    "Adds what operators and networks do to Kafka and the store, and takes the ways out where that blocks the job.")
    boolean allOperations;

    // Checks only the operations that you name. Off by default, for the same reasons as --operations. Turn it on to
    // repeat one, or for those that come only by name. Its gain is coverage, and was not measured. See
    // journal/decisions/operations-in-chaos.md and journal/bugs/bug-K60-deposed-broker-never-caught-its-bug.md.
    @Option(
            names = "--operation",
            split = ",",
            paramLabel = "NAME",
            description =
                    "Adds some operations. Those after doubled-partitions come only by name: ${COMPLETION-CANDIDATES}.")
    List<Operation> someOperations = List.of();

    @Option(
            names = "--kafka",
            paramLabel = "VERSION",
            description = "Of the brokers: 4.4, or 3.9, which needs the source tree. Default: ${DEFAULT-VALUE}.")
    String kafka = System.getenv().getOrDefault("TIDEWATER_KAFKA", "4.4");

    @Option(
            names = "--duration",
            converter = Span.class,
            description = "Of the faults, as 90s, 10m or 1h. Default: 3m.")
    Duration duration = Duration.ofMinutes(3);

    @Option(names = "--seed", description = "Fixes the load and the order of faults, but not their timing.")
    long seed = ThreadLocalRandom.current().nextLong(1_000_000);

    @Option(names = "--dir", description = "A new directory for the record, logs and data. Default: a temporary one.")
    @Nullable
    Path directory;

    // Leaves the record of a run that passed. Off by default, since it takes disk space. Turn it on to look into such a
    // run. No gain was measured. See journal/decisions/switches-that-are-off.md.
    @Option(names = "--keep", description = "Keeps the directory even if every promise held.")
    boolean keep;

    @Option(names = "--meters", description = "Or customers. Default: ${DEFAULT-VALUE}.")
    int meters = 2000;

    @Option(names = "--rate", description = "Events a second. Default: ${DEFAULT-VALUE}.")
    int rate = 1000;

    @Option(names = "--reads", description = "Reads a second. Default: ${DEFAULT-VALUE}.")
    int reads = 200;

    @Option(names = "--min-workers", description = "The smallest rescale. Default: ${DEFAULT-VALUE}.")
    int minWorkers = 2;

    @Option(names = "--max-workers", description = "The largest. One more runs as a spare. Default: ${DEFAULT-VALUE}.")
    int maxWorkers = 5;

    @Option(names = "--controllers", description = "Default: ${DEFAULT-VALUE}.")
    int controllers = 3;

    @Option(names = "--partitions", description = "Default: ${DEFAULT-VALUE}.")
    int partitions = 4;

    @Option(names = "--faults-at-once", description = "Default: ${DEFAULT-VALUE}.")
    int faultsAtOnce = 2;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A setting for workers and controllers.")
    List<String> settings = List.of();

    @Option(names = "--patience", converter = Span.class, description = "For each step of convergence. Default: 2m.")
    Duration patience = Duration.ofMinutes(2);

    @Option(
            names = "--bootstrap",
            paramLabel = "HOST:PORT",
            description = "With --url: only loads, reads, rescales and checks a job that someone else runs and"
                    + " breaks. They must restart workers that exit, and end their faults with --duration.")
    @Nullable
    String bootstrap;

    @Option(
            names = "--url",
            split = ",",
            paramLabel = "URL",
            description = "The HTTP APIs of some of that job's nodes.")
    List<String> urls = List.of();

    @Option(
            names = "--secrets",
            paramLabel = "DIR",
            description = "That job's secrets, if it has any. Its Kafka must take the same certificate.")
    @Nullable
    Path secrets;

    @Option(names = "--check", paramLabel = "DIR", description = "Only checks the record that a run left in DIR.")
    @Nullable
    Path recorded;

    boolean isShop() {
        return job.equals("shop");
    }

    /** Those that were asked for and can be made here. */
    Set<Operation> operations() {
        Set<Operation> chosen = EnumSet.noneOf(Operation.class);
        chosen.addAll(someOperations);
        if (allOperations) {
            chosen.addAll(Operation.usual());
        }
        if (disasters) {
            chosen.removeAll(Operation.lossesInStorms());
        }
        if (!isShop()) {
            chosen.remove(Operation.POISON_RECORD);
        }
        if (!Sandbox.isInside()) {
            chosen.removeAll(Set.of(
                    Operation.DEPOSED_BROKER,
                    Operation.SLOW_FOLLOWER,
                    Operation.DEPOSED_AT_A_CUT,
                    Operation.DEPOSED_JOURNAL,
                    Operation.UNCLEAN_ELECTION));
        }
        return chosen;
    }

    boolean terminates() {
        return sigterm || isShop();
    }

    static final class Span implements ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            return Duration.parse("PT" + text.toUpperCase(Locale.ROOT) + (text.matches("[0-9]+") ? "S" : ""));
        }
    }
}
