package dev.tidewater.bench.report;

import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One worker's part in a run.
 *
 * @param threads what {@code bench/machines/sample-worker} wrote down. The script says what each column means
 * @param steps of its ranges, from its log
 */
public record WorkerSamples(String id, Samples machine, Series threads, List<Step> steps) {
    private static final Pattern BEGINS = Pattern.compile("having waited ([0-9.]+) (ms|s) .* will follow");
    private static final Map<String, Phase> ENDINGS = Map.of(
            " is released ",
            Phase.RELEASED,
            " has landed ",
            Phase.LANDED,
            " is dropped ",
            Phase.DROPPED,
            " is dismissed",
            Phase.DROPPED);

    /** No line of the log says that a working set has come. It has once fetches are this much rarer than events. */
    private static final int EVENTS_PER_FETCH = 100;

    /** The phases of a move, in their usual order. */
    enum Phase {
        ORDERED("order seen"),
        RELEASED("ranges released"),
        CARRIED("shares carried"),
        WARM("working set come"),
        LANDED("last byte landed"),
        DROPPED("old copies dropped");

        final String words;

        Phase(String words) {
            this.words = words;
        }
    }

    record Step(Phase phase, long epochMillis) {}

    /** One for each of the machine's workers. */
    public static List<WorkerSamples> read(Path directory, Samples machine) {
        List<WorkerSamples> workers = new ArrayList<>();
        for (int slot = 0; ; slot++) {
            Optional<Series> threads =
                    SampleFiles.read(directory, "worker" + slot + ".csv", lines -> Series.parse(lines, 0));
            if (threads.isEmpty()) {
                return workers;
            }
            List<Step> steps = SampleFiles.read(directory, "steps" + slot + ".log", WorkerSamples::parseSteps)
                    .orElse(List.of());
            workers.add(new WorkerSamples(machine.host() + "-" + slot, machine, threads.get(), steps));
        }
    }

    static List<Step> parseSteps(List<String> log) {
        List<Step> steps = new ArrayList<>();
        for (String line : log) {
            String[] words = line.split(" ", 3);
            long millis =
                    OffsetDateTime.parse(words[0] + "T" + words[1]).toInstant().toEpochMilli();
            Matcher begins = BEGINS.matcher(line);
            if (begins.find()) {
                double waited =
                        Double.parseDouble(begins.group(1)) * (begins.group(2).equals("s") ? 1000 : 1);
                steps.add(new Step(Phase.ORDERED, millis - Math.round(waited)));
                steps.add(new Step(Phase.CARRIED, millis));
            }
            ENDINGS.forEach((text, phase) -> {
                if (line.contains(text)) {
                    steps.add(new Step(phase, millis));
                }
            });
        }
        return steps;
    }

    WorkerSamples during(long fromSecond, long untilSecond) {
        List<Step> within = steps.stream()
                .filter(step -> step.epochMillis() >= fromSecond * 1000 && step.epochMillis() < untilSecond * 1000)
                .toList();
        return new WorkerSamples(
                id, machine.during(fromSecond, untilSecond), threads.during(fromSecond, untilSecond), within);
    }

    boolean gains() {
        return lastMillis(Phase.CARRIED).isPresent();
    }

    /** When its last range was through that phase. Empty if it took no part in it. */
    OptionalLong finishedMillis(Phase phase) {
        return switch (phase) {
            case WARM -> gains() ? lastSecondOfFetchesMillis() : OptionalLong.empty();
            // What a worker keeps of a range that was split lands too, at once.
            case LANDED -> gains() ? lastMillis(phase) : OptionalLong.empty();
            case ORDERED, RELEASED, CARRIED, DROPPED -> lastMillis(phase);
        };
    }

    private OptionalLong lastMillis(Phase phase) {
        return steps.stream()
                .filter(step -> step.phase() == phase)
                .mapToLong(Step::epochMillis)
                .max();
    }

    /** The ms of a second in which the engine's thread had nothing to do. */
    double idleMillis() {
        return Math.max(0, 1000 - threads.mean("engine") - threads.mean("engine_queued") - threads.mean("paused"));
    }

    private OptionalLong lastSecondOfFetchesMillis() {
        for (long second : threads.rows().descendingKeySet()) {
            Series one = threads.during(second - 1, second);
            if (one.mean("fetches") * EVENTS_PER_FETCH > one.mean("events")) {
                return OptionalLong.of(second * 1000);
            }
        }
        return lastMillis(Phase.CARRIED);
    }
}
