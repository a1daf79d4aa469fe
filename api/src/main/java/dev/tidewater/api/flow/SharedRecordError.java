package dev.tidewater.api.flow;

/**
 * One branch of a flow has changed a record that another has yet to get. That is no fault of the record, so its range waits for
 * mended code, whatever the stage does on other failures. It is an error, so that a function which catches its own exceptions does not hide it. Do not catch it.
 */
public final class SharedRecordError extends Error {
    private static final long serialVersionUID = 1;

    SharedRecordError(Class<?> type) {
        super("one branch of a flow has changed a " + type.getName()
                + " that its other branches get too; have that branch make a new object instead,"
                + " or if the change only fills a cache, make that field transient");
    }
}
