package dev.tidewater.engine.storage.savepoint;

import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.wire.Inline;
import java.util.regex.Pattern;

/** A savepoint's name. Part of it is random, since jobs that share a store have no way to agree on names. */
@Inline
public record SavepointId(String text) {
    static final String PREFIX = "savepoint.";
    private static final Pattern FORM = Pattern.compile("[A-Za-z0-9-]{1,200}");

    public SavepointId {
        if (!FORM.matcher(text).matches()) {
            throw new IllegalArgumentException(
                    "'" + text + "' is not a savepoint's id, which has only letters, digits and dashes");
        }
    }

    public static SavepointId of(String job, long nonce) {
        return new SavepointId("%s-%012x".formatted(job.replaceAll("[^A-Za-z0-9-]", "-"), nonce >>> 16));
    }

    /** Whether a run belongs to any savepoint. */
    public static boolean anyOwns(SstFile run) {
        return run.name().startsWith(PREFIX);
    }

    /** Stands where a job's instance does in the names of its runs, so no job's collector ever sees them. */
    public String instance() {
        return PREFIX + text;
    }

    public boolean owns(SstFile run) {
        return run.name().startsWith(prefix());
    }

    /** Whether a checkpoint needs nothing but this savepoint's runs. */
    public boolean holdsAllOf(Checkpoint part) {
        return part.spans().isEmpty() && part.layers().stream().allMatch(layer -> owns(layer.run()));
    }

    String prefix() {
        return instance() + ".";
    }

    @Override
    public String toString() {
        return text;
    }
}
