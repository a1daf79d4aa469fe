package dev.tidewater.bench.load;

/** What a meter that is drawn at random sends on top of the live traffic. All of its events are scheduled for one moment. */
public enum Surge {
    /** A bill, which reads its whole history. */
    BILL(1),
    /** Old readings, far enough apart that each touches another page of its history. */
    LATE_READINGS(28),
    /** The profiles of an old week. */
    PROFILES(7);

    final int events;

    Surge(int events) {
        this.events = events;
    }
}
