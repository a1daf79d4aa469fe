package dev.tidewater.codecs;

import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.math.BigDecimal;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Compares a value with what its JSON was read back as, field by field, since its own {@code equals} may be missing or partial.
 * It looks for what was lost, and lets another form of the same thing pass, such as another kind of list. What a serializer of
 * the author's choice writes is taken on trust.
 */
final class JsonLosses {
    /** An element with no {@code equals} has to be searched for, so only this many of a set's are. */
    private static final int MAX_SEARCHES = 8;

    private final ObjectMapper mapper;

    /** Empty for a class that is not written property by property. */
    private final Map<Class<?>, Optional<List<Field>>> fields = new ConcurrentHashMap<>();

    private final Map<Field, Boolean> ordered = new ConcurrentHashMap<>();

    private final boolean isOfKeys;

    JsonLosses(ObjectMapper mapper, boolean isOfKeys) {
        this.isOfKeys = isOfKeys;
        this.mapper = mapper;
    }

    /** The path to the first thing that is lost, and how. */
    Optional<String> between(Object written, Object read) {
        return Optional.ofNullable(new Walk().lossIn(written, read));
    }

    private final class Walk {
        /** The objects that are being compared, to which a field may lead back. */
        private final IdentityHashMap<Object, Object> open = new IdentityHashMap<>(4);

        /** Whether the field in hand is declared with a map whose order counts. In a key it never does. */
        private boolean keepsOrder;

        @SuppressWarnings("ReferenceEquality")
        @Nullable
        String lossIn(@Nullable Object written, @Nullable Object read) {
            if (written == read) {
                return null;
            } else if (written == null) {
                return isEmpty(Objects.requireNonNull(read)) ? null : " is null, and would not be";
            } else if (read == null) {
                return isEmpty(written) ? null : " would be null";
            } else if (written instanceof Number number) {
                return !isOfJava(number) || isSameNumber(number, read) ? null : " would be another number";
            } else if (written instanceof String
                    || written instanceof Boolean
                    || written instanceof Character
                    || written instanceof Enum<?>) {
                return written.equals(read) || written.getClass() != read.getClass() ? null : " would be another value";
            } else if (isOfKeys && written instanceof ZonedDateTime one && read instanceof ZonedDateTime other) {
                return one.getZone().normalized().equals(other.getZone().normalized()) || !JsonZones.areLeftToUs(mapper)
                        ? null
                        : " would lose its zone, which a key does not keep, so use an OffsetDateTime and a ZoneId";
            } else if (open.put(written, read) != null) {
                return null;
            }
            String loss = lossInParts(written, read);
            open.remove(written);
            return loss;
        }

        private @Nullable String lossInParts(Object written, Object read) {
            if (comparatorOf(written) != null && comparatorOf(read) == null) {
                return " would lose its comparator";
            } else if (written instanceof PriorityQueue<?> && !(read instanceof PriorityQueue<?>)) {
                return " would no longer be a priority queue, so declare it as one";
            } else if (written instanceof Optional<?> one && read instanceof Optional<?> other) {
                return lossIn(one.orElse(null), other.orElse(null));
            } else if (written instanceof Collection<?> one && read instanceof Collection<?> other) {
                return lossInElements(one, other);
            } else if (written instanceof Map<?, ?> one && read instanceof Map<?, ?> other) {
                return lossInEntries(one, other);
            } else if (written.getClass().isArray() && read.getClass().isArray()) {
                return lossInArray(written, read);
            }
            List<Field> kept = fields.computeIfAbsent(written.getClass(), JsonLosses.this::fieldsOf)
                    .orElse(null);
            if (kept == null) {
                return null;
            } else if (written.getClass() != read.getClass()) {
                // Where an Object is declared, Jackson gives a map of the same properties.
                return read instanceof Map<?, ?>
                        ? null
                        : " is a %s, and would be a %s"
                                .formatted(
                                        written.getClass().getName(),
                                        read.getClass().getName());
            } else if (isOfJava(written)) {
                return written.getClass() == Object.class || written.equals(read) ? null : " would be another value";
            }
            for (Field field : kept) {
                boolean outerKeepsOrder = keepsOrder;
                keepsOrder = !isOfKeys && ordered.computeIfAbsent(field, JsonLosses::hasOrderedMap);
                String loss = lossIn(valueOf(field, written), valueOf(field, read));
                keepsOrder = outerKeepsOrder;
                // A getter may give a default for null, which is then stored.
                if (loss != null && !(valueOf(field, written) == null && isDefaulted(field, written, read))) {
                    return "." + field.getName() + loss;
                }
            }
            return null;
        }

        private @Nullable String lossInArray(Object written, Object read) {
            if (Array.getLength(written) != Array.getLength(read)) {
                return " would have another length";
            }
            String loss = null;
            if (!Objects.deepEquals(written, read) || written instanceof Object[]) {
                for (int i = 0; loss == null && i < Array.getLength(written); i++) {
                    loss = lossIn(Array.get(written, i), Array.get(read, i));
                }
            }
            return loss == null ? null : "[]" + loss;
        }

