package dev.tidewater.verify.chaos.record;

/** What must not grow without end. */
public enum Resource {
    /** Records that the journal and the control log still hold. */
    JOURNAL_RECORDS(5_000),
    STORE_BYTES(8 << 20),
    STORE_FILES(50),
    /** Of all workers together. */
    DISK_BYTES(8 << 20),
    DISK_FILES(50),
    /** Resident, of the largest worker or controller. */
    MEMORY_BYTES(32 << 20);

    private final long noise;

    Resource(long noise) {
        this.noise = noise;
    }

    /** A change that is too small to mean anything. */
    public long noise() {
        return noise;
    }
}
