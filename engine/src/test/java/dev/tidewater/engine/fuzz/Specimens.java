package dev.tidewater.engine.fuzz;

import dev.tidewater.engine.protocol.Selection;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.wire.Derived;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;

/** Makes values of any type that has a wire format, so that a new kind of message is fuzzed without being listed. */
public final class Specimens {
    private static final int MAX_REFUSALS = 1000;

    private static final byte[] STATE = CellNames.startOf("state");

    private final Random random = new Random(1);

    public Object of(Type type) {
        return switch (type) {
            case ParameterizedType list
            when list.getRawType() == List.class ->
                Stream.generate(() -> of(list.getActualTypeArguments()[0]))
                        .limit(random.nextInt(3))
                        .toList();
            case ParameterizedType maybe ->
                random.nextBoolean() ? Optional.of(of(maybe.getActualTypeArguments()[0])) : Optional.empty();
            case Class<?> plain when plain.isEnum() -> pick(plain.getEnumConstants());
            case Class<?> plain when plain == SavepointId.class -> new SavepointId("job-1");
            case Class<?> plain
            when plain == Selection.class ->
                new Selection(STATE, CellNames.endOfState(STATE), 10, (JobSchema.Formats) of(JobSchema.Formats.class));
            case Class<?> plain when plain.isRecord() -> recordOf(plain);
            case Class<?> plain when plain.isInterface() -> of(pick(plain.getPermittedSubclasses()));
            case Class<?> plain when plain == String.class -> "host:1";
            case Class<?> plain when plain == byte[].class -> new byte[] {1, 2, 3};
            case Class<?> plain when plain == boolean.class || plain == Boolean.class -> random.nextBoolean();
            case Class<?> plain when plain == int.class || plain == Integer.class -> random.nextInt(100);
            default -> random.nextLong(100);
        };
    }

    private Object recordOf(Class<?> type) {
        RecordComponent[] components = Stream.of(type.getRecordComponents())
                .filter(component -> !component.isAnnotationPresent(Derived.class))
                .toArray(RecordComponent[]::new);
        Class<?>[] types = Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
        for (int refusals = 0; ; refusals++) {
            try {
                Constructor<?> constructor = type.getDeclaredConstructor(types);
                constructor.setAccessible(true);
                return constructor.newInstance(
                        Stream.of(components).map(it -> of(it.getGenericType())).toArray());
            } catch (ReflectiveOperationException e) {
                if (!(e instanceof InvocationTargetException) || refusals == MAX_REFUSALS) {
                    throw new IllegalStateException("cannot make a " + type + "; teach this class how", e);
                }
            }
        }
    }

    private <T> T pick(T[] choices) {
        return choices[random.nextInt(choices.length)];
    }
}
