package job;

/** The upgrade adds a field, which counts the steps that this version has made. Older code would erase it. */
public record Tally(long count, long hash, long upgraded) {
    static final int VERSION = 2;
    static final Tally NONE = new Tally(0, 0, 0);

    Tally next(long newHash) {
        return new Tally(count + 1, newHash, upgraded + 1);
    }

    String text() {
        return count + "," + hash + "," + upgraded;
    }
}
