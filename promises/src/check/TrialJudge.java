package check;

import static java.lang.Long.parseLong;

import java.util.*;
import job.Entry;
import job.Rules;

/** Judges the almanac job's results against batch computations over what Kafka acknowledged. Times are the check's own, in milliseconds. */
final class TrialJudge {
    /** By how much a worker's idea of the time may be off. */
    private static final long SLACK = 1500;

    record Sent(String topic, int partition, long offset, long start, long acked, String key, Entry entry) {}

    record Result(long seen, String key, String text) {
        long field(int i) {
            return parseLong(text.split(",", 0)[i]);
        }
    }

    private final Judge judge;
    private final boolean finished;
    private final Map<String, List<Sent>> logs = new HashMap<>();
    private final Map<String, List<Result>> results = new HashMap<>();
    private final Set<Long> late = new HashSet<>();

    TrialJudge(Judge judge) {
        this.judge = judge;
        finished = !judge.notes("finished").isEmpty();
        Senders.INPUTS.forEach(topic -> logs.put(topic, new ArrayList<>()));
        Senders.OUTPUTS.forEach(topic -> results.put(topic, new ArrayList<>()));
    }

    void judge() {
        load();
        Senders.INPUTS.forEach(this::lateness);
        tallies();
        windows();
        joins();
        largeReads();
    }

    private static String at(long millis) {
        return Tape.clock(millis * 1000);
    }

    private void load() {
        judge.each("entries", f -> {
            judge.count("events acked");
            logs.get(f[0])
                    .add(new Sent(
                            f[0],
                            Integer.parseInt(f[1]),
                            parseLong(f[2]),
                            parseLong(f[3]) / 1000,
                            parseLong(f[4]) / 1000,
                            f[5],
                            Entry.parse(f[6])));
        });
        judge.each("refused-entries", _ -> judge.count("events refused by a broker whose clock was behind"));
        logs.values().forEach(log -> log.sort(Comparator.comparingLong(Sent::offset)));
        Map<String, String> places = new HashMap<>();
        judge.each("results", f -> {
            String earlier = places.put(f[1] + ":" + f[2] + ":" + f[3], f[4] + " " + f[5]);
            if (earlier == null) {
                results.get(f[1]).add(new Result(parseLong(f[0]) / 1000, f[4], f[5]));
            } else if (!earlier.equals(f[4] + " " + f[5])) {
                judge.fail("PR4 PR19", f[1] + " has had two different records at " + f[2] + ":" + f[3]);
            }
        });
    }

    /** Whether reset-input said that it gave this record up. Keys that had passed it already keep its result. */
    private boolean givenUp(Sent sent) {
        return sent.topic.equals("ticks")
                && judge.notes("given-up").stream()
                        .map(note -> note[2].split(" "))
                        .anyMatch(f -> sent.partition == parseLong(f[0])
                                && sent.offset >= parseLong(f[1])
                                && sent.offset < parseLong(f[2]));
    }

    /** An event is late if the log says so, or if it reached an idle partition after the time of day had made it late. */
    private void lateness(String topic) {
        Set<Long> setAside = new HashSet<>();
        for (Result result : results.get("late-" + topic)) {
            if (!setAside.add(result.field(0))) {
                judge.fail("PR2 PR32", "late-" + topic + " has " + result.text + " twice");
            }
        }
        late.addAll(setAside);
        boolean idles = !topic.equals("ticks");
        long lateness = idles ? Entry.LATENESS : Entry.TICK_LATENESS;
        long[] watermarks = new long[Clients.PARTITIONS];
        for (Sent sent : logs.get(topic)) {
            long time = sent.entry.time();
            boolean byLog = time <= watermarks[sent.partition], is = setAside.remove(sent.entry.id());
            String which = topic + " " + sent.entry.text() + ", sent at " + at(sent.start) + " and acknowledged at "
                    + at(sent.acked) + ",";
            if (byLog && !is && finished && !givenUp(sent)) {
                judge.fail("PR32", which + " is late by the log, and was not set aside");
            } else if (is && !byLog && !idles) {
                judge.fail("PR32", which + " is on time by the log, and was set aside");
            } else if (is && !byLog && sent.acked < time + lateness) {
                judge.fail("PR37", which + " was in its partition in time, and is late");
            } else if (is && !byLog && sent.start < time + lateness && metBrokerFault(sent)) {
                judge.fail("PR15", which + " was sent in time, and a broker's fault made it late");
            } else if (is) {
                judge.count(byLog ? "events that the log made late" : "events that idleness rightly made late");
            }
            if (!givenUp(sent)) {
                watermarks[sent.partition] = Math.max(watermarks[sent.partition], time - lateness - 1);
            }
        }
        setAside.forEach(
                id -> judge.fail("PR32", "late-" + topic + " has event " + id + ", which was never sent there"));
    }

