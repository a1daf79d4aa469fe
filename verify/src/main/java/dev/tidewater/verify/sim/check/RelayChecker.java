package dev.tidewater.verify.sim.check;

import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.verify.sim.jobs.Relay;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Violation;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * P18: through any change of its graph, the {@link Relay} job counts each event once in every stage that its version has. Kept stages
 * keep their state, new ones begin empty, and nothing reaches a kept stage behind its watermark.
 */
public final class RelayChecker implements SimPartition.Observer {
    /** By version. */
    private final Map<Integer, Relay.Shape> shapes = new TreeMap<>();

    private final Map<String, Long> sent = new TreeMap<>();
    private final Map<String, Long> totals = new HashMap<>();

    /** The version that each event went through. */
    private final Map<String, Integer> versions = new TreeMap<>();

    private final Set<String> sides = new HashSet<>();

    /** By key, after the version that added the stage. */
    private final Map<String, Long> sideCounts = new HashMap<>();

    private final Set<String> echoes = new HashSet<>();
    private final Set<String> extras = new TreeSet<>();
    private final Set<String> extrasSeen = new HashSet<>();
    private int latestVersion;

    /** The job has this graph now, or is about to. */
    public void onShape(Relay.Shape shape) {
        shapes.put(shape.version(), shape);
        latestVersion = shape.version();
    }

    public String nextEvent(String key) {
        return key + " " + sent.merge(key, 1L, Long::sum);
    }

    public String nextExtra() {
        String extra = "extra-" + extras.size();
        extras.add(extra);
        return extra;
    }

    @Override
    public void onReplicated(Partition partition, long offset, Entry entry) {
        String topic = partition.topic();
        if (topic.equals(Relay.TOTALS.topic()) || topic.equals(Relay.LATE_TOPIC)) {
            onTotal(textOf(entry));
        } else if (topic.equals(Relay.SIDES.topic())) {
            onSide(textOf(entry).split(" ", -1));
        } else if (topic.equals(Relay.ECHOES.topic())) {
            require(echoes.add(textOf(entry)), "the timer of " + textOf(entry) + " has fired twice");
        }
    }

    public Optional<String> missing() {
        Stream<String> ofTotals = sent.keySet().stream()
                .filter(key -> !Objects.equals(sent.get(key), totals.get(key)))
                .map(key -> key + " has " + totals.get(key) + " of " + sent.get(key) + " totals");
        Stream<String> ofSides = versions.keySet().stream()
                .filter(event -> shapeOf(event).hasSide() && !sides.contains(event))
                .map("the side stage has lost %s"::formatted);
        Stream<String> ofEchoes = versions.keySet().stream()
                .filter(event -> echoesEverSince(shapeOf(event)) && !echoes.contains(event))
                .map("the timer of %s has not fired"::formatted);
        Stream<String> ofExtras = extras.stream()
                .filter(extra -> shape(latestVersion).hasExtras() && !extrasSeen.contains(extra))
                .map("%s has not come"::formatted);
        return Stream.of(ofTotals, ofSides, ofEchoes, ofExtras)
                .flatMap(missing -> missing)
                .findFirst();
    }

    private void onTotal(String text) {
        require(!text.endsWith(Relay.LATE), "'" + text + "' has reached the last stage behind its watermark");
        if (extras.contains(text)) {
            require(extrasSeen.add(text), text + " has come twice");
            return;
        }
        String[] words = text.split(" ", -1);
        String next = String.valueOf(totals.merge(words[0], 1L, Long::sum));
        require(
                words.length == 5 && Stream.of(words[1], words[2], words[4]).allMatch(next::equals),
                "the total '" + text + "' should have the number " + next);
        versions.put(words[0] + " " + words[1], Integer.parseInt(words[3]));
    }

    private void onSide(String[] words) {
        int since = Integer.parseInt(words[3]);
        while (shapes.containsKey(since - 1) && shape(since - 1).hasSide()) {
            since--;
        }
        long count = sideCounts.merge(since + " " + words[0], 1L, Long::sum);
        require(
                sides.add(words[0] + " " + words[1]) && Long.parseLong(words[4]) == count,
                "the side stage says '" + String.join(" ", words) + "', and should have counted " + count);
    }

    private boolean echoesEverSince(Relay.Shape first) {
        return shapes.values().stream().allMatch(shape -> shape.version() < first.version() || shape.echoes());
    }

    private Relay.Shape shapeOf(String event) {
        return shape(Objects.requireNonNull(versions.get(event)));
    }

    private Relay.Shape shape(int version) {
        return Objects.requireNonNull(shapes.get(version));
    }

    private static String textOf(Entry entry) {
        return new String(Objects.requireNonNull(entry.value()), StandardCharsets.UTF_8);
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new Violation("P18", otherwise);
        }
    }
}
