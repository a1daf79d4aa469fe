package dev.tidewater.engine.protocol;

/** A job's own topics. Whoever starts the job creates them, with no compaction and no expiry. */
public record Topics(String job) {
    /** The largest record that they must accept. */
    public static final int MAX_RECORD_BYTES = 17 << 20;

    /** The largest record that the job's input and outputs are created to accept. */
    public static final int MAX_JOB_RECORD_BYTES = 2 << 20;

    /** Has one partition. */
    public String control() {
        return "tidewater." + job + ".control";
    }

    /** Has a partition for each worker. The controller adds more when they run out. */
    public String journal() {
        return "tidewater." + job + ".journal";
    }
}
