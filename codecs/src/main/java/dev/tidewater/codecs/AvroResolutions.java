package dev.tidewater.codecs;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.avro.NameValidator;
import org.apache.avro.Resolver;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;

/** Avro calls two schemas compatible although the reader rounds a number, or takes a symbol that it lacks for its default. */
final class AvroResolutions {
    private AvroResolutions() {}

    /** A field that the reader lacks does not count, since an upgrade asks for that by its name. */
    static boolean changeValues(Schema written, Schema reader, GenericData model) {
        return leavesOf(written, reader, model).stream().anyMatch(AvroResolutions::changesValues);
    }

    /** Why an input of one schema would get a wrong value in the other, although Avro resolves them. */
    static Optional<String> misreading(Schema written, Schema reader, GenericData model) {
        Stream<String> ofUnits = leavesOf(written, reader, model).stream()
                .filter(leaf -> !(leaf instanceof Resolver.EnumAdjust) && AvroUnits.differ(leaf.writer, leaf.reader))
                .map(leaf -> leaf.writer + " would be read as " + leaf.reader);
        return Stream.concat(ofUnits, AvroRenames.doubts(written, reader)).findFirst();
    }

    /** The written fields that the reader lacks, each as the full name that the reader has for its record, and its own. */
    static Set<List<String>> skippedFields(Schema written, Schema reader, GenericData model) {
        Set<List<String>> skipped = new HashSet<>();
        for (Resolver.Action action : actionsOf(written, reader, model)) {
            if (action instanceof Resolver.RecordAdjust record) {
                record.writer.getFields().stream()
                        .filter(field -> record.fieldActions[field.pos()] instanceof Resolver.Skip)
                        .forEach(field -> skipped.add(List.of(record.writer.getFullName(), field.name())));
            }
        }
        return skipped;
    }

    /** Other languages' clients register names and defaults that Java's would not. */
    static Schema.Parser lenientParser() {
        return new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
    }

    private static boolean changesValues(Resolver.Action leaf) {
        return leaf instanceof Resolver.EnumAdjust
                ? !leaf.reader.getEnumSymbols().containsAll(leaf.writer.getEnumSymbols())
                : leaf instanceof Resolver.Promote && !isExact(leaf.writer.getType(), leaf.reader.getType());
    }

    private static List<Resolver.Action> leavesOf(Schema written, Schema reader, GenericData model) {
        return actionsOf(written, reader, model).stream()
                .filter(action -> !(action instanceof Resolver.RecordAdjust)
                        && within(action).isEmpty())
                .toList();
    }

    private static Set<Resolver.Action> actionsOf(Schema written, Schema reader, GenericData model) {
        Set<Resolver.Action> actions = new LinkedHashSet<>();
        add(Resolver.resolve(Schema.applyAliases(written, reader), reader, model), actions);
        return actions;
    }

    private static void add(Resolver.Action action, Set<Resolver.Action> actions) {
        if (!(action instanceof Resolver.Skip) && actions.add(action)) {
            within(action).forEach(inner -> add(inner, actions));
        }
    }

    private static List<Resolver.Action> within(Resolver.Action action) {
        if (action instanceof Resolver.RecordAdjust record) {
            return List.of(record.fieldActions);
        } else if (action instanceof Resolver.WriterUnion union) {
            return List.of(union.actions);
        } else if (action instanceof Resolver.ReaderUnion union) {
            return List.of(union.actualAction);
        }
        return action instanceof Resolver.Container container ? List.of(container.elementAction) : List.of();
    }

    private static boolean isExact(Schema.Type from, Schema.Type to) {
        return switch (to) {
            case FLOAT, STRING -> false;
            case DOUBLE -> from != Schema.Type.LONG;
            default -> true;
        };
    }
}
