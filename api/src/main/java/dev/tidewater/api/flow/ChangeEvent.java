package dev.tidewater.api.flow;

import dev.tidewater.api.BadRecordException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A change of a database's row, as Debezium describes it. Declare one for each table, with any other fields of the event that you need:
 *
 * <pre>{@code record CustomerChange(String op, Customer after) implements ChangeEvent<Customer> {}}</pre>
 */
public interface ChangeEvent<V> {
    /** {@code c} for an insert, {@code u} for an update, {@code d} for a delete, and {@code r} for a row of a snapshot. */
    @Nullable
    String op();

    @Nullable
    V after();

    /**
     * The row after the change, which is empty if it was deleted.
     *
     * @throws BadRecordException if this is no change of one row, so that a record of another shape does not pass for a delete
     */
    default Optional<V> row() {
        String op = op();
        V after = after();
        if (op == null) {
            throw new BadRecordException("it has no 'op', so it is no change event; read bare rows with table(...)");
        }
        return switch (op) {
            case "d" -> Optional.empty();
            case "c", "u", "r" -> {
                if (after == null) {
                    throw new BadRecordException("the change '" + op + "' has no row in 'after'");
                }
                yield Optional.of(after);
            }
            default -> throw new BadRecordException("the operation '" + op + "' is no change of one row");
        };
    }
}
