package dev.tidewater.engine.storage.schema;

import dev.tidewater.api.Codec;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.nio.ByteOrder;
import java.nio.charset.Charset;
import java.time.Duration;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Hashes what decides the results of a hand-written codec: the code that it can reach, and the constants that it was built with. */
final class CodecCode {
    private static final List<String> ENTRIES =
            List.of("encode(Ljava/lang/Object;)[B", "decode([BII)Ljava/lang/Object;");

    private static final List<Class<?>> CONSTANTS = List.of(
            String.class,
            Boolean.class,
            Character.class,
            Byte.class,
            Short.class,
            Integer.class,
            Long.class,
            Float.class,
            Double.class,
            BigDecimal.class,
            ByteOrder.class,
            Charset.class,
            Duration.class,
            ZoneId.class);

    private final Bytecode code;
    private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());

    private CodecCode(ClassLoader loader) {
        this.code = new Bytecode(loader);
    }

    /** Empty if neither it nor any of its parts is hand-written. One that describes its fields is compared by those. */
    static Optional<String> hashOf(Codec<?> codec) {
        List<Codec<?>> handWritten =
                withParts(codec).filter(CodecCode::isHandWritten).toList();
        if (handWritten.isEmpty()) {
            return Optional.empty();
        }
        CodecCode all = new CodecCode(handWritten.getFirst().getClass().getClassLoader());
        withParts(codec).forEach(all.seen::add);
        ENTRIES.forEach(all.code::addVirtualCall);
        handWritten.forEach(all::addWithFields);
        return Optional.of(all.code.finish());
    }

    static Stream<Codec<?>> withParts(Codec<?> codec) {
        return Stream.concat(Stream.of(codec), codec.parts().stream().flatMap(CodecCode::withParts));
    }

    static boolean isHandWritten(Codec<?> codec) {
        return Bytecode.isOfAJob(codec.getClass())
                && (!codec.parts().isEmpty() || codec.describeFields().isEmpty());
    }

    private void addWithFields(Object object) {
        if (object.getClass().isHidden()) {
            code.addLambda(object.getClass());
        } else {
            code.addInstanceOf(object.getClass());
        }
        for (Class<?> type = object.getClass(); Bytecode.isOfAJob(type); type = type.getSuperclass()) {
            for (Field field : type.getDeclaredFields()) {
                int modifiers = field.getModifiers();
                if (Modifier.isFinal(modifiers) && !Modifier.isStatic(modifiers) && field.trySetAccessible()) {
                    add(valueOf(field, object));
                }
            }
        }
    }

    /** Nothing is taken from an object that may change, or that a library may have seeded at random. */
    private void add(@Nullable Object value) {
        if (value == null || CONSTANTS.stream().anyMatch(type -> type.isInstance(value))) {
            code.add(String.valueOf(value));
            return;
        }
        switch (value) {
            case Enum<?> constant -> {
                code.add(constant.name());
                code.addInstanceOf(value.getClass());
            }
            case Class<?> type -> code.addFieldsOf(type);
            case Object[] constants
            when constants.getClass().componentType().isEnum() ->
                Arrays.stream(constants).forEach(this::add);
            default -> {
                if (seen.add(value)) {
                    addObject(value);
                }
            }
        }
    }

    private void addObject(Object value) {
        if (value instanceof List<?> list && list.getClass().getName().contains("Immutable")) {
            list.forEach(this::add);
        } else if (value instanceof Codec<?> inner && !isHandWritten(inner)) {
            code.add(inner.format(), inner.describeFields());
            inner.parts().forEach(this::add);
        } else if (value instanceof Codec<?>
                || value instanceof Record
                || value.getClass().isHidden()) {
            addWithFields(value);
        } else {
            code.addInstanceOf(value.getClass());
        }
    }

    private static @Nullable Object valueOf(Field field, Object object) {
        try {
            return field.get(object);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException("cannot read " + field, e);
        }
    }
}
