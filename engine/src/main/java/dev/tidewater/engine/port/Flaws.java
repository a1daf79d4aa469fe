package dev.tidewater.engine.port;

import dev.tidewater.engine.port.Records.Flaw;
import java.util.ArrayList;
import java.util.List;

/** Gathers the {@link Records#flaws} of one read, in the order of their offsets. */
public final class Flaws {
    private final List<Flaw> found = new ArrayList<>();

    /** Does nothing if there are no such offsets. */
    public void add(Flaw.Kind kind, long from, long until) {
        if (from < until) {
            boolean continues = !found.isEmpty()
                    && found.getLast().kind() == kind
                    && found.getLast().until() == from;
            found.add(new Flaw(kind, continues ? found.removeLast().from() : from, until));
        }
    }

    public Records addTo(Records records) {
        return found.isEmpty() ? records : records.withFlaws(List.copyOf(found));
    }
}
