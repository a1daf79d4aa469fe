package dev.tidewater.codecs;

import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import org.apache.avro.Resolver;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;

/** Avro calls two schemas compatible although the reader rounds a number, or takes a symbol that it lacks for its default. */
final class AvroResolutions {
    private AvroResolutions() {}

    /** A field that the reader lacks does not count, since an upgrade asks for that by its name. */
    static boolean changeValues(Schema written, Schema reader, GenericData model) {
        return changesValues(
                Resolver.resolve(Schema.applyAliases(written, reader), reader, model),
                Collections.newSetFromMap(new IdentityHashMap<>()));
    }

    private static boolean changesValues(Resolver.Action action, Set<Resolver.Action> seen) {
        if (!seen.add(action)) {
            return false;
        } else if (action instanceof Resolver.RecordAdjust record) {
            return Arrays.stream(record.fieldActions).anyMatch(field -> changesValues(field, seen));
        } else if (action instanceof Resolver.WriterUnion union) {
            return Arrays.stream(union.actions).anyMatch(branch -> changesValues(branch, seen));
        } else if (action instanceof Resolver.ReaderUnion union) {
            return changesValues(union.actualAction, seen);
        } else if (action instanceof Resolver.Container container) {
            return changesValues(container.elementAction, seen);
        } else if (action instanceof Resolver.EnumAdjust) {
            return !action.reader.getEnumSymbols().containsAll(action.writer.getEnumSymbols());
        }
        return action instanceof Resolver.Promote && !isExact(action.writer.getType(), action.reader.getType());
    }

    private static boolean isExact(Schema.Type from, Schema.Type to) {
        return switch (to) {
            case FLOAT, STRING -> false;
            case DOUBLE -> from != Schema.Type.LONG;
            default -> true;
        };
    }
}
