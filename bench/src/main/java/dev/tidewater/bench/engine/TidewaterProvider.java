package dev.tidewater.bench.engine;

/** Tidewater, on this machine or at a URL. */
public final class TidewaterProvider implements EngineProvider {
    @Override
    public String name() {
        return "tidewater";
    }

    @Override
    public Engine create(EngineSpec spec) {
        return new Tidewater(spec);
    }
}
