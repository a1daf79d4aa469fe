package dev.tidewater.api;

import dev.tidewater.api.spi.RecordFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.TreeMap;

/**
 * See {@link Codecs#record}. {@link ValueTypes} builds a {@link ValueType} for each type in the record, {@link RecordType} and
 * {@link FieldTag} lay out the fields, and {@link RecordFormat} compares versions.
 */
final class RecordCodec<T> implements Codec<T> {
    private final Class<T> type;
    private final ValueType root;
    private final String format;

    RecordCodec(Class<T> type) {
        if (!type.isRecord() && !(type.isInterface() && type.isSealed())) {
            throw new IllegalArgumentException(type.getName() + " is neither a record nor a sealed interface");
        }
        this.type = type;
        this.root = ValueTypes.of(type);
        this.format = describe(root);
    }

    @Override
    public String format() {
        return format;
    }

    @Override
    public byte[] encode(T value) {
        ValueWriter out = new ValueWriter();
        root.write(value, out);
        // The outermost record needs no mark at its end.
        out.dropLastByte();
        return out.take();
    }

    @Override
    public T decode(byte[] bytes, int offset, int length) {
        ValueReader in = new ValueReader(bytes, offset, length);
        try {
            Object value = root.read(in);
            in.requireEnd();
            return type.cast(value);
        } catch (BadRecordException e) {
            throw e;
        } catch (RuntimeException e) {
            // A date that does not exist, for example.
            throw new BadRecordException("not a " + type.getSimpleName() + ": " + e);
        }
    }

    private static String describe(ValueType root) {
        List<ValueType> listed = new ArrayList<>(List.of(root));
        StringJoiner all = new StringJoiner(";", RecordFormat.START, "]");
        for (int i = 0; i < listed.size(); i++) {
            ValueType type = listed.get(i);
            StringJoiner members = new StringJoiner(",", type.label() + "(", ")");
            new TreeMap<>(type.members())
                    .forEach((name, member) ->
                            members.add(type.kind() == WireKind.ENUM ? name : name + ":" + refer(member, listed)));
            all.add(members.toString());
        }
        return all.toString();
    }

    private static String refer(ValueType type, List<ValueType> listed) {
        if (type instanceof Primitive || type instanceof Scalars.Scalar) {
            return type.label();
        }
        if (!listed.contains(type)) {
            listed.add(type);
        }
        return Integer.toString(listed.indexOf(type));
    }
}
