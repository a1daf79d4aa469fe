package dev.tidewater.bench.check;

import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The bad records that were sent, held against topic {@code rejects}. Safe for any thread. */
public final class Rejects {
    private final Map<Place, Content> sent = new HashMap<>();
    private final Map<Place, Content> received = new HashMap<>();
    private final Findings findings;

    /** Where a record stands in the input. */
    public record Place(int partition, long offset) {}

    private record Content(
            @Nullable String keyHex, @Nullable String valueHex) {
        static Content of(byte @Nullable [] key, byte @Nullable [] value) {
            HexFormat hex = HexFormat.of();
            return new Content(key == null ? null : hex.formatHex(key), value == null ? null : hex.formatHex(value));
        }
    }

    public Rejects(Findings findings) {
        this.findings = findings;
    }

    public synchronized void sent(Place place, byte @Nullable [] key, byte @Nullable [] value) {
        sent.put(place, Content.of(key, value));
    }

    public synchronized void received(Place place, byte @Nullable [] key, byte @Nullable [] value) {
        if (received.put(place, Content.of(key, value)) != null) {
            findings.add("the record at " + place + " was rejected twice");
        }
    }

    public synchronized long count() {
        return sent.size();
    }

    public synchronized List<Place> unanswered() {
        return sent.keySet().stream()
                .filter(place -> !received.containsKey(place))
                .toList();
    }

    /** Reports every difference, once nothing more will come. */
    public synchronized void settle() {
        unanswered().forEach(place -> findings.addMissing("the bad record at " + place + " never reached rejects"));
        received.forEach((place, content) -> {
            if (!sent.containsKey(place)) {
                findings.add("the good record at " + place + " was rejected");
            } else if (!content.equals(sent.get(place))) {
                findings.add("the reject of " + place + " holds " + content + ", expected " + sent.get(place));
            }
        });
    }
}