        private @Nullable String lossInElements(Collection<?> written, Collection<?> read) {
            if (written.size() != read.size()) {
                return " would have another size";
            }
            String loss = null;
            if (written instanceof List<?> && read instanceof List<?>) {
                Iterator<?> others = read.iterator();
                for (Iterator<?> ones = written.iterator(); loss == null && ones.hasNext(); ) {
                    loss = lossIn(ones.next(), others.next());
                }
            } else {
                Map<Object, Object> equal = new HashMap<>();
                read.forEach(element -> equal.put(element, element));
                int searches = 0;
                for (Iterator<?> ones = written.iterator(); loss == null && ones.hasNext(); ) {
                    Object one = ones.next();
                    if (equal.size() == read.size() && equal.containsKey(one)) {
                        loss = lossIn(one, equal.get(one));
                    } else if (searches++ < MAX_SEARCHES) {
                        loss = lossUnlessAmong(one, read);
                    }
                }
            }
            return loss == null ? null : "[]" + loss;
        }

        private @Nullable String lossUnlessAmong(@Nullable Object written, Collection<?> read) {
            String loss = null;
            for (Object other : read) {
                // A set would not find it again.
                boolean isRetyped = read instanceof Set<?>
                        && (written instanceof Number || written instanceof Enum<?> || written instanceof UUID)
                        && other != null
                        && written.getClass() != other.getClass();
                loss = isRetyped ? " would be of another class" : lossIn(written, other);
                if (loss == null) {
                    break;
                }
            }
            return loss;
        }

        private @Nullable String lossInEntries(Map<?, ?> written, Map<?, ?> read) {
            // A sorted map could not be asked for a key of another class.
            Map<?, ?> others = read instanceof HashMap<?, ?> ? read : new HashMap<>(read);
            for (Map.Entry<?, ?> entry : written.entrySet()) {
                if (!others.containsKey(entry.getKey()) && entry.getValue() != null && !isEmpty(entry.getValue())) {
                    return " would lack a key, or have it as another type";
                }
                String loss = lossIn(entry.getValue(), others.get(entry.getKey()));
                if (loss != null) {
                    return "[]" + loss;
                }
            }
            boolean isReordered = keepsOrder
                    && written instanceof LinkedHashMap<?, ?>
                    && written.size() == read.size()
                    && !new ArrayList<Object>(written.keySet()).equals(new ArrayList<Object>(read.keySet()));
            return isReordered
                    ? " would be in the order of its keys, so declare it as a Map, or keep its entries in a List"
                    : null;
        }
    }

    private Optional<List<Field>> fieldsOf(Class<?> type) {
        try {
            if (!JsonMembers.writesProperties(
                    mapper.getSerializerProviderInstance().findValueSerializer(type))) {
                return Optional.empty();
            }
        } catch (JsonMappingException | RuntimeException e) {
            // Only a field's own serializer can have written it.
            return Optional.empty();
        }
        DeserializationConfig config = mapper.getDeserializationConfig();
        return Optional.of(JsonMembers.keptFields(config.introspect(mapper.constructType(type)), config).stream()
                .map(AnnotatedField::getAnnotated)
                .filter(Field::trySetAccessible)
                .toList());
    }

    private static @Nullable Object valueOf(Field field, Object holder) {
        try {
            return field.get(holder);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }

    private boolean isDefaulted(Field field, Object written, Object read) {
        return mapper
                .getSerializationConfig()
                .introspect(mapper.constructType(written.getClass()))
                .findProperties()
                .stream()
                .filter(property ->
                        property.hasGetter() && property.getInternalName().equalsIgnoreCase(field.getName()))
                .map(property -> {
                    property.getGetter().fixAccess(true);
                    return property.getGetter().getValue(written);
                })
                .anyMatch(given -> given != null
                        && between(given, Objects.requireNonNull(valueOf(field, read)))
                                .isEmpty());
    }

    private static boolean hasOrderedMap(Field field) {
        String declared = field.getGenericType().getTypeName();
        return declared.contains("java.util.LinkedHashMap") || declared.contains("java.util.SequencedMap");
    }

    /** Null for the natural order too. */
    private static @Nullable Comparator<?> comparatorOf(Object value) {
        Comparator<?> comparator = null;
        if (value instanceof SortedSet<?> set) {
            comparator = set.comparator();
        } else if (value instanceof SortedMap<?, ?> map) {
            comparator = map.comparator();
        } else if (value instanceof PriorityQueue<?> queue) {
            comparator = queue.comparator();
        }
        return Comparator.naturalOrder().equals(comparator) ? null : comparator;
    }

    private static boolean isOfJava(Object value) {
        return value.getClass().getName().startsWith("java.");
    }

    /** A mapper may have been told to leave these out. */
    private static boolean isEmpty(Object value) {
        return (value instanceof Collection<?> elements && elements.isEmpty())
                || (value instanceof Map<?, ?> entries && entries.isEmpty())
                || (value instanceof Optional<?> optional && optional.isEmpty())
                || (value.getClass().isArray() && Array.getLength(value) == 0)
                || (value instanceof JsonNode node && node.isNull())
                || (value instanceof AtomicReference<?> reference && reference.get() == null)
                || "".equals(value);
    }

    private static boolean isSameNumber(Number written, Object read) {
        try {
            return written.equals(read)
                    || written.toString().equals(read.toString())
                    || new BigDecimal(written.toString()).compareTo(new BigDecimal(read.toString())) == 0;
        } catch (NumberFormatException e) {
            return false;
        }
    }
}
