package dev.tidewater.engine.storage.savepoint;

import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.wire.Inline;
import java.util.Optional;
import java.util.regex.Pattern;

/** A savepoint's name. Part of it is random, since jobs that share a store have no way to agree on names. */
@Inline
public record SavepointId(String text) {
    static final String PREFIX = "savepoint.";
    /** Stands where an id does in the names of the files that savepoints share. */
    static final String POOL = "-pool";

    private static final Pattern FORM = Pattern.compile("[A-Za-z0-9-]{1,200}");

    public SavepointId {
        if (!FORM.matcher(text).matches()) {
            throw new IllegalArgumentException(
                    "'" + text + "' is not a savepoint's id, which has only letters, digits and dashes");
        }
        if (text.equals(POOL)) {
            throw new IllegalArgumentException(
                    "'" + text + "' names the files that savepoints share; choose another id");
        }
    }

    public static SavepointId of(String job, long nonce) {
        return new SavepointId("%s-%012x".formatted(job.replaceAll("[^A-Za-z0-9-]", "-"), nonce >>> 16));
    }

    /** The id that follows so many dots in an object's name, if one does. */
    static Optional<SavepointId> inName(String name, int dots) {
        return Optional.of(name.split("\\.", dots + 2)[dots])
                .filter(text -> FORM.matcher(text).matches() && !text.equals(POOL))
                .map(SavepointId::new);
    }

    /** Whether a run belongs to any savepoint. */
    public static boolean anyOwns(SstFile run) {
        return run.name().startsWith(PREFIX);
    }

    /** Stands where a job's instance does in the names of its runs, so no job's collector ever sees them. */
    public String instance() {
        return PREFIX + text;
    }

    /** The same for the runs that it adds to the {@link FilePool}. */
    public String instanceInPool() {
        return PREFIX + POOL + "." + text;
    }

    /** Whether a run is this savepoint's, or in the pool that it shares with others of its job. */
    public boolean owns(SstFile run) {
        return run.name().startsWith(prefix()) || isInItsPool(run);
    }

    /** The prefix alone does not tell, since that of a job called shop also matches the files of shop-v2. */
    boolean isInItsPool(SstFile run) {
        return run.name().startsWith(poolPrefix())
                && inName(run.name(), 2).filter(this::isOfSameJobAs).isPresent();
    }

    /** As far as the job's name tells. */
    public boolean isOfSameJobAs(SavepointId other) {
        return family().equals(other.family());
    }

    /** How the ids of its job's savepoints begin. */
    String family() {
        int dash = text.lastIndexOf('-');
        return dash > 0 ? text.substring(0, dash + 1) : text;
    }

    String poolPrefix() {
        return PREFIX + POOL + "." + family();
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
