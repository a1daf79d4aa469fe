package dev.tidewater.serde;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.Spliterator;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a map or a set in a key whose order differs from one JVM to the next, and has got into the key's bytes. A serializer cannot be asked
 * whether it sorts, so this looks for the elements' text in what it wrote. Bytes in sorted order pass, since every JVM that passes them agrees.
 */
final class UnstableOrders {
    /** Those of {@code Map.of}, {@code Set.of} and their {@code copyOf}, which are shuffled anew in each JVM. */
    private static final String SHUFFLED = "java.util.ImmutableCollections$";

    /** Their objects refer to whole schemas, which are no part of a key. */
    private static final List<String> NOT_SEARCHED = List.of("org.apache.avro.Schema", "com.google.protobuf.");

    private static final ClassValue<List<Field>> FIELDS = new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
            return Stream.<Class<?>>iterate(type, each -> each != null, Class::getSuperclass)
                    .takeWhile(each -> NOT_SEARCHED.stream().noneMatch(each.getName()::startsWith))
                    .flatMap(each -> Stream.of(each.getDeclaredFields()))
                    .filter(field -> (field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0)
                    .filter(field -> !field.isSynthetic() && field.trySetAccessible())
                    .toList();
        }
    };

    private UnstableOrders() {}

    /** The class of the first that it finds. */
    static Optional<String> shownBy(Object key, byte[] bytes) {
        List<String> found = new ArrayList<>(0);
        visit(key, part -> {
            Collection<?> elements =
                    part instanceof Map<?, ?> map ? map.keySet() : part instanceof Set<?> set ? set : List.of();
            if (elements.size() > 1 && isUnstable(part, elements) && !isSorted(elements) && show(bytes, elements)) {
                found.add(part.getClass().getName());
            }
        });
        return found.stream().findFirst();
    }

    /** A hash table goes by an enum's address. */
    private static boolean isUnstable(Object container, Collection<?> elements) {
        return container.getClass().getName().startsWith(SHUFFLED)
                || (!elements.spliterator().hasCharacteristics(Spliterator.ORDERED)
                        && leavesOf(elements).stream().anyMatch(Enum.class::isInstance));
    }

    @SuppressWarnings("unchecked") // They are of one class.
    private static boolean isSorted(Collection<?> elements) {
        Object last = null;
        for (Object next : elements) {
            boolean areComparable = last instanceof Comparable && next != null && classOf(last) == classOf(next);
            if (last != null
                    && (areComparable
                            ? ((Comparable<Object>) last).compareTo(next) > 0
                            : leavesOf(last).toString().compareTo(leavesOf(next).toString()) > 0)) {
                return false;
            }
            last = next;
        }
        return true;
    }

    private static Class<?> classOf(Object value) {
        return value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass();
    }

    /** Whether the bytes have the elements' words in this order. */
    private static boolean show(byte[] bytes, Collection<?> elements) {
        String text = new String(bytes, ISO_8859_1);
        List<String> words = leavesOf(elements).stream()
                .map(leaf -> leaf instanceof Enum<?> constant ? constant.name() : leaf.toString())
                .map(word -> new String(word.getBytes(UTF_8), ISO_8859_1))
                .filter(word -> endOf(word, text, 0) > 0)
                .toList();
        int at = 0;
        for (int i = 0; i < words.size() && at >= 0; i++) {
            at = endOf(words.get(i), text, at);
        }
        return at >= 0 && words.stream().distinct().count() > 1;
    }

    /** Where the word ends when it next stands alone, or -1. */
    private static int endOf(String word, String text, int from) {
        for (int at = text.indexOf(word, from); at >= 0 && !word.isEmpty(); at = text.indexOf(word, at + 1)) {
            int end = at + word.length();
            if (!continuesAWord(text, at - 1) && !continuesAWord(text, end)) {
                return end;
            }
        }
        return -1;
    }

    private static boolean continuesAWord(String text, int at) {
        return at >= 0
                && at < text.length()
                && (Character.isLetterOrDigit(text.charAt(at)) || "_-./".indexOf(text.charAt(at)) >= 0);
    }

    private static List<Object> leavesOf(@Nullable Object value) {
        List<Object> leaves = new ArrayList<>();
        visit(value, part -> {
            if (isLeaf(part)) {
                leaves.add(part);
            }
        });
        return leaves;
    }

    private static boolean isLeaf(Object value) {
        return value instanceof CharSequence
                || value instanceof Enum
                || (value instanceof Comparable && value.getClass().getName().startsWith("java."));
    }

    private static void visit(@Nullable Object root, Consumer<Object> visitor) {
        visit(root, visitor, Collections.newSetFromMap(new IdentityHashMap<>(4)));
    }

    private static void visit(@Nullable Object value, Consumer<Object> visitor, Set<Object> seen) {
        if (value != null && isLeaf(value)) {
            visitor.accept(value);
        } else if (value != null && seen.add(value)) {
            visitor.accept(value);
            partsOf(value).forEach(part -> visit(part, visitor, seen));
        }
    }

    private static Collection<?> partsOf(Object value) {
        if (value instanceof Collection<?> elements) {
            return elements;
        } else if (value instanceof Object[] array) {
            return Arrays.asList(array);
        } else if (value instanceof Optional<?> optional) {
            return optional.stream().toList();
        }
        List<Object> parts = new ArrayList<>();
        if (value instanceof Map<?, ?> map) {
            parts.addAll(map.keySet());
            parts.addAll(map.values());
            return parts;
        }
        try {
            for (Field field : FIELDS.get(value.getClass())) {
                parts.add(field.get(value));
            }
        } catch (IllegalAccessException e) {
            throw new AssertionError(e);
        }
        return parts;
    }
}
