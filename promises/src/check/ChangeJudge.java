package check;

import static java.lang.Long.parseLong;

import java.util.*;
import java.util.function.Function;
import java.util.stream.Stream;
import job.Entry;

/** Judges the utility job's results against what Kafka acknowledged, and when. */
final class ChangeJudge {
    private record Post(int partition, long offset, long start, long end, String key, Entry entry) {
        long id() {
            return entry.id();
        }

        long window() {
            return entry.time() / Entry.WINDOW * Entry.WINDOW;
        }

        boolean is(String op) {
            return entry.op().equals(op);
        }
    }

    private record Result(
            long seen, int partition, String key, String text, String trace, String eventTime, String resultId) {
        String field(int index) {
            return text.split(",", 0)[index];
        }

        long number(int index) {
            return parseLong(field(index));
        }
    }

    /** A metered result is its usage's four fields, and then these. Each later stage adds the id before it under its own key. */
    private static final int PLACE = 4, TARIFF = 5, BEFORE = 6;

    private final Judge judge;
    private final boolean finished;
    /** By topic, in the order of their ids. */
    private final Map<String, TreeMap<Long, Post>> posts = new HashMap<>();

    private final Map<String, List<Result>> results = new HashMap<>();

    ChangeJudge(Judge judge) {
        this.judge = judge;
        finished = !judge.notes("finished").isEmpty();
    }

    void judge() {
        judge.each(
                "posts",
                f -> posts.computeIfAbsent(f[0], it -> new TreeMap<>())
                        .put(
                                Entry.parse(f[6]).id(),
                                new Post(
                                        Integer.parseInt(f[1]),
                                        parseLong(f[2]),
                                        parseLong(f[3]),
                                        parseLong(f[4]),
                                        f[5],
                                        Entry.parse(f[6]))));
        Map<String, String> places = new HashMap<>();
        judge.each("results", f -> {
            String earlier = places.put(f[1] + "-" + f[2] + ":" + f[3], f[5]);
            if (earlier == null) {
                judge.count("results in " + f[1]);
                results.computeIfAbsent(f[1], it -> new ArrayList<>())
                        .add(new Result(parseLong(f[0]), Integer.parseInt(f[2]), f[4], f[5], f[6], f[7], f[8]));
            } else if (!earlier.equals(f[5])) {
                judge.fail("PR4 PR19", f[1] + " has had two different records at " + f[2] + ":" + f[3]);
            }
        });
        resultsIn("too-late")
                .forEach(result -> judge.fail("PR32 PR87", "no event is too late, but there is " + result));
        onceAndInOrder("metered", Post::key, BEFORE, "PR91", 0);
        onceAndInOrder("metered-again", Post::key, BEFORE + 1, "PR33", 0);
        resultsIn("audited")
                .findFirst()
                .ifPresent(
                        first -> onceAndInOrder("audited", post -> post.entry.item(), BEFORE + 1, "PR92", first.seen));
        wholeRecords();
        bills();
        totals();
        joins();
        erasures();
        group();
    }

    private Stream<Post> postsIn(String topic) {
        return posts.getOrDefault(topic, new TreeMap<>()).values().stream();
    }

    private Stream<Result> resultsIn(String topic) {
        return results.getOrDefault(topic, List.of()).stream();
    }

    private static Map<String, List<Post>> byKey(Stream<Post> some) {
        Map<String, List<Post>> byKey = new HashMap<>();
        some.forEach(
                post -> byKey.computeIfAbsent(post.key, it -> new ArrayList<>()).add(post));
        return byKey;
    }

