package check;

import static java.lang.Long.parseLong;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.*;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import job.Rules;
import job.Rules.Event;
import job.Rules.Head;

/** Argument DIR: judges a record against the promises in promises/LIST.md. It needs nothing but the record. */
public final class Judge {
    /** An event that must be applied, with the watermark before it. */
    record Due(Event event, int partition, long offset, long watermark) {}

    /** A record of an output, with the time at which the consumer had it. */
    record Step(long seen, String text) {
        String[] fields() {
            return text.split(",");
        }

        int n() {
            return Integer.parseInt(text.substring(0, text.indexOf(',')));
        }
    }

    record Read(String node, long start, long end, String kind, boolean stale, long offset, String shown) {}

    record Sent(String sender, long n, long hash, long time) {}

    record Saved(long offset, String value, String digest) {
        int n() {
            return value.equals("none") ? 0 : Integer.parseInt(value.substring(0, value.indexOf(',')));
        }
    }

    final Map<String, List<String>> broken =
            new TreeMap<>(Comparator.comparingInt(id -> Integer.parseInt(id.substring(2))));
    final Map<String, Long> totals = new LinkedHashMap<>();
    final List<String> remarks = new ArrayList<>(), errors = new ArrayList<>();
    private final Map<String, Long> counts = new HashMap<>();
    private final Path dir;
    private final Map<String, UnaryOperator<List<String>>> doctored;

    private final List<String[]> timeline = new ArrayList<>();
    /** The record's time for each time of day, since the machine's clock may be set during a run. */
    private final TreeMap<Long, Long> clock = new TreeMap<>(Map.of(0L, 0L));

    private final Map<String, List<Due>> due = new HashMap<>();
    /** For each record that must be set aside, by partition and offset: the topics that may have it, its key and its value. */
    private final Map<String, String[]> aside = new HashMap<>();

    private final long[] watermarks = new long[Clients.PARTITIONS];
    private final Map<Long, long[]> sends = new HashMap<>();
    private final Map<String, Map<String, Saved>> exports = new TreeMap<>();
    private final Map<String, Long> asked = new HashMap<>();
    private final Map<String, Set<Long>> answers = new HashMap<>();
    private final List<TreeSet<Long>> worked = new ArrayList<>();
    private final List<long[]> waited = new ArrayList<>(), latencies = new ArrayList<>();

    Judge(Path dir, Map<String, UnaryOperator<List<String>>> doctored) {
        this.dir = dir;
        this.doctored = doctored;
    }

    public static void main(String[] args) {
        Judge judge = new Judge(Path.of(args[0], "record"), Map.of()).judge();
        judge.totals.forEach((what, count) -> System.out.printf("%,12d  %s%n", count, what));
        judge.remarks.forEach(System.out::println);
        judge.errors.forEach(error -> System.out.println("The check itself failed: " + error));
        judge.broken.forEach((id, examples) -> {
            System.out.println("BROKEN " + id + ", " + judge.counts.get(id) + " times:");
            examples.forEach(example -> System.out.println("    " + example));
        });
        System.out.println(
                !judge.broken.isEmpty()
                        ? "FAILED: " + String.join(" ", judge.broken.keySet())
                        : judge.errors.isEmpty() ? "PASSED: every promise that this check covers held." : "INCOMPLETE");
        System.exit(!judge.broken.isEmpty() ? 1 : judge.errors.isEmpty() ? 0 : 2);
    }

    void fail(String ids, String example) {
        for (String id : (ids + (ids.matches(".*PR[1-7]\\b.*") ? " PR15" : "")).split(" ", 0)) {
            if (counts.merge(id, 1L, Long::sum) <= 3) {
                broken.computeIfAbsent(id, it -> new ArrayList<>()).add(example);
            }
        }
    }

    void count(String what) {
        totals.merge(what, 1L, Long::sum);
    }

