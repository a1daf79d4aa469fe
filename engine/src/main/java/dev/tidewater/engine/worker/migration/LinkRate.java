package dev.tidewater.engine.worker.migration;

/** How fast one node may copy without a queue on its link or its disk. The rate falls while {@link CommitDelay} shows one, and rises while it is the limit. */
final class LinkRate {
    private static final double MIN_BYTES_PER_SECOND = 4 << 20;
    private static final double FIRST_BYTES_PER_SECOND = 12 << 20;

    /** Below this, compressing files takes under a fifth of a core, and can double what the link carries. */
    private static final double NARROW_BYTES_PER_SECOND = 64 << 20;

    private static final double YIELD = 0.5;
    private static final double FALL = 0.8;
    private static final double RISE = 1.12;
    private static final double HURRY = 1.6;

    /** Where answers take long, it is the bytes in flight that hold the copy back, and they follow the rate. */
    private static final double USED_SHARE_TO_RISE = 0.25;

    private final CommitDelay commits;
    private double bytesPerSecond = FIRST_BYTES_PER_SECOND;
    private boolean hasMetAQueue;

    LinkRate(CommitDelay commits) {
        this.commits = commits;
    }

    double bytesPerSecond() {
        return bytesPerSecond;
    }

    boolean isNarrow() {
        return hasMetAQueue && bytesPerSecond < NARROW_BYTES_PER_SECOND;
    }

    /** Ends a tenth of a second in which there was nothing to copy. */
    void rest() {
        var _ = commits.endWindow(true);
        bytesPerSecond = FIRST_BYTES_PER_SECOND;
        hasMetAQueue = false;
    }

    /**
     * Ends any other. All figures are in bytes a second.
     *
     * @param needed what the move's pace or its misses call for, which only a long queue overrules
     * @param isAwaited whether events are late for want of the copy
     */
    void adjust(double used, double needed, boolean isAwaited) {
        CommitDelay.Level delay = commits.endWindow(bytesPerSecond <= MIN_BYTES_PER_SECOND);
        hasMetAQueue |= delay != CommitDelay.Level.NONE;
        double pressed = Math.min(needed, HURRY * bytesPerSecond);
        double rise = used < USED_SHARE_TO_RISE * bytesPerSecond ? 1 : isAwaited ? HURRY : RISE;
        double next = switch (delay) {
            case FELT -> YIELD * bytesPerSecond;
            // What has been asked for may be well above what the link has been carrying.
            case SLIGHT -> Math.max(pressed, FALL * Math.clamp(used, bytesPerSecond / 2, bytesPerSecond));
            case NONE -> Math.max(pressed, rise * bytesPerSecond);
        };
        bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, next);
    }
}