    private boolean metBrokerFault(Sent sent) {
        return judge.notes("fault").stream()
                .anyMatch(note -> note[2].matches("\\S+ k\\d.*")
                        && parseLong(note[0]) / 1000 < sent.acked
                        && parseLong(note[0]) / 1000 > sent.start - 30_000);
    }

    private void tallies() {
        Map<String, List<Sent>> ticks = new HashMap<>();
        Map<String, List<Result>> steps = new HashMap<>();
        Map<Long, Result> fired = new HashMap<>();
        for (Sent sent : logs.get("ticks")) {
            if (!late.contains(sent.entry.id()) && !sent.entry.op().matches("exception|error")) {
                ticks.computeIfAbsent(sent.key, it -> new ArrayList<>()).add(sent);
            }
        }
        Set<Long> applied = new HashSet<>();
        for (Result result : results.get("tallies")) {
            if (result.text.startsWith("P")
                    ? fired.putIfAbsent(result.field(1), result) != null
                    : !applied.add(result.field(1))) {
                judge.fail(
                        result.text.startsWith("P") ? "PR2 PR31" : "PR2 PR21",
                        result.key + ": " + result.text + " was published again at " + at(result.seen));
                blameHeir(result);
            } else if (result.text.startsWith("E")) {
                steps.computeIfAbsent(result.key, it -> new ArrayList<>()).add(result);
            }
        }
        steps.keySet().forEach(key -> ticks.putIfAbsent(key, new ArrayList<>()));
        ticks.forEach((key, sent) -> {
            sent.removeIf(it -> !applied.contains(it.entry.id()) && givenUp(it));
            replay(key, sent, steps.getOrDefault(key, List.of()));
            sent.stream()
                    .filter(it -> it.entry.op().equals("alarm") && applied.contains(it.entry.id()))
                    .forEach(it -> alarm(it, fired.remove(it.entry.id())));
        });
        if (finished) {
            fired.values()
                    .forEach(result -> judge.fail(
                            "PR31", result.key + ": " + result.text + " fires a timer that no published step set"));
        }
    }

    private void blameHeir(Result result) {
        if (judge.notes("phase").stream()
                .anyMatch(note -> note[2].equals("heir") && parseLong(note[0]) / 1000 < result.seen)) {
            judge.fail("PR64", result.key + ": the job that took over repeated " + result.text);
        }
    }

    private void alarm(Sent set, Result fired) {
        if (fired == null && finished) {
            judge.fail(
                    "PR31 PR48",
                    set.key + ": the timer of " + set.entry.text() + ", sent at " + at(set.start) + ", never fired");
        } else if (fired != null && fired.seen < set.start + set.entry.a() - SLACK) {
            judge.fail(
                    "PR35 PR48",
                    set.key + ": a timer for " + set.entry.a() + " ms after " + at(set.start) + " had fired at "
                            + at(fired.seen));
        } else if (fired != null) {
            judge.count("timers fired");
        }
    }

    private record Written(Sent sent, long seen) {}

