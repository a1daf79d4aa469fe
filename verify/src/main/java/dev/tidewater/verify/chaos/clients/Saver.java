package dev.tidewater.verify.chaos.clients;

import dev.tidewater.verify.chaos.record.Entry;
import dev.tidewater.verify.chaos.record.Recorder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Takes savepoints through any node. Each that is reported complete is exported at once, if the faults allow, and again at
 * the end, after all that has happened to the job since. For one thread at a time.
 */
public final class Saver {
    private final JobApi api;
    private final RandomGenerator random;
    private final Recorder recorder;
    /** When each that is under way was asked for. */
    private final Map<String, Long> begun = new ConcurrentHashMap<>();

    private final List<String> complete = new ArrayList<>();
    private final Map<String, List<String>> exportedAtTheEnd = new HashMap<>();
    private volatile Optional<Entry.Export> latest = Optional.empty();
    private volatile Optional<String> oldestUsable = Optional.empty();
    private int exports;

    public Saver(JobApi api, RandomGenerator random, Recorder recorder) {
        this.api = api;
        this.random = random;
        this.recorder = recorder;
    }

    /** Asks how the savepoints under way are doing, and now and then begins another. */
    public void act() {
        Map.copyOf(begun).forEach(this::follow);
        if (random.nextInt(8) == 0) {
            begin(random);
        }
    }

    /** Unlike the rest, this may be called from any thread. */
    public void begin(RandomGenerator callersRandom) {
        long askedNanos = recorder.nanos();
        JobApi.Reply reply = api.post(api.anyNode(callersRandom) + "/v1/savepoints", "{}");
        recorder.note("savepoint: " + reply.code() + " " + reply.body().strip());
        if (reply.code() == 200) {
            begun.put(reply.json().path("id").asText(), askedNanos);
        }
    }

    /** A condition that holds once one more savepoint is complete. */
    public Supplier<Optional<String>> oneMore() {
        int before = complete.size();
        return () -> {
            act();
            return complete.size() > before
                    ? Optional.empty()
                    : Optional.of("none has; under way are " + begun.keySet());
        };
    }

    /** Exports those that have not answered one of these calls yet, and names one that is left. */
    public Optional<String> exportAll() {
        List<String> left = new ArrayList<>();
        for (String id : complete) {
            if (!exportedAtTheEnd.containsKey(id)) {
                export(id, true).ifPresentOrElse(lines -> exportedAtTheEnd.put(id, lines), () -> left.add(id));
            }
        }
        return left.isEmpty() ? Optional.empty() : Optional.of(left + " cannot be exported");
    }

    /**
     * One from well before the end, so that a job which starts from it has work to do, unless none was completed. Call
     * {@link #exportAll} first.
     */
    public Optional<Entry.Export> chooseOne() {
        if (complete.isEmpty()) {
            return Optional.empty();
        }
        String id = complete.get(Math.max(
                (complete.size() - 1) * 2 / 3,
                oldestUsable.map(complete::indexOf).orElse(0)));
        return Optional.of(new Entry.Export(id, true, Objects.requireNonNull(exportedAtTheEnd.get(id))));
    }

    /** The latest to have been exported. No earlier one is chosen after this, so their input may go. For any thread. */
    public Optional<Entry.Export> giveUpEarlier() {
        Optional<Entry.Export> kept = latest;
        oldestUsable = kept.map(Entry.Export::id);
        return kept;
    }

    private void follow(String id, long askedNanos) {
        JobApi.Reply reply = api.get(api.anyNode(random) + "/v1/savepoints/" + id);
        String status = reply.json().path("status").asText();
        if (status.equals("complete")) {
            complete.add(id);
            recorder.add(new Entry.Savepoint(askedNanos, id));
            export(id, false).ifPresent(lines -> latest = Optional.of(new Entry.Export(id, false, lines)));
        }
        if (reply.code() == 404 || status.matches("complete|failed|incomplete")) {
            recorder.note("savepoint " + id + ": " + reply.body().strip());
            begun.remove(id);
        }
    }

    /** An export that a fault cuts short lacks its last line. */
    private Optional<List<String>> export(String id, boolean atTheEnd) {
        JobApi.Reply reply = api.getAsOperator(api.anyNode(random) + "/v1/exports/" + id);
        List<String> lines = reply.body().lines().toList();
        if (reply.code() != 200 || lines.isEmpty() || !lines.getLast().matches("\\{\"type\":\"end\".*}")) {
            recorder.note("no export of " + id + ": " + reply.code() + " " + (lines.isEmpty() ? "" : lines.getLast()));
            return Optional.empty();
        }
        recorder.add(exports++, new Entry.Export(id, atTheEnd, lines));
        return Optional.of(lines);
    }
}
