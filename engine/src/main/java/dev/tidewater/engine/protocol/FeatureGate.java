package dev.tidewater.engine.protocol;

/**
 * The feature level in force, as far as one term has heard. It can rise between any two turns of the loop. Other nodes may have heard
 * sooner, so it decides only what this one writes and sends, never what it reads.
 */
public final class FeatureGate {
    private int level;

    public FeatureGate(int level) {
        this.level = level;
    }

    /** Once true, it stays true. */
    public boolean has(Feature feature) {
        return level >= feature.level();
    }

    public int level() {
        return level;
    }

    public void raiseTo(int heard) {
        level = Math.max(level, heard);
    }
}