    private void replay(String key, List<Sent> ticks, List<Result> steps) {
        Map<Long, Written> slots = new HashMap<>();
        long hash = 0, upgraded = 0;
        for (int n = 0; n < steps.size(); n++) {
            Result step = steps.get(n);
            String which = key + ": step " + step.text + " at " + at(step.seen);
            if (n >= ticks.size() || ticks.get(n).entry.id() != step.field(1)) {
                judge.fail(
                        "PR1 PR3", which + " comes where the log has " + (n < ticks.size() ? ticks.get(n) : "no more"));
                return;
            }
            Sent tick = ticks.get(n);
            hash = Rules.mix(hash, tick.entry.id());
            upgraded += step.field(2) == 2 ? 1 : 0;
            if (step.field(2) == 3 || step.field(5) != upgraded) {
                judge.fail(
                        "PR66 PR20",
                        which + " was made by code that cannot read its state, after " + upgraded
                                + " steps of the new code");
                return;
            } else if (step.field(3) != n + 1 || step.field(4) != hash) {
                judge.fail("PR19 PR20", which + " read other state than its " + n + " earlier steps had left");
                return;
            }
            judge.count(step.field(2) == 2 ? "steps replayed of the upgraded code" : "steps replayed");
            if (tick.entry.op().equals("write")) {
                slots.put(tick.entry.a(), new Written(tick, step.seen));
            } else if (tick.entry.op().equals("read")) {
                expiry(which, slots.get(tick.entry.a()), tick, step);
            }
        }
        if (finished && steps.size() < ticks.size()) {
            judge.fail("PR1", key + ": no result came for " + ticks.get(steps.size()));
        }
    }

    /** In event time the answer is exact. By the clock, each call ran between the sending of its event and the sight of its result. */
    private void expiry(String which, Written written, Sent tick, Result step) {
        long id = written == null ? 0 : written.sent.entry.id();
        if (step.field(7) != (id != 0 && tick.entry.time() < written.sent.entry.time() + Entry.LIFETIME ? id : 0)) {
            judge.fail(
                    "PR36",
                    which + ", of time " + tick.entry.time() + ", is wrong about what expires in event time: "
                            + written);
        }
        boolean alive = id != 0 && step.seen < written.sent.start + Entry.LIFETIME - SLACK;
        boolean gone = id == 0 || tick.start > written.seen + Entry.LIFETIME + SLACK;
        if (step.field(6) == 0 ? alive : step.field(6) != id || gone) {
            judge.fail(
                    "PR36 PR48",
                    which + ", sent at " + at(tick.start) + (step.field(6) == 0 ? ", missed" : ", saw")
                            + " what was written "
                            + (id == 0 ? "never" : "between " + at(written.sent.start) + " and " + at(written.seen)));
        } else if (id != 0 && (alive || gone)) {
            judge.count(alive ? "reads of state that had to be alive" : "reads of state that had to have expired");
        }
    }

    private List<Sent> onTime(String topic) {
        return logs.get(topic).stream()
                .filter(sent -> !late.contains(sent.entry.id()))
                .sorted(Comparator.comparingLong(sent -> sent.entry.time()))
                .toList();
    }

    private void windows() {
        Map<String, Long> sliding = new HashMap<>();
        Map<String, long[]> open = new HashMap<>();
        Set<String> sessions = new HashSet<>();
        for (Sent order : onTime("orders")) {
            long time = order.entry.time();
            for (long start = time / Entry.SLIDE * Entry.SLIDE; start + Entry.WINDOW > time; start -= Entry.SLIDE) {
                sliding.merge(
                        order.entry.item() + " " + start + "," + (start + Entry.WINDOW),
                        order.entry.amount(),
                        Long::sum);
            }
            long[] session = open.get(order.key);
            if (session == null || time >= session[1]) {
                session = new long[] {time, 0, 0};
                open.put(order.key, session);
            } else {
                sessions.remove(order.key + " " + session[0] + "," + session[1] + "," + session[2]);
            }
            session[1] = time + Entry.GAP;
            session[2] += order.entry.amount();
            sessions.add(order.key + " " + session[0] + "," + session[1] + "," + session[2]);
        }
        Map<String, Long> peaks = new HashMap<>();
        sliding.forEach((window, sum) -> {
            long start = (parseLong(window.split(",", 0)[1]) - 1) / Entry.WINDOW * Entry.WINDOW;
            peaks.merge(window.split(" ", 0)[0] + " " + start + "," + (start + Entry.WINDOW), sum, Math::max);
        });
        compare("sliding", linesOf(sliding), results.get("sliding"));
        compare("peaks", linesOf(peaks), results.get("peaks"));
        compare("sessions", sessions, results.get("sessions"));
    }

