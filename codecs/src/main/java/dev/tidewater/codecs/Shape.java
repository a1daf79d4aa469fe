package dev.tidewater.codecs;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * One type in what {@link dev.tidewater.api.Codec#describeFields} returns. Control logs and savepoints keep those
 * descriptions, and a key's must never change, so no label may be changed either.
 *
 * @param <T> a library's own idea of a type
 * @param members in the order in which they are written, by names that have been {@linkplain #escape escaped}
 */
record Shape<T>(String label, Map<String, T> members) {
    /** A generic type can unfold for ever. Those beyond this many are not checked. */
    private static final int MAX_TYPES = 1000;

    private static final String ANY = "any";
    private static final Pattern SPECIAL = Pattern.compile("[^\\p{L}\\p{N}_$@-]");

    static <T> Shape<T> of(String label) {
        return new Shape<>(label, Map.of());
    }

    /** A type about which nothing is known. */
    static <T> Shape<T> any() {
        return of(ANY);
    }

    /** Keeps a name clear of the notation's punctuation. */
    static String escape(String name) {
        return name.isEmpty()
                ? "%"
                : SPECIAL.matcher(name)
                        .replaceAll(
                                found -> "%" + Integer.toHexString(found.group().codePointAt(0)) + "%");
    }

    static <T> String describe(T root, Function<T, Shape<T>> shapes) {
        List<T> listed = new ArrayList<>(List.of(root));
        StringJoiner all = new StringJoiner(";", "record/1[", "]");
        for (int i = 0; i < listed.size(); i++) {
            Shape<T> shape = shapes.apply(listed.get(i));
            StringJoiner members = new StringJoiner(",", shape.label() + "(", ")");
            shape.members().forEach((name, type) -> members.add(name + ":" + refer(type, shapes, listed)));
            all.add(members.toString());
        }
        return all.toString();
    }

    private static <T> String refer(T type, Function<T, Shape<T>> shapes, List<T> listed) {
        if (!listed.contains(type)) {
            Shape<T> shape = shapes.apply(type);
            if (shape.members().isEmpty()) {
                return shape.label();
            }
            if (listed.size() == MAX_TYPES) {
                return ANY;
            }
            listed.add(type);
        }
        return Integer.toString(listed.indexOf(type));
    }
}
