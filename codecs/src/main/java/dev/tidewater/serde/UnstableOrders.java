package dev.tidewater.serde;

import dev.tidewater.api.UnknownSchemaException;
import dev.tidewater.serde.KeyParts.Step;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.Spliterator;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds a map or a set in a key whose order differs from one JVM to the next, and may get into the key's bytes. A serializer cannot be asked
 * whether it sorts, so it is tried: it is given two equal keys that have two elements in that place, in opposite orders. Only if it writes
 * both alike, and shows both elements, does the key pass. Each place in a key's type is tried once.
 */
final class UnstableOrders {
    /** Those of {@code Map.of}, {@code Set.of} and their {@code copyOf}, which are shuffled anew in each JVM. */
    private static final String SHUFFLED = "java.util.ImmutableCollections$";

    private static final int MAX_ELEMENTS_TRIED = 20;

    /** A hash table with this load factor keeps its one bucket, and so the order in which it was filled. */
    private static final float ONE_BUCKET = 16;

    /** A multiple of the size of any small hash table. */
    private static final int SAME_BUCKET = 64;

    private enum Verdict {
        SORTS,
        FOLLOWS,
        UNKNOWN
    }

    /** @param orders of each of the key's collections that has just the elements which were tried */
    private record Written(List<List<?>> orders, String bytes) {}

    private final Function<Object, byte[]> serializer;
    private final Map<List<Object>, Verdict> verdicts = new ConcurrentHashMap<>();

    UnstableOrders(Function<Object, byte[]> serializer) {
        this.serializer = serializer;
    }

    /** Says what is wrong with the first that it finds. */
    Optional<String> objectionTo(Object key) {
        List<Map.Entry<Object, List<Step>>> found = new ArrayList<>(0);
        KeyParts.visit(key, (part, way) -> {
            if (isUnstable(part)) {
                found.add(Map.entry(part, List.copyOf(way)));
            }
        });
        for (Map.Entry<Object, List<Step>> place : found) {
            List<Object> kinds = place.getValue().stream().map(Step::kind).toList();
            if (!verdicts.containsKey(kinds) && isLeftOut(key, place.getValue(), place.getKey())) {
                continue;
            }
            Verdict verdict = verdicts.computeIfAbsent(kinds, unused -> tryAt(place.getValue(), place.getKey()));
            if (verdict != Verdict.SORTS) {
                return Optional.of("The serde %s the key's %s in an order that differs in each JVM"
                        .formatted(
                                verdict == Verdict.FOLLOWS ? "writes" : "may write",
                                place.getKey().getClass().getName()));
            }
        }
        return Optional.empty();
    }

    private static Collection<?> elementsOf(Object part) {
        return part instanceof Map<?, ?> map ? map.keySet() : part instanceof Set<?> set ? set : List.of();
    }

    /** A hash table goes by an enum's address. A wrapper may hide such a table, or an {@code EnumSet}, whose order every JVM shares. */
    private static boolean isUnstable(Object part) {
        Collection<?> elements = elementsOf(part);
        if (elements.size() < 2 || part.getClass().getName().startsWith(SHUFFLED)) {
            return elements.size() > 1;
        }
        return !elements.spliterator().hasCharacteristics(Spliterator.ORDERED)
                && (part instanceof HashMap || part instanceof HashSet || !areConstantsInOrder(elements))
                && holdsAnEnum(elements);
    }

    @SuppressWarnings("EnumOrdinal") // It is the order of an EnumSet.
    private static boolean areConstantsInOrder(Collection<?> elements) {
        int last = -1;
        for (Object element : elements) {
            if (!(element instanceof Enum<?> constant) || constant.ordinal() <= last) {
                return false;
            }
            last = constant.ordinal();
        }
        return true;
    }

    private static boolean holdsAnEnum(Collection<?> elements) {
        boolean[] holds = {false};
        KeyParts.visit(elements, (part, way) -> holds[0] |= part instanceof Enum);
        return holds[0];
    }

    /** Such a key is safe, but says nothing of others, whose elements the serializer may write. */
    private boolean isLeftOut(Object key, List<Step> way, Object part) {
        Optional<Written> without = write(way, part, List.of(), null);
        return without.isPresent()
                && without.get().orders.contains(List.of())
                && without.get().bytes.equals(Arrays.toString(serializer.apply(key)));
    }