    void each(String file, Consumer<String[]> action) {
        if (Files.exists(dir.resolve(file))) {
            try (Stream<String> lines = Files.lines(dir.resolve(file))) {
                (doctored.containsKey(file)
                                ? doctored.get(file).apply(new ArrayList<>(lines.toList())).stream()
                                : lines)
                        .forEach(line -> action.accept(line.split("\t")));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    List<String[]> notes(String kind) {
        return timeline.stream().filter(note -> note[1].equals(kind)).toList();
    }

    Judge judge() {
        each("timeline", timeline::add);
        each("clock", f -> clock.put(parseLong(f[0]), parseLong(f[1])));
        timeline();
        input();
        each(
                "exports",
                f -> exports.computeIfAbsent(f[0], it -> new HashMap<>())
                        .put(f[1], new Saved(parseLong(f[2]), f[3], f[4] + " " + f[5] + " " + f[6])));
        notes("savepoint-complete")
                .forEach(note -> asked.put(note[2].split(" ", 0)[0], parseLong(note[2].split(" ", 0)[1])));
        totals.put("exports of savepoints compared", (long) exports.size());
        service();
        for (int i = 0; i < Clients.PARTITIONS; i++) {
            worked.add(new TreeSet<>());
        }
        Job main = new Job("main", null, null);
        main.judge();
        for (String[] note : notes("restore")) {
            Map<String, Saved> start = exports.get(note[2] + "/last");
            if (start != null) {
                new Job("heir", main, start).judge();
            }
        }
        statuses("main");
        statuses("heir");
        releases();
        latency();
        if (Files.exists(dir.resolve("entries"))) {
            new TrialJudge(this).judge();
        } else if (Files.exists(dir.resolve("posts"))) {
            new ChangeJudge(this).judge();
        }
        return this;
    }

    private void timeline() {
        notes("harness-error").forEach(note -> errors.add(note[2]));
        if (notes("phase").stream().noneMatch(note -> note[2].equals("done"))) {
            errors.add("the run did not reach its end");
        }
        notes("trap-missed").forEach(note -> errors.add("the trap missed: " + note[2]));
        notes("broken")
                .forEach(note -> fail(
                        note[2].split(": ", 2)[0], Tape.clock(parseLong(note[0])) + " " + note[2].split(": ", 2)[1]));
        notes("never-calm").forEach(note -> fail("PR16 PR41", "three minutes " + note[2]));
        notes("kafka-stuck").forEach(note -> fail("PR16 PR18", note[2]));
        notes("idle-worker").forEach(note -> fail("PR54", "an active worker has no ranges: " + note[2]));
        notes("savepoint-stuck")
                .forEach(
                        note -> fail("PR65", "neither complete nor failed when the check stopped waiting: " + note[2]));
        notes("export-failed")
                .forEach(note -> fail("PR19 PR63", "a complete savepoint cannot be exported: " + note[2]));
        notes("savepoint-failed").forEach(note -> count("savepoints that failed"));
        notes("fault").forEach(note -> count("faults"));
        notes("calm").forEach(note -> count("times that the job came to rest"));
        for (String[] note : notes("exit")) {
            int code = Integer.parseInt(note[2].split(" ", 0)[1]);
            boolean termed = note[2].endsWith("after-sigterm");
            if (code == 137) {
                fail(
                        "PR42",
                        Tape.clock(parseLong(note[0])) + " something other than the check killed "
                                + note[2].split(" ", 0)[0] + ". See whether memory ran out.");
            } else if (code == 1 && note[2].contains(" other-code ")) {
                count("workers refused for their code");
            } else if (!((code == 0 && (termed || note[2].startsWith("w"))) || (code == 143 && termed))) {
                fail(
                        code == 75 ? "PR42 PR58" : termed ? "PR42 PR55" : "PR42",
                        Tape.clock(parseLong(note[0])) + " a node exited: " + note[2]);
            }
        }
    }

    /** A worker that was released has no part in the job any more, so no later status may count on its process. */
    private void releases() {
        Map<String, String[]> left = new HashMap<>();
        notes("left").forEach(note -> left.put(note[2], note));
        each("members", f -> {
            String[] note = left.get(f[1]);
            if (note != null && parseLong(note[0]) < parseLong(f[0])) {
                left.remove(f[1]);
                fail(
                        "PR42",
                        Tape.clock(parseLong(note[0])) + " " + f[1] + " exited with 0, and was still " + f[2]
                                + " afterwards");
            }
        });
    }

    /** Works out from the log alone what must happen to each record, and finds every acknowledged one in it. */
    private void input() {
        Set<Long> aborted = new HashSet<>(), logged = new HashSet<>();
        each("sends", f -> {
            count("events " + f[1]);
            if (f[1].equals("acked")) {
                sends.put(
                        parseLong(f[0]),
                        new long[] {parseLong(f[2]), parseLong(f[3]), parseLong(f[4]), parseLong(f[5])});
            } else if (f[1].equals("aborted")) {
                aborted.add(parseLong(f[0]));
            }
        });
        Arrays.fill(watermarks, Long.MIN_VALUE);
        each("input", f -> {
            int partition = Integer.parseInt(f[0]);
            long id = parseLong(f[3].substring(0, f[3].indexOf(',')));
            if (!logged.add(id)) {
                fail("PR2", "the log itself holds event " + id + " twice, the second time at " + f[0] + ":" + f[1]);
            } else if (aborted.contains(id)) {
                errors.add("Kafka shows the aborted event " + id);
            }
            if (f[3].endsWith("garbage")) {
                aside.put(f[0] + ":" + f[1], new String[] {"rejects", f[2], f[3]});
                return;
            }
            Event event = Event.parse(f[3]);
            if (Clients.partitionOf(f[2]) != partition) {
                aside.put(f[0] + ":" + f[1], new String[] {"rejects late", f[2], f[3]});
            } else if (event.time() <= watermarks[partition]) {
                aside.put(f[0] + ":" + f[1], new String[] {"late", f[2], f[3]});
            } else if (event.op().equals("throw")) {
                aside.put(f[0] + ":" + f[1], new String[] {"rejects", f[2], f[3]});
            } else {
                due.computeIfAbsent(f[2], it -> new ArrayList<>())
                        .add(new Due(event, partition, parseLong(f[1]), watermarks[partition]));
            }
            watermarks[partition] = Math.max(watermarks[partition], event.time() - Rules.LATENESS - 1);
        });
        sends.forEach((id, send) -> {
            if (!logged.contains(id)) {
                fail(
                        "PR1 PR18 PR19",
                        "event " + id + " was acknowledged at " + Tape.clock(send[1]) + " as " + send[2] + ":" + send[3]
                                + ", and is not in the log");
            }
        });
    }

    /** Requests are: process, job, key, event, and the number of events that the key had had. */
    private void service() {
        each("service", f -> {
            count("requests to the service");
            String[] q = f[1].split(" ", 0);
            answers.computeIfAbsent(q[1] + q[3], it -> new HashSet<>()).add(parseLong(f[2]));
            List<Due> events = due.getOrDefault(q[2], List.of());
            int before = Integer.parseInt(q[4]);
            if (before >= events.size() || events.get(before).event.id() != parseLong(q[3])) {
                fail("PR38", "no single pass would make the request " + f[1]);
            }
        });
    }

    /** One job's outputs and reads. An heir's steps are those of the first job up to the savepoint, and then its own. */
    private final class Job {
        final String name;
        final Job parent;
        final Map<String, Saved> start;
        final Map<String, List<Step>> steps = new HashMap<>(), latest = new HashMap<>();
        final Map<String, List<Read>> reads = new HashMap<>();
        /** For each key, when a step of that number was shown to somebody. */
        final Map<String, List<long[]>> shown = new HashMap<>();

        final Map<String, List<Sent>> sent = new HashMap<>();
        final boolean finished;
        final String heir;

        Job(String name, Job parent, Map<String, Saved> start) {
            this.name = name;
            this.parent = parent;
            this.start = start;
            finished = notes("finished").stream().anyMatch(note -> note[2].equals(name));
            heir = parent == null ? "" : " PR64";
        }

        void wrong(String ids, String key, String what) {
            fail(ids + heir, name + " " + key + ": " + what);
        }

        void judge() {
            if (parent != null) {
                start.forEach((key, saved) -> steps.put(
                        key,
                        new ArrayList<>(parent.steps.getOrDefault(key, List.of()).stream()
                                .limit(saved.n())
                                .map(step -> new Step(0, step.text))
                                .toList())));
            }
            outputs();
            loadReads();
            Set<String> keys = new TreeSet<>(due.keySet());
            Stream.of(steps.keySet(), reads.keySet(), latest.keySet()).forEach(keys::addAll);
            boolean whole = true;
            for (String key : keys) {
                whole &= !key.startsWith("k") || account(key);
            }
            keys.addAll(sent.keySet());
            for (String key : keys) {
                if (key.startsWith("g") && whole) {
                    group(key);
                }
            }
            keys.forEach(this::neverLess);
        }

        private void outputs() {
            Map<String, long[]> digests = new HashMap<>();
            Set<String> setAside = new HashSet<>();
            for (String output : Clients.OUTPUTS) {
                Map<Long, Long> places = new HashMap<>();
                each(name + "." + output, f -> {
                    // A stock consumer starts again from the beginning if a broker that was paused says that its offset
                    // is out of range.
                    Long earlier = places.put(
                            parseLong(f[2]) * Clients.PARTITIONS + parseLong(f[1]),
                            Rules.mix(Rules.mix(0, f[3]), f[4]));
                    if (earlier != null && earlier == Rules.mix(Rules.mix(0, f[3]), f[4])) {
                        count("records that the consumer read again at the same offset");
                        return;
                    } else if (earlier != null) {
                        wrong("PR4 PR19", f[3], output + " has had two different records at " + f[1] + ":" + f[2]);
                    }
                    count("output records");
                    long[] digest = digests.computeIfAbsent(name + "." + output + "\t" + f[1], it -> new long[2]);
                    digest[0]++;
                    digest[1] = Rules.mix(Rules.mix(Rules.mix(digest[1], parseLong(f[2])), f[3]), f[4]);
                    if (output.equals("late") || output.equals("rejects")) {
                        String[] expected = aside.get(f[5] + ":" + f[6]);
                        String id = output.equals("late") ? "PR32" : "PR23";
                        if (expected == null
                                || !expected[0].contains(output)
                                || !expected[1].equals(f[3])
                                || !expected[2].equals(f[4])) {
                            wrong(
                                    id,
                                    f[3],
                                    output + " has " + f[5] + ":" + f[6] + " " + f[4]
                                            + ", which does not belong there");
                        } else if (!setAside.add(f[5] + ":" + f[6])) {
                            wrong(id + " PR2", f[3], output + " has " + f[5] + ":" + f[6] + " twice");
                        } else if (start != null
                                && start.containsKey(f[3])
                                && !expected[0].contains(" ")
                                && parseLong(f[6]) < start.get(f[3]).offset) {
                            wrong(
                                    id,
                                    f[3],
                                    output + " has " + f[5] + ":" + f[6] + ", which is from before the savepoint");
                        }
                        return;
                    }
                    if (Clients.partitionOf(f[3]) != Integer.parseInt(f[1])) {
                        wrong("PR21", f[3], "a record of " + output + " is in partition " + f[1]);
                    }
                    Step step = new Step(parseLong(f[0]), f[4]);
                    (output.equals("latest") ? latest : steps)
                            .computeIfAbsent(f[3], it -> new ArrayList<>())
                            .add(step);
                    show(f[3], step.seen, step.n());
                    if (output.equals("merged") && step.fields()[1].equals("R")) {
                        show(step.fields()[2], step.seen, parseLong(step.fields()[3]));
                    }
                });
            }
            aside.forEach((place, expected) -> {
                boolean after = start == null
                        || (start.containsKey(expected[1])
                                && !expected[0].contains(" ")
                                && parseLong(place.split(":", 0)[1]) >= start.get(expected[1]).offset);
                if (finished && after && !setAside.contains(place)) {
                    wrong(
                            expected[0].equals("late") ? "PR32" : "PR23",
                            expected[1],
                            place + " " + expected[2] + " never came to " + expected[0]);
                }
            });
            each("dumps", f -> {
                long[] digest = digests.getOrDefault(f[0] + "\t" + f[1], new long[2]);
                if (f[0].startsWith(name)
                        && finished
                        && (digest[0] != parseLong(f[2]) || digest[1] != parseLong(f[3]))) {
                    wrong(
                            "PR4 PR19",
                            f[0] + "-" + f[1],
                            "a consumer saw " + digest[0] + " records as they came, and a later one " + f[2]
                                    + " that differ");
                }
            });
        }

        private void show(String key, long time, long n) {
            shown.computeIfAbsent(key, it -> new ArrayList<>()).add(new long[] {time, n});
        }

        private void loadReads() {
            Map<String, String> owners = new HashMap<>();
            List<String[]> blind = notes("no-controller");
            each("reads", f -> {
                if (!f[0].equals(name)) {
                    return;
                }
                boolean answered = f[7].equals("200") || (f[7].equals("404") && f[4].equals("view"));
                count(answered ? "reads answered" : "reads that failed");
                if (blind.stream()
                        .anyMatch(
                                note -> parseLong(note[2]) < parseLong(f[2]) && parseLong(f[3]) < parseLong(note[0]))) {
                    count(answered ? "reads answered with no controller" : "reads that failed with no controller");
                }
                if (answered) {
                    reads.computeIfAbsent(f[5], it -> new ArrayList<>())
                            .add(new Read(
                                    f[1],
                                    parseLong(f[2]),
                                    parseLong(f[3]),
                                    f[4],
                                    f[6].equals("true"),
                                    parseLong(f[9]),
                                    f[10]));
                    if (!f[11].equals("-")
                            && !owners.computeIfAbsent(f[8], it -> f[11]).equals(f[11])) {
                        wrong(
                                "PR6",
                                f[5],
                                "epoch " + f[8] + " was answered for by both " + owners.get(f[8]) + " and " + f[11]);
                    }
                } else if (!f[7].equals("0") && !f[7].equals("503")) {
                    wrong(
                            "PR27 PR59",
                            f[5],
                            "a read from " + f[1] + " at " + Tape.clock(parseLong(f[2])) + " was answered with " + f[7]
                                    + " " + f[10]);
                }
            });
        }

        /** Takes repeated and foreign steps out of a key's, so that one fault is reported once. Returns null if one is missing or misplaced. */
        private List<Step> chain(String key) {
            List<Step> chain = new ArrayList<>();
            for (Step step : steps.getOrDefault(key, List.of())) {
                if (step.n() == chain.size() + 1) {
                    chain.add(step);
                } else if (step.n() <= chain.size()) {
                    Step first = chain.get(step.n() - 1);
                    wrong(
                            first.text.equals(step.text) ? "PR2 PR21" : "PR2 PR4 PR6 PR21",
                            key,
                            "step " + first.text + " was published again at " + Tape.clock(step.seen)
                                    + (first.text.equals(step.text) ? "" : " as " + step.text));
                } else {
                    boolean later = steps.get(key).stream().anyMatch(other -> other.n() == chain.size() + 1);
                    wrong(
                            later ? "PR3 PR21" : "PR1 PR21",
                            key,
                            "step " + step.n() + " follows step " + chain.size() + " at " + Tape.clock(step.seen));
                    return null;
                }
            }
            return chain;
        }

        /** Replays a key's published steps over the log, and compares its reads and savepoints with each state on the way. */
        private boolean account(String key) {
            List<Step> chain = chain(key);
            if (chain == null) {
                return false;
            }
            List<Due> events = due.getOrDefault(key, List.of());
            long last = watermarks[Clients.partitionOf(key)], watermark = Long.MIN_VALUE;
            Map<Integer, List<Read>> pages = new HashMap<>();
            for (Read read : reads.getOrDefault(key, List.of())) {
                if (read.kind.equals("cells") || read.kind.equals("trail")) {
                    pages.computeIfAbsent(eventsBefore(events, read.offset), it -> new ArrayList<>())
                            .add(read);
                }
            }
            Map<Read, Integer> matched = new HashMap<>();
            Map<Integer, List<String>> saves = savesOf(key);
            Model model = new Model();
            List<Head> heads = new ArrayList<>(List.of(Head.NONE));
            for (int n = 0; true; n++) {
                Head head = heads.getLast();
                for (Read read : pages.getOrDefault((int) head.events(), List.of())) {
                    long from = parseLong(read.shown.split(",", 0)[0]);
                    long hash = read.kind.equals("cells")
                            ? Rules.fold(0, model.scan(from, from + 40, false, 12))
                            : Rules.foldList(0, model.walk(false, 12));
                    if (read.shown.equals(from + "," + hash)) {
                        matched.put(read, n);
                    }
                }
                for (String export : saves.getOrDefault(n, List.of())) {
                    Saved saved = exports.get(export).get(key);
                    if (saved == null
                            ? !events.isEmpty()
                                    && events.getFirst().offset < lowestOffset(export, events.getFirst().partition)
                            : !saved.value.equals(head.text())
                                    || !saved.digest.equals(model.digest())
                                    || eventsBefore(events, saved.offset) != head.events()) {
                        wrong(
                                "PR61" + (export.endsWith("last") ? " PR63" : ""),
                                key,
                                export + " has " + saved + " where the replay has " + head.text() + " "
                                        + model.digest());
                    }
                }
                if (n == chain.size()) {
                    break;
                }
                Step step = chain.get(n);
                String[] f = step.fields();
                long cause = parseLong(f[2]), now = parseLong(f[3]);
                Due next = head.events() < events.size() ? events.get((int) head.events()) : null;
                long time;
                model.relayed = null;
                if (parseLong(f[7]) < watermark) {
                    wrong("PR35", key, "the watermark went back from " + watermark + " at step " + step.text);
                }
                watermark = parseLong(f[7]);
                if (f[1].equals("E")) {
                    if (next == null || next.event.id() != cause) {
                        int index = events.stream()
                                .map(it -> it.event.id())
                                .toList()
                                .indexOf(cause);
                        boolean comes = next != null
                                && chain.stream().anyMatch(other -> other.text.contains(",E," + next.event.id() + ","));
                        wrong(
                                index < 0 ? "PR4 PR30 PR32" : index < head.events() ? "PR2" : comes ? "PR3" : "PR1",
                                key,
                                "step " + step.text + " comes where the log has " + next);
                        return false;
                    } else if (!model.eventTimers.isEmpty() && model.eventTimers.first() <= next.watermark) {
                        wrong(
                                "PR31",
                                key,
                                "the timer at " + model.eventTimers.first() + " did not fire before step " + step.text);
                        return false;
                    }
                    long answer = parseLong(f[4]);
                    if (answer > 0
                            && step.seen > 0
                            && !answers.getOrDefault(name + "." + cause, Set.of())
                                    .contains(answer)) {
                        wrong("PR38", key, "the service never gave the answer in step " + step.text);
                    }
                    heads.add(Rules.event(model, head, next.event, now, f[5], answer));
                    time = next.event.time();
                    long[] send = sends.get(cause);
                    if (parent == null && send != null) {
                        latencies.add(new long[] {send[0], step.seen - send[0]});
                        long processed = Math.min(
                                step.seen, clock.floorEntry(now).getValue() + (now - clock.floorKey(now)) * 1000);
                        worked.get(next.partition).add(processed / 100_000 * 100_000);
                        if (processed - send[1] > 30_000_000) {
                            waited.add(new long[] {next.partition, send[1], processed, cause});
                        }
                    }
                } else {
                    boolean eventTime = f[1].equals("T");
                    Long first = (eventTime ? model.eventTimers : model.alarms).pollFirst();
                    if (first == null
                            || first != cause
                            || cause > (!eventTime ? now : next == null ? last : next.watermark)) {
                        wrong(
                                eventTime ? "PR31" : "PR31 PR35",
                                key,
                                "step " + step.text + " fires a timer that is not due; the first is " + first
                                        + ", and the next event " + next);
                        return false;
                    }
                    heads.add(Rules.timer(model, head, eventTime, cause, now, f[5]));
                    time = cause;
                    count("timers fired");
                }
                if (heads.getLast().hash() != parseLong(f[6])) {
                    wrong(
                            "PR28 PR19 PR20 PR44",
                            key,
                            "step " + step.text + " read other state than its earlier steps had left; the event is "
                                    + next);
                    return false;
                } else if (model.relayed != null) {
                    sent.computeIfAbsent(model.relayed.group(), it -> new ArrayList<>())
                            .add(new Sent(key, model.relayed.n(), model.relayed.hash(), time));
                }
                count("steps replayed");
            }
            if (finished && heads.getLast().events() < events.size()) {
                wrong(
                        "PR1",
                        key,
                        "no result came for " + events.get((int) heads.getLast().events()));
            } else if (finished
                    && (!model.alarms.isEmpty()
                            || !model.eventTimers.headSet(last, true).isEmpty())) {
                wrong("PR31", key, "timers never fired: " + model.alarms + " " + model.eventTimers);
            }
            List<String> values = Stream.concat(
                            Stream.of("none"), heads.stream().skip(1).map(Head::text))
                    .toList();
            upserts(key, values);
            saves.keySet().stream()
                    .filter(n -> n > chain.size())
                    .forEach(n -> wrong("PR61", key, saves.get(n) + " has step " + n + ", which was never published"));
            for (Read read : reads.getOrDefault(key, List.of())) {
                boolean page = read.kind.equals("cells") || read.kind.equals("trail");
                int n = page ? matched.getOrDefault(read, -1) : numberOf(read.shown);
                if (!finished
                        && (page
                                ? eventsBefore(events, read.offset)
                                        >= heads.getLast().events()
                                : n > chain.size())) {
                    continue;
                }
                if (page ? n < 0 : n > chain.size() || !values.get(n).equals(read.shown)) {
                    wrong(
                            "PR4" + (page ? " PR5 PR26" : "") + (read.stale ? " PR25" : ""),
                            key,
                            describe(read) + " shows what was never committed");
                } else if (heads.get(n).events() != eventsBefore(events, read.offset)) {
                    wrong(
                            "PR5" + (n == 0 ? " PR27" : "") + (read.stale ? " PR25" : ""),
                            key,
                            describe(read) + ", where the log has " + eventsBefore(events, read.offset) + " events");
                } else {
                    answered(key, read, n, !page);
                }
            }
            return true;
        }

        private final Map<String, List<Map.Entry<Read, Integer>>> fresh = new HashMap<>();

        private void answered(String key, Read read, int n, boolean exactly) {
            if (exactly) {
                show(key, read.end, n);
            }
            if (!read.stale) {
                fresh.computeIfAbsent(key, it -> new ArrayList<>()).add(Map.entry(read, n));
            }
        }

        private Map<Integer, List<String>> savesOf(String key) {
            Map<Integer, List<String>> saves = new HashMap<>();
            if (parent == null) {
                exports.forEach((export, keys) -> saves.computeIfAbsent(
                                keys.containsKey(key) ? keys.get(key).n() : 0, it -> new ArrayList<>())
                        .add(export));
            }
            return saves;
        }

        private void upserts(String key, List<String> values) {
            int before = start == null || !start.containsKey(key)
                    ? 0
                    : start.get(key).n();
            for (Step step : latest.getOrDefault(key, List.of())) {
                if (step.n() <= before
                        || (step.n() < values.size() && !values.get(step.n()).equals(step.text))) {
                    wrong(
                            "PR22",
                            key,
                            "the upsert " + step.text + " at " + Tape.clock(step.seen) + " follows that of step "
                                    + before + ", or was never committed");
                }
                before = step.n();
            }
            if (finished && before != values.size() - 1) {
                wrong("PR22", key, "the last upsert is of step " + before + " of " + (values.size() - 1));
            }
        }

        private void group(String group) {
            List<Step> chain = chain(group);
            if (chain == null) {
                return;
            }
            Map<String, Deque<Sent>> expected = new HashMap<>();
            Map<Long, Long> batch = new HashMap<>(), open = new HashMap<>();
            Map<String, Long> last = new HashMap<>();
            for (Sent one : sent.getOrDefault(group, List.of())) {
                expected.computeIfAbsent(one.sender, it -> new ArrayDeque<>()).add(one);
                batch.merge(one.time / Rules.WINDOW, one.hash, Long::sum);
            }
            Map<Integer, List<String>> saves = savesOf(group);
            List<String> values = new ArrayList<>(List.of("none"));
            long hash = 0, watermark = Long.MIN_VALUE;
            for (int n = 0; true; n++) {
                for (String export : saves.getOrDefault(n, List.of())) {
                    Map<String, Saved> keys = exports.get(export);
                    long timers = open.keySet().stream()
                            .mapToLong(window -> Rules.mix(1, (window + 1) * Rules.WINDOW - 1))
                            .sum();
                    if (n > 0
                            && !(keys.get(group).value + " " + keys.get(group).digest)
                                    .equals(values.getLast() + " " + (Model.digestOf(last) + Model.digestOf(open))
                                            + " 0 " + timers)) {
                        wrong(
                                "PR61",
                                group,
                                export + " has " + keys.get(group) + ", which is not the state after step " + n);
                    }
                    expected.forEach((sender, rest) -> {
                        int saved = keys.containsKey(sender) ? keys.get(sender).n() : 0;
                        if (last.getOrDefault(sender, 0L) > saved || (!rest.isEmpty() && rest.peek().n <= saved)) {
                            wrong(
                                    "PR62",
                                    group,
                                    export + " has " + sender + " at step " + saved
                                            + ", and the group has had its step " + last.get(sender) + " but not "
                                            + rest.peek());
                        }
                    });
                }
                if (n == chain.size()) {
                    break;
                }
                Step step = chain.get(n);
                String[] f = step.fields();
                long cause = parseLong(f[4]), read;
                if (parseLong(f[10]) < watermark) {
                    wrong("PR35", group, "the watermark went back from " + watermark + " at step " + step.text);
                }
                watermark = parseLong(f[10]);
                if (f[1].equals("R")) {
                    Sent one = expected.getOrDefault(f[2], new ArrayDeque<>()).poll();
                    if (one == null && !finished) {
                        return;
                    } else if (one == null
                            || one.n != parseLong(f[3])
                            || one.hash != cause
                            || one.time != parseLong(f[9])
                            || one.time <= watermark) {
                        wrong("PR33", group, "step " + step.text + " comes where the sender's next is " + one);
                        return;
                    }
                    read = Objects.requireNonNullElse(last.put(one.sender, one.n), 0L);
                    open.merge(one.time / Rules.WINDOW, one.hash, Long::sum);
                    count("records between stages");
                } else {
                    Long sum = batch.remove(cause);
                    if (sum == null || !sum.equals(open.remove(cause))) {
                        wrong(
                                "PR34",
                                group,
                                "step " + step.text + " closes a window twice, or before it has all its records");
                        return;
                    }
                    read = sum;
                    count("windows closed");
                }
                hash = Rules.merged(hash, cause, read, parseLong(f[6]), f[7]);
                if (read != parseLong(f[5]) || hash != parseLong(f[8])) {
                    wrong(
                            "PR28 PR34",
                            group,
                            "step " + step.text + " read other state than its earlier steps had left");
                    return;
                }
                values.add(step.n() + "," + hash);
            }
            if (finished && expected.values().stream().anyMatch(rest -> !rest.isEmpty())) {
                wrong(
                        "PR33 PR1",
                        group,
                        "it never got "
                                + expected.values().stream()
                                        .filter(rest -> !rest.isEmpty())
                                        .findFirst()
                                        .orElseThrow()
                                        .peek());
            } else if (finished && !open.isEmpty()) {
                wrong("PR34", group, "windows never closed: " + open.keySet());
            }
            for (Read read : reads.getOrDefault(group, List.of())) {
                int n = numberOf(read.shown);
                if (n < values.size() ? !values.get(n).equals(read.shown) : finished) {
                    wrong("PR4 PR26", group, describe(read) + " shows what was never committed");
                } else {
                    answered(group, read, n, true);
                }
            }
        }

        /** No read and no savepoint has less than had been shown before it was asked for. */
        private void neverLess(String key) {
            TreeMap<Long, Long> most = new TreeMap<>(Map.of(
                    0L,
                    start == null || !start.containsKey(key)
                            ? 0L
                            : start.get(key).n()));
            List<long[]> sightings = shown.getOrDefault(key, new ArrayList<>());
            sightings.sort(Comparator.comparingLong(it -> it[0]));
            for (long[] sighting : sightings) {
                if (sighting[1] > most.lastEntry().getValue()) {
                    most.put(sighting[0], sighting[1]);
                }
            }
            for (Map.Entry<Read, Integer> read : fresh.getOrDefault(key, List.of())) {
                Map.Entry<Long, Long> before = most.lowerEntry(read.getKey().start);
                if (read.getValue() < before.getValue()) {
                    wrong(
                            "PR24 PR17" + (read.getValue() == 0 ? " PR27" : ""),
                            key,
                            describe(read.getKey()) + ", but step " + before.getValue() + " was shown at "
                                    + Tape.clock(before.getKey()));
                }
            }
            savesOf(key)
                    .forEach((n, names) -> names.forEach(export -> {
                        long before = most.lowerEntry(asked.get(export.split("/", 0)[0]))
                                .getValue();
                        if (n < before) {
                            wrong(
                                    "PR62",
                                    key,
                                    export + " has step " + n + ", but step " + before
                                            + " had been shown before it was asked for");
                        }
                    }));
        }
    }

    private long lowestOffset(String export, int partition) {
        return notes("exported").stream()
                .filter(note -> note[2].startsWith(export + " "))
                .flatMap(note -> Stream.of(note[2].split(" ", 0)[1].split(",")))
                .filter(range -> range.startsWith(partition + ":"))
                .mapToLong(range -> parseLong(range.split(":", 0)[1]))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private static int numberOf(String value) {
        return value.equals("none") ? 0 : Integer.parseInt(value.split(",", 0)[0]);
    }

    private static int eventsBefore(List<Due> events, long offset) {
        int found =
                Collections.binarySearch(events, new Due(null, 0, offset, 0), Comparator.comparingLong(Due::offset));
        return found >= 0 ? found : -found - 1;
    }

    private static String describe(Read read) {
        return "a " + (read.stale ? "stale " : "") + "read of " + read.kind + " from " + read.node + " at "
                + Tape.clock(read.start) + "-" + Tape.clock(read.end) + " (" + read.shown + " at offset " + read.offset
                + ")";
    }

    /** Statuses against each other, against the orders that were answered, and against when events were really processed. */
    private void statuses(String job) {
        record Order(long start, long end, boolean sure, int workers, long plan) {}
        List<Order> orders = new ArrayList<>();
        each("orders", f -> {
            if (f[0].equals(job) && f[4].matches("rescale|repartition") && !f[5].contains("dry_run")) {
                if (f[6].equals("200") || f[6].equals("503") || f[6].equals("0")) {
                    int workers = f[4].equals("rescale")
                            ? Integer.parseInt(f[5].replaceAll("\\D", ""))
                            : f[5].contains("drain") ? -1 : 0;
                    orders.add(new Order(
                            parseLong(f[2]),
                            parseLong(f[3]),
                            f[6].equals("200"),
                            workers,
                            f[6].equals("200") ? parseLong(f[7].replaceAll(".*\"plan\" ?: ?(\\d+).*", "$1")) : 0));
                    count(
                            f[6].equals("200")
                                    ? "rescales and repartitions answered with 200"
                                    : "orders with no sure answer");
                } else if (!f[6].equals("409")) {
                    fail("PR59", "the order " + f[5] + " was answered with " + f[6] + " " + f[7]);
                }
            }
        });
        long plan = 0;
        for (Order order : orders) {
            if (order.sure && order.plan < plan) {
                fail(
                        "PR52 PR19",
                        job + ": the order at " + Tape.clock(order.start) + " got plan " + order.plan + " after plan "
                                + plan);
            }
            plan = Math.max(plan, order.plan);
        }
        Map<String, String> tenures = new HashMap<>();
        Map<String, Long> firstOffsets = new HashMap<>();
        Set<String> early = new HashSet<>();
        each("statuses", f -> {
            if (!f[0].equals(job)) {
                return;
            }
            count("statuses");
            long start = parseLong(f[2]), end = parseLong(f[3]);
            String which = job + ": the status from " + f[1] + " at " + Tape.clock(start);
            List<Order> done = orders.stream()
                    .filter(order -> order.sure && order.end < start)
                    .toList();
            if (!done.isEmpty() && parseLong(f[6]) < done.getLast().plan) {
                fail(
                        "PR52",
                        which + " has plan " + f[6] + ", after plan " + done.getLast().plan + " was answered at "
                                + Tape.clock(done.getLast().end));
            }
            Order size = done.stream()
                    .filter(order -> order.workers > 0)
                    .reduce((a, b) -> b)
                    .orElse(null);
            if (size != null) {
                // An order with no sure answer may take effect much later. A drain with no spare shrinks the job by
                // one.
                List<Order> open = orders.stream()
                        .filter(order -> order.start < end
                                && (order.start >= size.start
                                        || (!order.sure && order.start > size.start - 60_000_000)))
                        .toList();
                long drains = open.stream().filter(order -> order.workers < 0).count(), wanted = parseLong(f[5]);
                if (open.stream().noneMatch(order -> order.workers >= wanted && order.workers - drains <= wanted)) {
                    fail(
                            "PR52 PR53",
                            which + " wants " + wanted + " workers, after " + size.workers + " were ordered at "
                                    + Tape.clock(size.start));
                }
            }
            Map<String, TreeMap<Long, Long>> slices = new HashMap<>();
            for (String range : f[8].isBlank() ? new String[0] : f[8].strip().split(" ")) {
                String[] r = range.split(":");
                String tenure = String.join(":", List.of(r).subList(1, 6));
                if (!tenures.computeIfAbsent(r[0], it -> tenure).equals(tenure)) {
                    fail(
                            "PR6",
                            which + " gives epoch " + r[0] + " to " + tenure + ", and another gave it to "
                                    + tenures.get(r[0]));
                }
                if (slices.computeIfAbsent(r[3], it -> new TreeMap<>()).put(parseLong(r[4]), parseLong(r[5])) != null) {
                    fail("PR6 PR54", which + " has two ranges that begin at " + r[3] + ":" + r[4]);
                }
                if (r[6].equals("landing")
                        && parseLong(r[7]) > firstOffsets.computeIfAbsent(r[0], it -> parseLong(r[7]))
                        && early.add(r[0])) {
                    count("epochs seen committing before their state had landed");
                }
            }
            slices.forEach((partition, bounds) -> bounds.forEach((from, until) -> {
                Long next = bounds.higherKey(from);
                if (next != null && (next < until || (next > until && f[4].equals("true")))) {
                    fail(
                            "PR6 PR54",
                            which + " has ranges that overlap or leave a gap in partition " + partition + ": "
                                    + bounds);
                }
            }));
            if (job.equals("main") && f[4].equals("true")) {
                // Partition 0 may wait behind an open transaction, which is no stall.
                waited.stream()
                        .filter(it -> it[0] != 0
                                && it[1] + 30_000_000 < start
                                && end < it[2]
                                && worked.get((int) it[0])
                                        .subSet(start - 30_000_000, end)
                                        .isEmpty())
                        .findFirst()
                        .ifPresent(it -> fail(
                                "PR56",
                                which + " is healthy, but partition " + it[0] + " stood still for 30 s, with event "
                                        + it[3] + " waiting"));
            }
        });
        if (job.equals("main")) {
            if (early.isEmpty() && notes("phase").stream().anyMatch(note -> note[2].equals("rescaled"))) {
                fail("PR10", "no new owner was seen committing before its state had landed");
            }
            for (String[] note : notes("no-controller")) {
                long from = parseLong(note[2]), until = parseLong(note[0]);
                // The load leaves one partition quiet at a time.
                if (worked.stream()
                                .filter(times -> times.subSet(from, until).isEmpty())
                                .count()
                        > 1) {
                    fail("PR43", "partitions stood still with no controller from " + Tape.clock(from));
                }
            }
        }
    }

    /** The p99 of the worst second of each rescale without faults, from sending to the consumer. */
    private void latency() {
        List<String[]> phases = notes("phase");
        for (int i = 0; i + 1 < phases.size() && phases.get(i)[2].matches("steady|rescale"); i++) {
            long from = parseLong(phases.get(i)[0]),
                    until = parseLong(phases.get(i + 1)[0]),
                    window = i == 0 ? until : 1_000_000;
            Map<Long, List<Long>> seconds = new HashMap<>();
            latencies.stream()
                    .filter(it -> it[0] >= from && it[0] < until)
                    .forEach(it -> seconds.computeIfAbsent((it[0] - from) / window, k -> new ArrayList<>())
                            .add(it[1]));
            long worst = seconds.values().stream()
                    .mapToLong(all -> all.stream().sorted().toList().get(all.size() * 99 / 100))
                    .max()
                    .orElse(0);
            remarks.add("PR8, not judged: p99 "
                    + List.of("when steady", "in the worst second of the grow", "in the worst second of the shrink")
                            .get(i)
                    + " was " + worst / 1000 + " ms.");
        }
    }
}