    private static Set<String> linesOf(Map<String, Long> windows) {
        Set<String> lines = new HashSet<>();
        windows.forEach((window, value) -> lines.add(window + "," + value));
        return lines;
    }

    private void joins() {
        Map<String, List<Sent>> payments = new HashMap<>();
        onTime("payments")
                .forEach(payment -> payments.computeIfAbsent(payment.key, it -> new ArrayList<>())
                        .add(payment));
        Map<String, TreeMap<Long, Long>> prices = new HashMap<>();
        logs.get("prices")
                .forEach(price -> prices.computeIfAbsent(price.key, it -> new TreeMap<>())
                        .put(price.entry.time(), price.entry.id()));
        Map<Long, Long> given = new HashMap<>();
        results.get("priced").forEach(result -> given.put(result.field(0), result.field(1)));
        Set<String> paid = new HashSet<>(), priced = new HashSet<>();
        for (Sent order : onTime("orders")) {
            long time = order.entry.time();
            for (Sent payment : payments.getOrDefault(order.key, List.of())) {
                if (payment.entry.time() >= time - Entry.PAID_BEFORE
                        && payment.entry.time() <= time + Entry.PAID_AFTER) {
                    paid.add(order.key + " " + order.entry.id() + "," + payment.entry.id());
                }
            }
            // A late price counts from a moment that the record does not show, so the price before it may still stand.
            long price = 0;
            for (long id : prices.getOrDefault(order.entry.item(), new TreeMap<>())
                    .headMap(time, true)
                    .descendingMap()
                    .values()) {
                if (!late.contains(id) || id == given.getOrDefault(order.entry.id(), 0L)) {
                    price = id;
                    break;
                }
            }
            priced.add(order.entry.item() + " " + order.entry.id() + "," + price);
        }
        compare("paid", paid, results.get("paid"));
        compare("priced", priced, results.get("priced"));
    }

    /** A run that did not finish may lack late events too, so only its repeats are judged. */
    private void compare(String topic, Set<String> expected, List<Result> got) {
        Set<String> seen = new HashSet<>();
        for (Result result : got) {
            String text = result.key + " " + result.text;
            if (!seen.add(text)) {
                judge.fail("PR2 PR34", topic + " has " + text + " again at " + at(result.seen));
            } else if (expected.remove(text)) {
                judge.count("results of windows and joins compared");
            } else if (finished) {
                judge.fail(
                        "PR34",
                        topic + " has " + text + " at " + at(result.seen) + ", which the batch computation does not");
            }
        }
        if (finished) {
            expected.forEach(text -> judge.fail("PR34 PR37", topic + " never had " + text));
        }
    }

    private void largeReads() {
        Set<String> asked = new TreeSet<>(), answered = new HashSet<>();
        judge.each("large-reads", f -> {
            asked.add(f[2]);
            if (f[3].equals("200") ? f[4].equals("true") : f[3].equals("400") && f[2].startsWith("oversized")) {
                answered.add(f[2]);
                judge.count(f[3].equals("200") ? "large reads answered" : "reads refused as too large");
            } else if (!f[3].matches("0|503")) {
                judge.fail(
                        "PR26 PR27",
                        "a read (" + f[2] + ") from " + f[1] + " at " + Tape.clock(parseLong(f[0]))
                                + " had a wrong answer, with code " + f[3]);
            }
        });
        asked.removeAll(answered);
        asked.forEach(kind -> judge.fail("PR26", "no read (" + kind + ") was ever answered or refused"));
    }
}
