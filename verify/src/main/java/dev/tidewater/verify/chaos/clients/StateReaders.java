package dev.tidewater.verify.chaos.clients;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidewater.verify.chaos.record.Entry;
import dev.tidewater.verify.chaos.record.Recorder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads a value and a map of the shop's first stage, and a value of a later one, for several keys at a time. */
public final class StateReaders implements AutoCloseable {
    private static final List<String> STATES = List.of("account", "pending", "sold");
    private static final int MAX_KEYS = 5;
    private static final int KEYS_IN_A_SWEEP = 100;

    private final JobApi api;
    private final ShopTraffic traffic;
    private final RandomGenerator random;
    private final Recorder recorder;
    private final Requests requests = new Requests();
    private final Set<String> readAtTheEnd = ConcurrentHashMap.newKeySet();

    public StateReaders(JobApi api, ShopTraffic traffic, RandomGenerator random, Recorder recorder) {
        this.api = api;
        this.traffic = traffic;
        this.random = random;
        this.recorder = recorder;
    }

    /** Starts one read without waiting for it. Its keys may repeat. */
    public void startOne() {
        long millis = TimeUnit.NANOSECONDS.toMillis(recorder.nanos());
        String state = STATES.get(random.nextInt(STATES.size()));
        List<String> keys = Stream.generate(
                        () -> state.equals("sold") ? traffic.item(random, millis) : traffic.customer(random, millis))
                .limit(random.nextInt(1, MAX_KEYS + 1))
                .toList();
        boolean stale = random.nextInt(4) == 0;
        String url = api.anyNode(random);
        requests.start(url, () -> read(url, state, keys, stale));
    }

    /** Reads whatever has not answered one of these calls yet, and says what is left. */
    public Optional<String> readEverything() {
        Optional<String> left = Optional.empty();
        for (String state : STATES) {
            int count = state.equals("sold") ? traffic.items() : traffic.customers();
            for (int first = 0; first < count; first += KEYS_IN_A_SWEEP) {
                List<String> keys = IntStream.range(first, first + KEYS_IN_A_SWEEP)
                        .mapToObj(number -> (state.equals("sold") ? "i" : "c") + number)
                        .toList();
                if (readAtTheEnd.contains(state + first) || read(api.anyNode(random), state, keys, false)) {
                    readAtTheEnd.add(state + first);
                } else {
                    left = Optional.of(state + " cannot be read for the keys from " + keys.getFirst());
                }
            }
        }
        return left;
    }

    @Override
    public void close() {
        requests.close();
    }

    private boolean read(String url, String state, List<String> keys, boolean stale) {
        String query = "?limit=10000&stale=" + stale + "&name=" + state + "&key=" + String.join("&key=", keys);
        long startNanos = recorder.nanos();
        JobApi.Reply reply = api.get(url + "/v1/state" + query);
        long endNanos = recorder.nanos();
        List<Entry.Answer> answers = new ArrayList<>();
        reply.json().path("results").forEach(result -> answers.add(answerOf(result)));
        String error = reply.code() == 200 ? "" : reply.body();
        recorder.add(new Entry.StateRead(startNanos, endNanos, url, state, keys, stale, reply.code(), error, answers));
        return reply.code() == 200;
    }

    private static Entry.Answer answerOf(JsonNode result) {
        Map<String, String> cells = new TreeMap<>();
        if (result.hasNonNull("value")) {
            JsonNode value = result.path("value");
            cells.put("", value.isValueNode() ? value.asText() : value.toString());
        }
        result.path("entries")
                .forEach(entry ->
                        cells.put(entry.path("at").asText(), entry.path("value").asText()));
        return new Entry.Answer(
                result.path("key").asText(),
                result.path("epoch").asLong(-1),
                result.path("offset").asLong(-1),
                cells);
    }
}
