package dev.tidewater.bench.check;

import dev.tidewater.bench.oracle.Usage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The HTTP reads of one meter, made one after another. A read may be ahead of the {@code usage} topic or far behind it,
 * so each is compared with the oracle at the end of the run.
 */
public final class Reads {
    private final int meter;
    private final Findings findings;
    private final LongStream.Builder oracleFingerprints = LongStream.builder();
    private final List<Usage> answers = new ArrayList<>();
    private long mostEvents;

    Reads(int meter, Findings findings) {
        this.meter = meter;
        this.findings = findings;
    }

    public String key() {
        return MeterKeys.text(meter);
    }

    public synchronized void found(byte[] body) {
        try {
            Usage usage = Results.usage(body);
            answers.add(usage);
            saw(usage.events());
        } catch (IOException e) {
            wrong("is malformed: " + e.getMessage());
        }
    }

    public synchronized void notFound() {
        saw(0);
    }

    synchronized void oracleReached(Usage usage) {
        oracleFingerprints.add(usage.fingerprint());
    }

    /** No read may show fewer events than were imported. */
    synchronized void expectAtLeast(long events) {
        saw(events);
    }

    synchronized void settle(boolean hasEveryResult) {
        long[] expected = oracleFingerprints.build().toArray();
        for (Usage answer : answers) {
            long index = answer.events() - 1;
            if (index >= expected.length && !hasEveryResult) {
                findings.addMissing("meter " + key() + ": no result covers what an HTTP read gave, " + answer);
            } else if (index < 0 || index >= expected.length || expected[(int) index] != answer.fingerprint()) {
                wrong("gave " + answer + ", a state that the meter was never in");
            }
        }
    }

    private void saw(long events) {
        if (events < mostEvents) {
            wrong("showed " + events + " events after an earlier one showed " + mostEvents);
        }
        mostEvents = Math.max(mostEvents, events);
    }

    private void wrong(String what) {
        findings.add("meter " + key() + ": an HTTP read " + what);
    }
}
