package dev.tidewater.codecs;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.avro.Resolver;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.jspecify.annotations.Nullable;

/** Avro calls two schemas compatible although the reader rounds a number, or takes a symbol that it lacks for its default. */
final class AvroResolutions {
    /** The properties that say what a number stands for. Kafka Connect names Debezium's units in the last. */
    private static final List<String> UNITS = List.of("logicalType", "scale", "connect.name");

    private AvroResolutions() {}

    /** A field that the reader lacks does not count, since an upgrade asks for that by its name. */
    static boolean changeValues(Schema written, Schema reader, GenericData model) {
        return leavesOf(written, reader, model).stream().anyMatch(AvroResolutions::changesValues);
    }

    /** Avro resolves by the underlying types alone, and so takes microseconds for milliseconds, or moves a decimal's point. */
    static Optional<String> changeOfUnit(Schema written, Schema reader, GenericData model) {
        return leavesOf(written, reader, model).stream()
                .filter(leaf -> !(leaf instanceof Resolver.EnumAdjust))
                .filter(leaf -> UNITS.stream().anyMatch(unit -> differ(leaf, unit)))
                .map(leaf -> leaf.writer + " would be read as " + leaf.reader)
                .findFirst();
    }

    private static boolean differ(Resolver.Action leaf, String property) {
        Object written = unitOf(leaf.writer, property);
        Object read = unitOf(leaf.reader, property);
        return written != null && read != null && !written.equals(read);
    }

    private static @Nullable Object unitOf(Schema schema, String property) {
        boolean isZeroByDefault = property.equals("scale") && "decimal".equals(schema.getProp("logicalType"));
        Object unit = schema.getObjectProp(property);
        return unit == null && isZeroByDefault ? Integer.valueOf(0) : unit;
    }

    private static boolean changesValues(Resolver.Action leaf) {
        return leaf instanceof Resolver.EnumAdjust
                ? !leaf.reader.getEnumSymbols().containsAll(leaf.writer.getEnumSymbols())
                : leaf instanceof Resolver.Promote && !isExact(leaf.writer.getType(), leaf.reader.getType());
    }

    private static List<Resolver.Action> leavesOf(Schema written, Schema reader, GenericData model) {
        List<Resolver.Action> leaves = new ArrayList<>();
        addLeaves(
                Resolver.resolve(Schema.applyAliases(written, reader), reader, model),
                Collections.newSetFromMap(new IdentityHashMap<>()),
                leaves);
        return leaves;
    }

    private static void addLeaves(Resolver.Action action, Set<Resolver.Action> seen, List<Resolver.Action> leaves) {
        if (!seen.add(action) || action instanceof Resolver.Skip) {
            return;
        }
        if (action instanceof Resolver.RecordAdjust record) {
            Arrays.stream(record.fieldActions).forEach(field -> addLeaves(field, seen, leaves));
        } else if (action instanceof Resolver.WriterUnion union) {
            Arrays.stream(union.actions).forEach(branch -> addLeaves(branch, seen, leaves));
        } else if (action instanceof Resolver.ReaderUnion union) {
            addLeaves(union.actualAction, seen, leaves);
        } else if (action instanceof Resolver.Container container) {
            addLeaves(container.elementAction, seen, leaves);
        } else {
            leaves.add(action);
        }
    }

    private static boolean isExact(Schema.Type from, Schema.Type to) {
        return switch (to) {
            case FLOAT, STRING -> false;
            case DOUBLE -> from != Schema.Type.LONG;
            default -> true;
        };
    }
}
