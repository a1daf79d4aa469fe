import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Times one pattern with all its state in the cache, and again with a tenth of the cache that this took. With no argument it lists them. */
final class TimePatterns {
    private static final int KEYS = 50_000;
    private static final int EVENTS_PER_ROUND = 100_000;
    private static final int WARM_UP_ROUNDS = 2;
    private static final long AMPLE_CACHE_BYTES = 512 << 20;

    /** If set, so many rounds warm up and as many are timed, and only with all state in the cache. */
    private static final int ROUNDS = Integer.getInteger("rounds", 0);

    private record Cost(double microsPerEvent, long cacheBytes) {}

    private final SplittableRandom random = new SplittableRandom(1);
    private final long startMillis = System.currentTimeMillis() - Duration.ofHours(1).toMillis();
    private final Supplier<Job> pattern;
    private long events;

    private TimePatterns(Supplier<Job> pattern) {
        this.pattern = pattern;
    }

    static void main(String[] arguments) throws Exception {
        String names = String.join(" ", Patterns.ALL.keySet());
        if (arguments.length == 0) {
            System.out.println(names);
            return;
        }
        Supplier<Job> pattern = Patterns.ALL.get(arguments[0]);
        if (pattern == null) {
            System.err.println("There is no pattern " + arguments[0] + "; choose from: " + names);
            System.exit(2);
        }
        if (ROUNDS > 0) {
            Cost cost = new TimePatterns(pattern).measure(AMPLE_CACHE_BYTES, ROUNDS, ROUNDS);
            System.out.printf("%-18s %5.1f us cached%n", arguments[0], cost.microsPerEvent());
            System.exit(0);
        }
        Cost cached = new TimePatterns(pattern).measure(AMPLE_CACHE_BYTES, WARM_UP_ROUNDS, 1);
        Cost missing = new TimePatterns(pattern).measure(cached.cacheBytes() / 10, WARM_UP_ROUNDS, 1);
        System.out.printf(
                "%-18s %5.1f us cached, %5.1f us with a tenth of %d MB%n",
                arguments[0], cached.microsPerEvent(), missing.microsPerEvent(), cached.cacheBytes() / 1_000_000);
        System.exit(0);
    }

    private Cost measure(long cacheBytes, int warmUpRounds, int timedRounds) throws IOException, InterruptedException {
        Job job = pattern.get();
        try (OneWorker worker = new OneWorker(job, cacheBytes)) {
            worker.process(rows(job.broadcastTables().isEmpty() ? KEYS : KEYS / 10));
            long nanos = 0;
            for (int round = 0; round < warmUpRounds + timedRounds; round++) {
                List<OneWorker.Input> inputs = nextRound();
                long before = cpuNanos();
                if (round > 0 && job.stages().getFirst().view() == Patterns.VIEW) {
                    worker.read(inputs);
                } else {
                    worker.process(inputs);
                }
                nanos += round < warmUpRounds ? 0 : cpuNanos() - before;
            }
            return new Cost(nanos / 1e3 / EVENTS_PER_ROUND / timedRounds, worker.report().orElseThrow().counters().cacheBytes());
        }
    }

    private List<OneWorker.Input> rows(int count) {
        return IntStream.range(0, count)
                .mapToObj(key -> new OneWorker.Input(Patterns.ROWS, keyOf(key), Codecs.LONG.encode((long) key), startMillis))
                .toList();
    }

    private List<OneWorker.Input> nextRound() {
        List<OneWorker.Input> inputs = new ArrayList<>();
        for (int i = 0; i < EVENTS_PER_ROUND; i++) {
            long millis = startMillis + 1 + events++ * Patterns.PERIOD.toMillis() / KEYS;
            inputs.add(new OneWorker.Input(Patterns.EVENTS, keyOf(random.nextInt(KEYS)), Codecs.LONG.encode(random.nextLong()), millis));
        }
        // A join by time waits for the table's watermark too.
        inputs.add(new OneWorker.Input(Patterns.ROWS, keyOf(0), Codecs.LONG.encode(0L), inputs.getLast().timestampMillis()));
        return inputs;
    }

    private static byte[] keyOf(int number) {
        return Codecs.STRING.encode("key-" + number);
    }

    /** That of the whole process, less the compiler's. */
    private static long cpuNanos() throws IOException {
        long nanos = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            for (Path thread : threads.toList()) {
                nanos -= compilerNanos(thread);
            }
        }
        return nanos;
    }

    private static long compilerNanos(Path thread) throws IOException {
        try {
            boolean compiles = Files.readString(thread.resolve("comm")).contains("Compiler");
            return compiles ? Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ")[0]) : 0;
        } catch (NoSuchFileException ended) {
            return 0;
        }
    }
}
