package job;

/** The almanac's state for one key, as it is before the upgrade. */
public record Tally(long count, long hash) {
    static final int VERSION = 1;
    static final Tally NONE = new Tally(0, 0);

    Tally next(long newHash) {
        return new Tally(count + 1, newHash);
    }

    String text() {
        return count + "," + hash + ",0";
    }
}
