package dev.tidewater.verify.chaos.check;

import dev.tidewater.verify.chaos.record.Entry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * P3: a read shows the exact state at the offset that it names, and nobody goes back in time. State that was never
 * committed looks like any other, since the job is deterministic; it shows when a later read has less.
 */
record ReadCheck(History history, Oracle oracle, Findings findings) {
    private record Sighting(long nanos, String key, long events, Entry source) {}

    void run() {
        history.reads().forEach(this::checkAnswer);
        checkTime();
    }

    private void checkAnswer(Entry.Read read) {
        if (!read.answered()) {
            findings.require(read.code() == 0 || read.code() == 503, read, " is neither an answer nor a refusal");
            return;
        }
        Meter meter = oracle.meter(read.key());
        Optional<Usage> expected = meter.after(meter.eventsBefore(read.offset()));
        long end = history.inputs().isEmpty() ? 0 : history.inputs().getLast().offset() + 1;
        boolean right = read.code() == 404
                ? expected.isEmpty()
                : expected.isPresent() && expected.equals(Usage.parse(read.body()));
        findings.require(right && read.offset() >= 0 && read.offset() <= end, read, " should show ", expected);
    }

    /** A stale read may lag, but it shows committed state, so later default reads are held to it too. */
    private void checkTime() {
        List<Sighting> sightings = sightings();
        Map<String, Sighting> furthest = new HashMap<>();
        List<Entry.Read> reads = history.reads().stream()
                .filter(read -> read.answered() && !read.stale())
                .sorted(Comparator.comparingLong(Entry.Read::startNanos))
                .toList();
        int next = 0;
        for (Entry.Read read : reads) {
            for (; next < sightings.size() && sightings.get(next).nanos() < read.startNanos(); next++) {
                Sighting sighting = sightings.get(next);
                furthest.merge(sighting.key(), sighting, (a, b) -> a.events() >= b.events() ? a : b);
            }
            Sighting before = furthest.get(read.key());
            if (before != null) {
                findings.require(
                        Usage.eventsIn(read.body()) >= before.events(), read, " went back from ", before.source());
            }
        }
    }

    private List<Sighting> sightings() {
        List<Sighting> sightings = new ArrayList<>();
        for (Entry.Read read : history.reads()) {
            if (read.answered()) {
                sightings.add(new Sighting(read.endNanos(), read.key(), Usage.eventsIn(read.body()), read));
            }
        }
        for (Entry.Result result : history.results()) {
            sightings.add(new Sighting(result.nanos(), result.key(), Usage.eventsIn(result.value()), result));
        }
        sightings.sort(Comparator.comparingLong(Sighting::nanos));
        return sightings;
    }
}
