package dev.tidewater.bench.load;

import dev.tidewater.bench.check.Ledger;
import dev.tidewater.bench.oracle.Mix;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** One lane's part of the {@link Traffic}. Lanes that each draw at their own share add up to the whole. */
interface Draw {
    /** The fraction of all events that go to this lane's meters at that moment. */
    double share(long micros);

    /** The ledger index of the meter that gets an event. */
    int next(long micros, RandomGenerator random);

    static Draw of(LoadSpec spec, Ledger ledger) {
        return of(spec, spec.traffic(), ledger);
    }

    static Draw of(LoadSpec spec, Traffic traffic, Ledger ledger) {
        Even even = new Even(ledger.size(), (double) ledger.size() / spec.meters());
        return switch (traffic) {
            case Traffic.Uniform() -> even;
            case Traffic.Zipf(double exponent) -> new Ranked(ledger, spec.meters(), exponent);
            case Traffic.Hot() -> new Shifting(spec, ledger, even);
        };
    }

    record Even(int meters, double fraction) implements Draw {
        @Override
        public double share(long micros) {
            return fraction;
        }

        @Override
        public int next(long micros, RandomGenerator random) {
            return random.nextInt(meters);
        }
    }

    final class Ranked implements Draw {
        private final double[] cumulative;

        Ranked(Ledger ledger, int allMeters, double exponent) {
            double total = IntStream.rangeClosed(1, allMeters)
                    .mapToDouble(rank -> Math.pow(rank, -exponent))
                    .sum();
            cumulative = new double[ledger.size()];
            double sum = 0;
            for (int index = 0; index < cumulative.length; index++) {
                sum += Math.pow(ledger.meter(index) + 1.0, -exponent) / total;
                cumulative[index] = sum;
            }
        }

        @Override
        public double share(long micros) {
            return cumulative[cumulative.length - 1];
        }

        @Override
        public int next(long micros, RandomGenerator random) {
            int found = Arrays.binarySearch(cumulative, random.nextDouble(share(micros)));
            return found >= 0 ? found : -found - 1;
        }
    }

    final class Shifting implements Draw {
        private final LoadSpec spec;
        private final Ledger ledger;
        private final Even background;
        private long turn = -1;
        private int[] hot = {};

        Shifting(LoadSpec spec, Ledger ledger, Even background) {
            this.spec = spec;
            this.ledger = ledger;
            this.background = background;
        }

        @Override
        public double share(long micros) {
            return hotShare(micros) + (1 - Traffic.Hot.SHARE) * background.fraction();
        }

        @Override
        public int next(long micros, RandomGenerator random) {
            boolean toHot = random.nextDouble(share(micros)) < hotShare(micros);
            return toHot ? hot[random.nextInt(hot.length)] : background.next(micros, random);
        }

        private double hotShare(long micros) {
            if (turn != micros / Traffic.Hot.TURN_MICROS) {
                turn = micros / Traffic.Hot.TURN_MICROS;
                // Every lane and shard picks the same meters, and keeps those that are its own.
                hot = new SplittableRandom(Mix.mix(spec.seed(), turn))
                        .ints(Traffic.Hot.METERS, 0, spec.meters())
                        .map(ledger::indexOf)
                        .filter(index -> index >= 0)
                        .toArray();
            }
            return Traffic.Hot.SHARE * hot.length / Traffic.Hot.METERS;
        }
    }
}