    /**
     * An output has each meter's events from some point on, which is no later than the first that was sent after a time.
     * Those under one key of the output are in order.
     */
    private void onceAndInOrder(String topic, Function<Post, String> keyOf, int before, String promise, long from) {
        Map<String, List<Post>> got = new HashMap<>();
        Map<String, Long> last = new HashMap<>();
        resultsIn(topic).forEach(result -> {
            Post post = posts.get("usage").get(result.number(0));
            if (post == null || post.is("history")) {
                judge.fail(
                        post == null ? "PR4" : "PR93",
                        topic + " has " + result + ", which is from before the job's start, or was never sent");
                return;
            } else if (!result.key.equals(keyOf.apply(post))
                    || result.number(before) != Objects.requireNonNullElse(last.put(result.key, post.id()), 0L)) {
                judge.fail(
                        "PR5 PR28 " + promise,
                        topic + " has " + result
                                + ", which has the wrong key, or whose state does not hold the result before it");
            }
            got.computeIfAbsent(post.key, it -> new ArrayList<>()).add(post);
        });
        byKey(postsIn("usage").filter(post -> !post.is("history"))).forEach((meter, sent) -> {
            List<Post> came = got.getOrDefault(meter, List.of());
            List<Long> ids = came.stream()
                    .sorted(Comparator.comparing(keyOf))
                    .map(Post::id)
                    .toList();
            List<Long> due = sent.stream()
                    .dropWhile(post -> post.start < from && !came.contains(post))
                    .filter(post -> finished || came.contains(post))
                    .sorted(Comparator.comparing(keyOf))
                    .map(Post::id)
                    .toList();
            if (!ids.equals(due)) {
                String kind = Set.copyOf(ids).size() < ids.size() ? "PR2 " : ids.containsAll(due) ? "PR3 " : "PR1 ";
                judge.fail(kind + promise, topic + " has for " + meter + difference(ids, due));
            }
        });
    }

    private static String difference(List<?> got, List<?> due) {
        int from = Math.max(0, Arrays.mismatch(got.toArray(), due.toArray()) - 1);
        return " " + got.stream().skip(from).limit(6).toList() + " from place " + from + " on, where "
                + due.stream().skip(from).limit(6).toList() + " are due";
    }

    private void wholeRecords() {
        List<Post> tariffs = postsIn("tariffs").toList();
        Map<String, Long> lastNumbers = new HashMap<>(), lastTariffs = new HashMap<>();
        resultsIn("metered")
                .filter(result -> posts.get("usage").containsKey(result.number(0)))
                .forEach(result -> {
                    Post post = posts.get("usage").get(result.number(0));
                    if (!result.field(PLACE).equals(post.partition + ":" + post.offset + ":t" + post.id())
                            || !result.trace.equals("t" + post.id())
                            || !result.eventTime.equals("" + post.entry.time())) {
                        judge.fail("PR89", result + " does not have the place, the header or the time of " + post);
                    }
                    int dash = result.resultId.lastIndexOf('-');
                    long number = dash <= 0 ? -1 : parseLong(result.resultId.substring(dash + 1));
                    if (number
                            <= Objects.requireNonNullElse(
                                    lastNumbers.put(
                                            result.partition + " " + result.resultId.substring(0, dash + 1), number),
                                    -1L)) {
                        judge.fail("PR90", "a reader would drop " + result + " as a repeat, or it has no id");
                    }
                    long tariff = result.number(TARIFF), acknowledged = lastAcknowledged(tariffs, post);
                    if (tariff
                            < Math.max(
                                    acknowledged,
                                    Objects.requireNonNullElse(lastTariffs.put(result.key, tariff), 0L))) {
                        judge.fail(
                                "PR86",
                                result + " has an older tariff than its key had seen, or than " + acknowledged
                                        + ", which was acknowledged before " + Tape.clock(post.start));
                    }
                });
    }

    private static long lastAcknowledged(List<Post> changes, Post event) {
        return changes.stream()
                .filter(change -> change.end < event.start)
                .mapToLong(Post::id)
                .max()
                .orElse(0);
    }

    private void bills() {
        Map<String, Long> batch = new HashMap<>();
        Set<String> open = new HashSet<>();
        postsIn("usage").filter(post -> !post.is("history")).forEach(post -> {
            String window = post.entry.item() + " " + post.window();
            batch.merge(window, post.entry.amount(), Long::sum);
            if (post.is("close")) {
                open.add(window);
            }
        });
        Map<String, List<Result>> updates = new HashMap<>();
        resultsIn("bills")
                .forEach(bill -> updates.computeIfAbsent(bill.key + " " + bill.field(0), it -> new ArrayList<>())
                        .add(bill));
        batch.keySet().forEach(window -> updates.putIfAbsent(window, List.of()));
        updates.forEach((window, bills) -> {
            StringBuilder kinds = new StringBuilder();
            long value = 0;
            for (Result bill : bills) {
                kinds.append(
                        bill.field(1).equals("CORRECTION") ? 'x' : bill.field(1).charAt(0));
                if (bill.number(2) != kinds.length() || bill.number(4) != value) {
                    judge.fail("PR87", bill + " follows revision " + (kinds.length() - 1) + ", which had " + value);
                }
                value = bill.number(3);
                judge.count("bills of the kind " + bill.field(1));
            }
            if (finished
                    && (!kinds.toString().matches(open.contains(window) ? "E+" : "E*Cx*")
                            || value != batch.getOrDefault(window, -1L))) {
                judge.fail(
                        "PR87 PR34",
                        "the window " + window + " had the results " + kinds + " and ends at " + value
                                + ", where a batch gives " + batch.get(window));
            }
        });
    }