    /** A serializer may leave out some entries, such as those with an empty value, so each of a map's values is tried. */
    private Verdict tryAt(List<Step> way, Object part) {
        Collection<?> values = part instanceof Map<?, ?> map ? map.values() : List.of(part);
        return values.stream()
                .distinct()
                .limit(MAX_ELEMENTS_TRIED)
                .map(value -> tryAt(way, part, value))
                .filter(verdict -> verdict != Verdict.UNKNOWN)
                .findFirst()
                .orElse(Verdict.UNKNOWN);
    }

    private Verdict tryAt(List<Step> way, Object part, @Nullable Object value) {
        List<Object> candidates = candidatesFor(elementsOf(part));
        for (int second = 1; second < candidates.size(); second++) {
            for (int first = 0; first < second; first++) {
                List<Object> pair = List.of(candidates.get(first), candidates.get(second));
                Optional<Written> one = write(way, part, pair, value);
                Optional<Written> other = write(way, part, List.of(pair.get(1), pair.get(0)), value);
                if (one.isEmpty() || other.isEmpty() || one.get().orders.equals(other.get().orders)) {
                    continue;
                }
                String bytes = one.get().bytes;
                if (!bytes.equals(other.get().bytes)) {
                    return Verdict.FOLLOWS;
                }
                if (pair.stream()
                        .flatMap(alone -> write(way, part, List.of(alone), value).stream())
                        .noneMatch(single -> single.bytes.equals(bytes))) {
                    return Verdict.SORTS;
                }
            }
        }
        return Verdict.UNKNOWN;
    }

    /** A record's constructor may copy its collection. Two elements then keep the order that they came in only if their hashes collide. */
    private static List<Object> candidatesFor(Collection<?> elements) {
        Set<Object> candidates = new LinkedHashSet<>();
        Object sample = elements.stream().filter(Objects::nonNull).findFirst().orElseThrow();
        if (sample instanceof String text) {
            candidates.addAll(List.of(text + "an", text + "c0"));
        } else if (sample instanceof Integer number) {
            candidates.addAll(List.of(number, number ^ SAME_BUCKET));
        } else if (sample instanceof Long number) {
            candidates.addAll(List.of(number, number ^ SAME_BUCKET));
        } else if (sample instanceof Enum<?> constant) {
            candidates.addAll(List.of(constant.getDeclaringClass().getEnumConstants()));
        }
        candidates.addAll(elements);
        return candidates.stream()
                .filter(Objects::nonNull)
                .limit(MAX_ELEMENTS_TRIED)
                .toList();
    }

    /** Empty if the key's classes or the serializer refuse these elements. */
    private Optional<Written> write(List<Step> way, Object part, List<Object> tried, @Nullable Object value) {
        Deque<Runnable> undo = new ArrayDeque<>();
        try {
            Object key = KeyParts.replace(way, part, like(part, tried, value), undo);
            List<List<?>> orders = new ArrayList<>();
            KeyParts.visit(key, (each, unused) -> {
                Collection<?> elements = elementsOf(each);
                if ((each instanceof Map || each instanceof Set)
                        && elements.size() == tried.size()
                        && new HashSet<>(elements).containsAll(tried)) {
                    orders.add(List.copyOf(elements));
                }
            });
            return Optional.of(new Written(orders, Arrays.toString(serializer.apply(key))));
        } catch (UnknownSchemaException outage) {
            throw outage;
        } catch (ReflectiveOperationException | RuntimeException refused) {
            return Optional.empty();
        } finally {
            undo.forEach(Runnable::run);
        }
    }

    /** It is of a class that promises no order, since a serializer may keep the order of one that does. */
    private static Object like(Object part, List<Object> elements, @Nullable Object value) {
        if (part instanceof Map) {
            Map<Object, Object> map = new HashMap<>(1, ONE_BUCKET);
            elements.forEach(element -> map.put(element, value));
            return map;
        }
        Set<Object> set = new HashSet<>(1, ONE_BUCKET);
        set.addAll(elements);
        return set;
    }
}
