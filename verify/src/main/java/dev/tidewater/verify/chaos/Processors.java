package dev.tidewater.verify.chaos;

import dev.tidewater.verify.chaos.record.Entry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads from Linux how the cores that this run may use have spent their time. */
final class Processors {
    private static final String ALLOWED = "Cpus_allowed_list:";

    private Processors() {}

    /** Empty where there is no {@code /proc}. */
    static Optional<Entry.Load> sample(long nanos) {
        try {
            Set<String> cores = allowedCores();
            long all = 0;
            long idle = 0;
            for (String line : Files.readAllLines(Path.of("/proc/stat"))) {
                List<String> words = List.of(line.split(" +", -1));
                if (cores.contains(words.getFirst())) {
                    // Time that a hypervisor took, the eighth figure, counts as used by others.
                    all += sum(words.subList(1, 9));
                    idle += sum(words.subList(4, 6));
                }
            }
            ProcessHandle self = ProcessHandle.current();
            long own = Stream.concat(Stream.of(self), self.descendants())
                    .mapToLong(Processors::ticksOf)
                    .sum();
            return Optional.of(new Entry.Load(nanos, cores.size(), all, all - idle, own));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private static Set<String> allowedCores() throws IOException {
        Set<String> cores = new HashSet<>();
        for (String line : Files.readAllLines(Path.of("/proc/self/status"))) {
            if (line.startsWith(ALLOWED)) {
                for (String span : line.substring(ALLOWED.length()).strip().split(",", -1)) {
                    int[] ends = Arrays.stream(span.split("-", -1))
                            .mapToInt(Integer::parseInt)
                            .toArray();
                    IntStream.rangeClosed(ends[0], ends[ends.length - 1]).forEach(core -> cores.add("cpu" + core));
                }
            }
        }
        return cores;
    }

    /** With those of its children that have ended. A process that has just ended itself has none. */
    private static long ticksOf(ProcessHandle process) {
        try {
            String line = Files.readString(Path.of("/proc/" + process.pid(), "stat"));
            List<String> afterName =
                    List.of(line.substring(line.lastIndexOf(')') + 2).split(" ", -1));
            return sum(afterName.subList(11, 15));
        } catch (IOException _) {
            return 0;
        }
    }

    private static long sum(List<String> numbers) {
        return numbers.stream().mapToLong(Long::parseLong).sum();
    }
}