    private void totals() {
        Map<Long, Long> batch = new TreeMap<>();
        postsIn("calls")
                .filter(call -> call.is("call"))
                .forEach(call -> batch.merge(call.window(), call.entry.amount(), Long::sum));
        List<String> got = resultsIn("totals").map(Result::text).toList();
        List<String> due = batch.entrySet().stream()
                .map(total -> total.getKey() + "," + total.getValue())
                .limit(finished ? Long.MAX_VALUE : got.size())
                .toList();
        if (!got.equals(due)) {
            judge.fail("PR34 PR105", "the totals are" + difference(got, due));
        }
    }

    /** A call sees no row that had been replaced before it was sent, and none that was sent after it had been acknowledged. */
    private void joins() {
        Map<String, List<Post>> plans = byKey(postsIn("plans"));
        Map<Long, List<Long>> rows = new HashMap<>();
        resultsIn("planned")
                .forEach(result -> rows.computeIfAbsent(result.number(0), it -> new ArrayList<>())
                        .add(result.number(1)));
        // Calls from before the job was created are a backfill, and see all that the table has when the job finds the
        // first.
        LongSummaryStatistics statuses = new LongSummaryStatistics();
        judge.each("statuses", f -> statuses.accept(parseLong(f[3])));
        long createdBy = statuses.getMin();
        long firstResult = resultsIn("planned").mapToLong(Result::seen).min().orElse(0);
        postsIn("calls")
                .filter(call -> !call.is("close") && (finished || rows.containsKey(call.id())))
                .forEach(call -> {
                    List<Post> changes = plans.getOrDefault(call.key, List.of());
                    long oldest = lastAcknowledged(changes, call);
                    Set<Long> allowed = new TreeSet<>(oldest == 0 ? Set.of(0L) : Set.of());
                    long latest = call.start < createdBy ? Math.max(call.end, firstResult) : call.end;
                    changes.stream()
                            .filter(change -> change.id() >= oldest && change.start < latest)
                            .forEach(change -> allowed.add(change.is("delete") ? 0 : change.id()));
                    List<Long> seen = rows.getOrDefault(call.id(), List.of());
                    if (seen.size() != 1 || !allowed.containsAll(seen)) {
                        judge.fail(
                                seen.isEmpty() ? "PR1" : seen.size() > 1 ? "PR2" : "PR85",
                                "at " + Tape.clock(call.start) + " " + call + " was joined with " + seen
                                        + ", and not one of " + allowed);
                    }
                });
    }

    private void erasures() {
        Map<String, List<String>> got = new HashMap<>();
        resultsIn("counted")
                .forEach(result ->
                        got.computeIfAbsent(result.key, it -> new ArrayList<>()).add(result.text));
        Stream<Post> both = Stream.concat(
                postsIn("calls").filter(post -> post.is("call")),
                postsIn("plans").filter(post -> post.is("delete")));
        // The sort is stable, so an erasure follows the calls of its instant.
        byKey(both.sorted(Comparator.comparingLong(post -> post.entry.time()))).forEach((caller, history) -> {
            List<String> due = new ArrayList<>(), counts = got.getOrDefault(caller, List.of());
            long count = 0;
            for (Post post : history) {
                count = post.is("delete") ? 0 : count + 1;
                due.add(count == 0 ? "null" : "" + count);
            }
            if (!counts.equals(
                    finished ? due : due.stream().limit(counts.size()).toList())) {
                judge.fail("PR88", caller + " has the counts" + difference(counts, due));
            }
        });
    }

    private void group() {
        Map<String, Long> ends = new TreeMap<>(), shown = new HashMap<>();
        Customers.INPUTS.forEach(topic ->
                postsIn(topic).forEach(post -> ends.merge(topic + "-" + post.partition, post.offset + 1, Math::max)));
        judge.each("group", f -> shown.put(f[0] + "-" + f[1], parseLong(f[2])));
        ends.forEach((partition, end) -> {
            if (finished && !end.equals(shown.get(partition))) {
                judge.fail(
                        "PR95",
                        "the job's group has " + shown.get(partition) + " for " + partition
                                + ", which it has read to its end at " + end);
            }
        });
    }
}
