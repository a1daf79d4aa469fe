package dev.tidewater.bench.oracle;

/** A record of topic {@code notices}. Only a bill has slots, energy and a seal; for the other kinds they are 0. */
public record Notice(String kind, long event, long slots, long wh, long seal) {
    static Notice anomaly(String kind, long event) {
        return new Notice(kind, event, 0, 0, 0);
    }
}
