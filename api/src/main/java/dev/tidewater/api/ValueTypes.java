package dev.tidewater.api;

import java.lang.reflect.GenericArrayType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Works out, once and by reflection, how a {@link RecordCodec} stores a class and all that it contains. */
final class ValueTypes {
    /** A class with its type arguments. For an array, the one argument is its component. */
    private record Resolved(Class<?> type, List<Resolved> arguments) {}

    private final Map<Resolved, ValueType> known = new HashMap<>();

    private ValueTypes() {}

    static ValueType of(Class<?> type) {
        return new ValueTypes().typeOf(new Resolved(type, List.of()), type.getSimpleName());
    }

    private ValueType typeOf(Resolved resolved, String place) {
        ValueType found = known.get(resolved);
        if (found != null) {
            return found;
        }
        Class<?> type = resolved.type();
        Optional<ValueType> simple = Primitive.of(type).or(() -> Scalars.of(type));
        if (simple.isPresent()) {
            return simple.get();
        } else if (type.isEnum()) {
            return Choices.ofEnum(type);
        } else if (type.isRecord()) {
            return recordOf(resolved);
        } else if (type.isInterface() && type.isSealed()) {
            Map<String, ValueType> cases = new HashMap<>();
            ValueType sealed = new Choices.Sealed(type, cases);
            known.put(resolved, sealed);
            addCases(type, new HashMap<>(), cases);
            return sealed;
        }
        return containerOf(resolved, place);
    }

    private ValueType containerOf(Resolved resolved, String place) {
        Class<?> type = resolved.type();
        if (!type.isArray()
                && !Set.of(List.class, Set.class, Map.class, Optional.class).contains(type)) {
            throw new IllegalArgumentException(place + " is a " + type.getName()
                    + ", which Codecs.record cannot store. Its documentation lists the types that it can");
        }
        if (resolved.arguments().isEmpty()) {
            throw new IllegalArgumentException(place + " is a raw " + type.getSimpleName() + "; say what it holds");
        }
        ValueType first = typeOf(resolved.arguments().get(0), "an element of " + place);
        if (type == Map.class) {
            return Containers.mapOf(first, typeOf(resolved.arguments().get(1), "a value of " + place));
        } else if (type == List.class) {
            return Containers.listOf(first);
        } else if (type == Set.class) {
            return Containers.setOf(first);
        }
        return type.isArray() ? Containers.arrayOf(type.getComponentType(), first) : Containers.optionalOf(first);
    }

    private ValueType recordOf(Resolved resolved) {
        RecordType record = new RecordType(resolved.type());
        known.put(resolved, record);
        List<ValueType> types = new ArrayList<>();
        for (RecordComponent component : resolved.type().getRecordComponents()) {
            String place = resolved.type().getSimpleName() + "." + component.getName();
            types.add(typeOf(resolve(component.getGenericType(), resolved, place), place));
        }
        try {
            record.define(types);
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("the record " + resolved.type().getName() + " cannot be reached", e);
        }
        return record;
    }

    private void addCases(Class<?> sealed, Map<String, Class<?>> classes, Map<String, ValueType> cases) {
        for (Class<?> permitted : sealed.getPermittedSubclasses()) {
            String name = permitted.getSimpleName();
            if (permitted.isInterface() && permitted.isSealed()) {
                addCases(permitted, classes, cases);
            } else if (!permitted.isRecord()) {
                throw new IllegalArgumentException(
                        sealed.getSimpleName() + " permits " + permitted.getName() + ", which is not a record");
            } else if (classes.computeIfAbsent(name, unused -> permitted) != permitted) {
                throw new IllegalArgumentException(
                        sealed.getSimpleName() + " has two cases called " + name + "; rename one");
            } else {
                cases.put(name, typeOf(new Resolved(permitted, List.of()), name));
            }
        }
    }

    /** @param owner the record that declares the type, and gives its variables their values */
    private static Resolved resolve(Type type, Resolved owner, String place) {
        if (type instanceof Class<?> plain) {
            return new Resolved(
                    plain, plain.isArray() ? List.of(resolve(plain.getComponentType(), owner, place)) : List.of());
        } else if (type instanceof ParameterizedType generic) {
            return new Resolved(
                    (Class<?>) generic.getRawType(),
                    Arrays.stream(generic.getActualTypeArguments())
                            .map(argument -> resolve(argument, owner, place))
                            .toList());
        } else if (type instanceof GenericArrayType array) {
            Resolved component = resolve(array.getGenericComponentType(), owner, place);
            return new Resolved(component.type().arrayType(), List.of(component));
        } else if (type instanceof WildcardType wildcard) {
            return resolve(wildcard.getUpperBounds()[0], owner, place);
        }
        int index = Arrays.<Type>asList(owner.type().getTypeParameters()).indexOf(type);
        if (index < 0 || index >= owner.arguments().size()) {
            throw new IllegalArgumentException(
                    place + " has the type " + type
                            + ", and nothing says what that is. Put the generic record in a field of another, with its arguments");
        }
        return owner.arguments().get(index);
    }
}
