package job;

/** An event of the almanac job, and what its job and its judge agree on. Whatever follows the last field is padding. */
public record Entry(long id, long time, String op, long a) {
    /** Of orders, payments and prices. */
    public static final long LATENESS = 2000, IDLE = 3000;

    public static final long TICK_LATENESS = 5000, LIFETIME = 20_000;
    public static final long WINDOW = 6000, SLIDE = 2000, GAP = 1500, PAID_BEFORE = 500, PAID_AFTER = 2000;
    public static final int PAGE_CHARS = 50_000;

    public static Entry parse(String text) {
        String[] f = text.split(",", 5);
        return new Entry(Long.parseLong(f[0]), Long.parseLong(f[1]), f[2], Long.parseLong(f[3]));
    }

    public String text() {
        return id + "," + time + "," + op + "," + a;
    }

    /** What it adds to a window. */
    public long amount() {
        return Rules.mix(0, id) >>> 24;
    }

    public String item() {
        return "i" + a;
    }

    /** One entry of a large map. */
    public static String page(String key, long at) {
        return "%016x".formatted(Rules.mix(at, key)).repeat(PAGE_CHARS / 16);
    }
}
