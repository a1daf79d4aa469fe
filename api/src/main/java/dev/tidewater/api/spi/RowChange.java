package dev.tidewater.api.spi;

import dev.tidewater.api.Context;
import java.util.List;
import java.util.Optional;

/**
 * The call's change of a table's row, and where it stands in Kafka among the row's other changes. Those can lie in several partitions, so an older one
 * may reach an operator after a newer one. The engine keeps <em>notes</em> of them, under names that the operator chooses. A job has no need of this class.
 */
public interface RowChange {
    /** A context that may know such a change. */
    interface Carrier {
        Optional<RowChange> rowChange(boolean isDeletion);
    }

    /** It is empty if the change does not say where it comes from. The order of arrival is then all that is known. */
    static Optional<RowChange> of(Context context, boolean isDeletion) {
        return context instanceof Carrier carrier ? carrier.rowChange(isDeletion) : Optional.empty();
    }

    /** Whether a note has this name, and is of a change that came after this one. */
    boolean isOvertakenBy(byte[] name);

    /** The names of all such notes, in the order of their bytes. */
    List<byte[]> overtakers();

    /** Notes this change until the name is used again. */
    void noteForGood(byte[] name);

    /** Notes this change until no older one can come. */
    void note(byte[] name);

    /** Does nothing if there is no such note. */
    void rename(byte[] name, byte[] newName);

    void forget(byte[] name);
}
