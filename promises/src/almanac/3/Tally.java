package job;

/** This version renames a field, so every count would start from 0. It must be refused. */
public record Tally(long total, long hash) {
    static final int VERSION = 3;
    static final Tally NONE = new Tally(0, 0);

    Tally next(long newHash) {
        return new Tally(total + 1, newHash);
    }

    String text() {
        return total + "," + hash + ",0";
    }
}
