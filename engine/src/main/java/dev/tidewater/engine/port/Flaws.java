package dev.tidewater.engine.port;

import dev.tidewater.engine.port.Records.Flaw;
import java.util.ArrayList;
import java.util.List;

/** Gathers the {@link Records#flaws} of one read, in the order of their offsets. */
public final class Flaws {
    private final List<Flaw> found = new ArrayList<>();

    /** Does nothing if there are no such offsets. */
    public void add(Flaw.Kind kind, long from, long until) {
        add(kind, from, until, ProducerTags.NONE);
    }

    public void addPublished(long producerId, long from, long until) {
        add(Flaw.Kind.PUBLISHED, from, until, ProducerTags.of(producerId));
    }

    private void add(Flaw.Kind kind, long from, long until, int tag) {
        if (from < until) {
            boolean continues = !found.isEmpty()
                    && found.getLast().kind() == kind
                    && found.getLast().producerTag() == tag
                    && found.getLast().until() == from;
            found.add(new Flaw(kind, continues ? found.removeLast().from() : from, until, tag));
        }
    }

    public Records addTo(Records records) {
        return found.isEmpty() ? records : records.withFlaws(List.copyOf(found));
    }
}
