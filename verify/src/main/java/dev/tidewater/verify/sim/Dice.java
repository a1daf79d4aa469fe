package dev.tidewater.verify.sim;

import java.util.List;
import java.util.SplittableRandom;

/** The only source of chance in a run. */
final class Dice {
    private final SplittableRandom random;

    Dice(long seed) {
        random = new SplittableRandom(seed);
    }

    /** Dice whose rolls do not depend on how often these are rolled from now on. */
    Dice fork() {
        return new Dice(random.nextLong());
    }

    SplittableRandom generator() {
        return random.split();
    }

    boolean chance(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    int below(int bound) {
        return random.nextInt(bound);
    }

    /** Includes both ends. */
    int between(int least, int most) {
        return random.nextInt(least, most + 1);
    }

    /** Each order of magnitude is as likely as any other, as suits sizes and delays. */
    long spread(long least, long most) {
        return (long) (least * StrictMath.pow((double) most / least, random.nextDouble()));
    }

    /** Includes both ends. */
    long nanos(long least, long most) {
        return random.nextLong(least, most + 1);
    }

    /** Below the bound, and the more often near zero the higher the power. */
    int skewed(int bound, int power) {
        return (int) (bound * StrictMath.pow(random.nextDouble(), power));
    }

    <T> T pick(List<T> choices) {
        return choices.get(below(choices.size()));
    }

    void flipBit(byte[] bytes, int length) {
        bytes[below(length)] ^= (byte) (1 << below(8));
    }
}
