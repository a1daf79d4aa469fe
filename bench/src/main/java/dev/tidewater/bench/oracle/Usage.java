package dev.tidewater.bench.oracle;

/** A record of topic {@code usage}: a meter's state after {@code events} events. */
public record Usage(
        long events, long totalWh, long dayWh, long monthWh, long late, long voltage, long spike, long digest) {

    /** Stands for all eight fields where keeping them would cost too much. */
    public long fingerprint() {
        long sums = Mix.mix(Mix.mix(Mix.mix(Mix.mix(digest, events), totalWh), dayWh), monthWh);
        return Mix.mix(Mix.mix(Mix.mix(sums, late), voltage), spike);
    }
}
