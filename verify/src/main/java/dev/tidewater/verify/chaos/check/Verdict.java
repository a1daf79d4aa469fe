package dev.tidewater.verify.chaos.check;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.tidewater.verify.chaos.record.Entry;
import dev.tidewater.verify.chaos.record.RecordFiles;
import dev.tidewater.verify.chaos.record.Resource;
import java.io.IOException;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** Runs a job's own checks over a record, and those that fit any job, and says what they found. */
public final class Verdict {
    public static final String EXACTLY_ONCE = "P1 exactly once";
    public static final String ORDER = "P2 order";
    public static final String READS = "P3 reads";
    public static final String OWNERSHIP = "P4 ownership";
    public static final String AUTONOMY = "P6 autonomy";
    private static final String CONVERGENCE = "P5 convergence";
    private static final String LEVELLING = "P7 levelling";

    private final Map<String, Findings> promises = new LinkedHashMap<>();
    private final Findings coverage = new Findings();
    private final Map<String, Long> counts = new LinkedHashMap<>();
    private final List<String> summary = new ArrayList<>();

    /** The checks that need to know what the job computes. */
    public interface JobChecks {
        void addTo(Verdict verdict) throws IOException;
    }

    private Verdict() {
        // Always printed, and in this order, so that one which was not exercised shows.
        List.of(EXACTLY_ONCE, ORDER, READS, OWNERSHIP, CONVERGENCE, AUTONOMY, LEVELLING)
                .forEach(this::promise);
    }

    public static Verdict of(RecordFiles files, JobChecks jobChecks) throws IOException {
        Verdict verdict = new Verdict();
        jobChecks.addTo(verdict);
        verdict.summary.add(String.join(
                ", ",
                verdict.counts.entrySet().stream()
                        .map(count -> count.getValue() + " " + count.getKey())
                        .toList()));
        verdict.summarizeDisturbances(files.read(Entry.Fault.class), files.read(Entry.Order.class));
        verdict.checkAnyJob(files);
        return verdict;
    }

    public boolean passed() {
        return coverage.violations() == 0 && promises.values().stream().allMatch(found -> found.violations() == 0);
    }

    public void print(PrintStream out) {
        summary.forEach(out::println);
        promises.forEach((name, found) -> {
            String outcome = found.violations() > 0
                    ? "BROKEN in " + found.violations() + " of " + found.checks() + " checks"
                    : found.checks() == 0 ? "not exercised" : "held in " + found.checks() + " checks";
            out.printf("%-16s %s%n", name, outcome);
            found.examples().forEach(example -> out.println("    " + example));
        });
        coverage.examples().forEach(example -> out.println("This run proves too little: " + example));
    }

    public Findings promise(String name) {
        return promises.computeIfAbsent(name, _ -> new Findings());
    }

    /** What a run must have done for its passing to mean anything. */
    public Findings coverage() {
        return coverage;
    }

    /** For one partition of an input. */
    public void checkSends(List<Entry.Sent> sends, List<Entry.Input> inputs) {
        ExactlyOnceCheck.checkInput(sends, inputs, promise(EXACTLY_ONCE));
        for (Entry.Outcome outcome : Entry.Outcome.values()) {
            count(
                    "sends " + outcome.name().toLowerCase(Locale.ROOT),
                    sends.stream().filter(sent -> sent.outcome() == outcome).count());
        }
    }

    public void count(String name, long more) {
        counts.merge(name, more, Long::sum);
    }

    private void checkAnyJob(RecordFiles files) throws IOException {
        coverage.require(files.partitions() > 0, "nothing was sent");
        List<Entry.Goal> goals = files.read(Entry.Goal.class);
        List<Entry.Heir> heirs = files.read(Entry.Heir.class);
        byJob(files.read(Entry.Owners.class), Entry.Owners::nanos, heirs)
                .forEach(new OwnershipCheck(promise(OWNERSHIP))::checkStatuses);
        byJob(files.read(Entry.Order.class), Entry.Order::nanos, heirs)
                .forEach(orders -> new CommandCheck(promise("P12 commands")).run(orders));
        List<Entry.Trespass> trespasses = files.read(Entry.Trespass.class);
        if (!trespasses.isEmpty()) {
            new AccessCheck(promise("P13 access"), coverage).run(trespasses);
        }
        HealthCheck.run(files.read(Entry.Health.class), promise("P14 health"));
        checkOperations(files, goals);
        new ConvergenceCheck(goals, files.read(Entry.Crash.class), promise(CONVERGENCE)).run();
        LevellingCheck check = new LevellingCheck(files.read(Entry.Sample.class), goals, promise(LEVELLING));
        check.run();

        goals.stream()
                .filter(goal -> goal.obstacle() == null)
                .forEach(goal -> summary.add("%5.1f s until %s".formatted(goal.waitedMillis() / 1e3, goal.name())));
        summary.addAll(new LoadSummary(files.read(Entry.Load.class), files.read(Entry.Missed.class)).lines());
        summary.add("Level in each third of the run" + (check.showsTrend() ? ":" : " (too short to judge a trend):"));
        for (Resource resource : Resource.values()) {
            List<Long> levels = check.levels(resource);
            summary.add("  %-16s %s"
                    .formatted(resource.name().toLowerCase(Locale.ROOT), levels.isEmpty() ? "not seen" : levels));
        }
    }

    private void checkOperations(RecordFiles files, List<Entry.Goal> goals) throws IOException {
        List<Entry.Operated> made = files.read(Entry.Operated.class);
        List<Entry.Repeat> repeats = files.read(Entry.Repeat.class);
        if (!made.isEmpty()) {
            summary.add(
                    "Operations: " + made.stream().collect(groupingBy(Entry.Operated::what, TreeMap::new, counting())));
        }
        if (!repeats.isEmpty() || goals.stream().anyMatch(goal -> goal.kind() == Entry.Goal.Kind.OPERATIONS)) {
            summary.add(repeats.size() + " records were written again by remedies");
            new OperationsCheck(goals, files.read(Entry.MayRepeat.class), repeats, promise("P15 operations")).run();
        }
    }

    /** A job that starts from a savepoint counts its own epochs and plans. */
    private static <T> Collection<List<T>> byJob(List<T> entries, ToLongFunction<T> nanos, List<Entry.Heir> heirs) {
        return entries.stream()
                .collect(groupingBy(entry -> heirs.stream()
                        .filter(heir -> heir.nanos() < nanos.applyAsLong(entry))
                        .count()))
                .values();
    }

    private void summarizeDisturbances(List<Entry.Fault> faults, List<Entry.Order> orders) {
        List<Entry.Order> accepted =
                orders.stream().filter(each -> each.code() == 200).toList();
        long rescales = accepted.stream()
                .filter(each -> each.request().contains("workers"))
                .count();
        long duringMoves = faults.stream().filter(Entry.Fault::duringMove).count();
        summary.add("%d faults made by this run (%d during a move), %d rescales, %d repartitions"
                .formatted(faults.size(), duringMoves, rescales, accepted.size() - rescales));
    }
}
