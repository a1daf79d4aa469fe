package dev.tidewater.verify.chaos.clients;

import dev.tidewater.verify.chaos.record.Entry;
import dev.tidewater.verify.chaos.record.Recorder;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;

/** Asks any node, in whatever state the faults have left it, for what its token does not allow. */
public final class Prowler {
    private static final List<String> READS =
            List.of("GET /v1/status", "GET /v1/keys/meter-1", "GET /v1/state?key=c1", "GET /metrics");
    private static final List<String> COMMANDS = List.of(
            "POST /v1/rescale",
            "POST /v1/repartition",
            "POST /v1/savepoints",
            "DELETE /v1/savepoints/any",
            "GET /v1/exports/any");

    private final JobApi api;
    private final RandomGenerator random;
    private final Recorder recorder;
    private final List<String> badTokens = new CopyOnWriteArrayList<>(List.of("", "0".repeat(64)));

    public Prowler(JobApi api, RandomGenerator random, Recorder recorder) {
        this.api = api;
        this.random = random;
        this.recorder = recorder;
    }

    /** These have been withdrawn, and every node has had the time to learn of it. */
    public void pickUp(Credentials withdrawn) {
        badTokens.addAll(List.of(withdrawn.readToken(), withdrawn.operateToken()));
    }

    public void act() {
        boolean mayRead = random.nextInt(3) == 0;
        String token = mayRead ? api.credentials().orElseThrow().readToken() : any(badTokens);
        String request = any(mayRead || random.nextBoolean() ? COMMANDS : READS);
        String node = api.anyNode(random);
        String[] words = request.split(" ", 2);
        JobApi.Reply reply =
                api.ask(words[0], node + words[1], Optional.of(token).filter(shown -> !shown.isEmpty()));
        recorder.add(new Entry.Trespass(recorder.nanos(), node, request, mayRead, reply.code(), reply.body()));
    }

    private String any(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
