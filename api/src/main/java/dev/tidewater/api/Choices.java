package dev.tidewater.api;

import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Enums and sealed interfaces in a {@link RecordCodec}. Both store a name, so constants and cases may be added and reordered. */
final class Choices {
    private Choices() {}

    static ValueType ofEnum(Class<?> type) {
        return new Constants(
                type,
                Arrays.stream(type.getEnumConstants())
                        .collect(Collectors.toMap(constant -> ((Enum<?>) constant).name(), constant -> constant)));
    }

    private record Constants(Class<?> type, Map<String, Object> byName) implements ValueType {
        @Override
        public WireKind kind() {
            return WireKind.ENUM;
        }

        @Override
        public String label() {
            return "enum";
        }

        @Override
        public Map<String, ValueType> members() {
            return byName.keySet().stream().collect(Collectors.toMap(name -> name, name -> Scalars.STRING));
        }

        @Override
        public void write(Object value, ValueWriter out) {
            out.writeString(((Enum<?>) value).name());
        }

        @Override
        public Object read(ValueReader in) {
            return choose(type, byName, in.readString());
        }
    }

    /** @param members its records by their simple names; filled in after this exists, since they may contain it */
    record Sealed(Class<?> type, Map<String, ValueType> members) implements ValueType {
        @Override
        public WireKind kind() {
            return WireKind.CASE;
        }

        @Override
        public String label() {
            return "sealed";
        }

        @Override
        public void write(Object value, ValueWriter out) {
            String name = value.getClass().getSimpleName();
            out.writeString(name);
            Objects.requireNonNull(members.get(name)).write(value, out);
        }

        @Override
        public Object read(ValueReader in) {
            return choose(type, members, in.readString()).read(in);
        }
    }

    private static <T> T choose(Class<?> type, Map<String, T> choices, String name) {
        T chosen = choices.get(name);
        if (chosen == null) {
            throw new BadRecordException(type.getSimpleName() + " has nothing called '"
                    + name.substring(0, Math.min(name.length(), 80)) + "'");
        }
        return chosen;
    }
}
