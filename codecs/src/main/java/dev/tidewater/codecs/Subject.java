package dev.tidewater.codecs;

/**
 * A subject as Confluent's registry spells it: {@code orders-value} in the default context, and {@code :.linked:orders-value} in
 * another. Each context numbers its own schemas.
 *
 * @param context with its colons, or empty for the default one
 * @param name empty if only a context is meant
 */
record Subject(String context, String name) {
    static Subject of(String spelling) {
        int end = spelling.startsWith(":.") ? spelling.indexOf(':', 2) + 1 : 0;
        String context = spelling.substring(0, end);
        return new Subject(context.equals(":.:") ? "" : context, spelling.substring(end));
    }

    /** Whether the registry may answer for this one with the other. It looks in every context for a subject that names none. */
    boolean covers(Subject other) {
        return (context.isEmpty() || context.equals(other.context)) && (name.isEmpty() || name.equals(other.name));
    }

    /** A reference that names no context is in that of the schema which has it. */
    Subject within(Subject parent) {
        return context.isEmpty() ? new Subject(parent.context, name) : this;
    }

    @Override
    public String toString() {
        return context + name;
    }
}
