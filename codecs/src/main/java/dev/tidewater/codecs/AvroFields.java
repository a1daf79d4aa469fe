package dev.tidewater.codecs;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.avro.Schema;

/**
 * What Avro's own rules let pass: a field that the reader lacks, and a logical type that has changed, as from cents to
 * hundredths of a cent. Avro checks the plain types itself.
 */
final class AvroFields {
    private AvroFields() {}

    static String describe(Schema schema) {
        return Shape.describe(schema, AvroFields::shapeOf);
    }

    private static Shape<Schema> shapeOf(Schema schema) {
        Map<String, Schema> members = new LinkedHashMap<>();
        switch (schema.getType()) {
            case RECORD -> schema.getFields().forEach(field -> members.put(Shape.escape(field.name()), field.schema()));
            case UNION -> {
                List<Schema> branches = schema.getTypes().stream()
                        .filter(branch -> branch.getType() != Schema.Type.NULL)
                        .toList();
                if (branches.size() == 1) {
                    return shapeOf(branches.get(0));
                }
                branches.forEach(branch -> members.put(Shape.escape(branch.getName()), branch));
            }
            case ARRAY -> {
                return new Shape<>("list", Map.of("element", schema.getElementType()));
            }
            case MAP -> {
                return new Shape<>("map", Map.of("value", schema.getValueType()));
            }
            default -> {
                return logicalTypeOf(schema);
            }
        }
        return new Shape<>("object", members);
    }

    private static Shape<Schema> logicalTypeOf(Schema schema) {
        String name = schema.getProp("logicalType");
        if (name == null) {
            return Shape.any();
        }
        String scale = name.equals("decimal")
                ? "-of-scale-" + Objects.requireNonNullElse(schema.getObjectProp("scale"), 0)
                : "";
        return Shape.of("avro-" + Shape.escape(name + scale));
    }
}
