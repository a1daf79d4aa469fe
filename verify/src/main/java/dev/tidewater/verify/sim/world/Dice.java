package dev.tidewater.verify.sim.world;

import java.util.List;
import java.util.SplittableRandom;

/** The only source of chance in a run. */
public final class Dice {
    private final SplittableRandom random;

    public Dice(long seed) {
        random = new SplittableRandom(seed);
    }

    /** Dice whose rolls do not depend on how often these are rolled from now on. */
    public Dice fork() {
        return new Dice(random.nextLong());
    }

    public SplittableRandom generator() {
        return random.split();
    }

    public boolean chance(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    public int below(int bound) {
        return random.nextInt(bound);
    }

    /** Includes both ends. */
    public int between(int least, int most) {
        return random.nextInt(least, most + 1);
    }

    /** Each order of magnitude is as likely as any other, as suits sizes and delays. */
    public long spread(long least, long most) {
        return (long) (least * StrictMath.pow((double) most / least, random.nextDouble()));
    }

    /** Includes both ends. */
    public long uniform(long least, long most) {
        return random.nextLong(least, most + 1);
    }

    /** Below the bound, and the more often near zero the higher the power. */
    public int skewed(int bound, int power) {
        return (int) (bound * StrictMath.pow(random.nextDouble(), power));
    }

    public <T> T pick(List<T> choices) {
        return choices.get(below(choices.size()));
    }

    public void flipBit(byte[] bytes, int length) {
        bytes[below(length)] ^= (byte) (1 << below(8));
    }
}
