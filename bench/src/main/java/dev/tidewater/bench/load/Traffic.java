package dev.tidewater.bench.load;

/** How live events are spread over the meters. */
public sealed interface Traffic {
    record Uniform() implements Traffic {
        @Override
        public String toString() {
            return "uniform";
        }
    }

    /** Meter {@code n} gets events in proportion to {@code (n + 1)^-exponent}. */
    record Zipf(double exponent) implements Traffic {
        @Override
        public String toString() {
            return "zipf:" + exponent;
        }
    }

    /** A fifth of the events go to four meters, which change every two seconds; the rest are uniform. */
    record Hot() implements Traffic {
        static final double SHARE = 0.2;
        static final int METERS = 4;
        static final long TURN_MICROS = 2_000_000;

        @Override
        public String toString() {
            return "hot";
        }
    }

    static Traffic parse(String text) {
        return switch (text) {
            case "uniform" -> new Uniform();
            case "hot" -> new Hot();
            case "zipf" -> new Zipf(0.8);
            case String zipf when zipf.startsWith("zipf:") -> new Zipf(Double.parseDouble(zipf.substring(5)));
            default -> throw new IllegalArgumentException("traffic is uniform, zipf, zipf:EXPONENT or hot");
        };
    }
}
