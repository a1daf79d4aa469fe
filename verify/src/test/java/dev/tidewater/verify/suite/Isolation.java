package dev.tidewater.verify.suite;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What this machine can do to keep batches apart.
 *
 * @param cores those on which the runner itself may run
 * @param canPin whether a process can be kept to some of them, which takes Linux and {@code taskset}
 * @param hasNamespaces whether a batch can have ports and process ids of its own, which also takes root, {@code unshare} and {@code ip}
 */
record Isolation(List<Integer> cores, boolean canPin, boolean hasNamespaces) {
    private static final String ALLOWED = "Cpus_allowed_list:";

    /**
     * A JVM keeps a file in hsperfdata that is named after its process id, which is no longer unique. The shell stays, as the
     * first process, to reap the nodes that {@code tidewater up} leaves behind. When it ends, the kernel kills all the others.
     */
    private static final String FIRST_PROCESS =
            "mkdir -p /tmp/hsperfdata_root && mount -t tmpfs -o mode=755 none /tmp/hsperfdata_root && \"$@\"; exit $?";

    static Isolation ofThisMachine() {
        int count = Runtime.getRuntime().availableProcessors();
        List<Integer> allowed = allowedCores();
        boolean canPin = !allowed.isEmpty() && succeeds(List.of("taskset", "-c", listOf(allowed), "true"));
        // A container's quota can be less than the cores that it may use.
        List<Integer> cores = canPin
                ? allowed.stream().limit(count).toList()
                : IntStream.range(0, count).boxed().toList();
        List<String> trial = new ArrayList<>(namespaces(true));
        trial.add("true");
        return new Isolation(cores, canPin, succeeds(trial));
    }

    private static List<Integer> allowedCores() {
        try (Stream<String> lines = Files.lines(Path.of("/proc/self/status"))) {
            return lines.filter(line -> line.startsWith(ALLOWED))
                    .flatMap(line -> parse(line.substring(ALLOWED.length())).stream())
                    .toList();
        } catch (IOException _) {
            return List.of();
        }
    }

    /** Reads a list such as {@code 0-3,8}. */
    static List<Integer> parse(String list) {
        return Stream.of(list.strip().split(",", -1))
                .map(span -> span.split("-", -1))
                .flatMapToInt(ends ->
                        IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1])))
                .boxed()
                .toList();
    }

    /** What goes before a batch's command. */
    List<String> prefix(Batch batch, List<Integer> itsCores, boolean isSharing) {
        List<String> prefix = new ArrayList<>();
        if (canPin) {
            prefix.addAll(List.of("taskset", "-c", listOf(itsCores)));
        } else if (isSharing) {
            prefix.addAll(List.of("nice", "-n", "19"));
        }
        if (hasNamespaces) {
            prefix.addAll(namespaces(!batch.downloads()));
        }
        return prefix;
    }

    private static List<String> namespaces(boolean withNetwork) {
        List<String> command = new ArrayList<>(List.of("unshare", "--pid", "--mount-proc", "--fork", "--kill-child"));
        if (withNetwork) {
            command.add("--net");
        }
        command.addAll(List.of("bash", "-c", (withNetwork ? "ip link set lo up && " : "") + FIRST_PROCESS, "-"));
        return command;
    }

    /** Lets a batch that is running use more cores. A thread that starts just then may be missed, which costs only time. */
    void widen(Process batch, List<Integer> itsCores) {
        if (canPin) {
            pin(batch.toHandle(), itsCores);
            batch.descendants().forEach(process -> pin(process, itsCores));
        }
    }

    private static void pin(ProcessHandle process, List<Integer> itsCores) {
        // It fails if a thread ends while it goes through them.
        int attempts = 3;
        while (attempts > 0
                && process.isAlive()
                && !succeeds(List.of("taskset", "-acp", listOf(itsCores), Long.toString(process.pid())))) {
            attempts--;
        }
    }

    private static String listOf(List<Integer> cores) {
        return cores.stream().map(String::valueOf).collect(joining(","));
    }

    private static boolean succeeds(List<String> command) {
        try {
            ProcessBuilder builder =
                    new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(Redirect.DISCARD);
            return builder.start().onExit().join().exitValue() == 0;
        } catch (IOException _) {
            return false;
        }
    }

    @Override
    public String toString() {
        return "%d cores, %s taskset and %s namespaces"
                .formatted(cores.size(), canPin ? "with" : "without", hasNamespaces ? "with" : "without");
    }
}
