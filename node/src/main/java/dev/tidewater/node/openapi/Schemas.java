package dev.tidewater.node.openapi;

import dev.tidewater.node.document.Json;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** JSON schemas for records, as {@link Json} writes them. */
final class Schemas {
    private static final Map<Type, Map<String, Object>> SCALARS = Map.of(
            String.class, Map.of("type", "string"),
            boolean.class, Map.of("type", "boolean"),
            Boolean.class, Map.of("type", "boolean"),
            int.class, Map.of("type", "integer", "format", "int32"),
            Integer.class, Map.of("type", "integer", "format", "int32"),
            long.class, Map.of("type", "integer", "format", "int64"),
            Long.class, Map.of("type", "integer", "format", "int64"));

    private final Map<String, Object> byName = new TreeMap<>();

    private Schemas() {}

    /** These and all that they contain, each named like {@code Status} or {@code StatusWorker}. */
    static Map<String, Object> of(List<Class<? extends Record>> documents) {
        Schemas schemas = new Schemas();
        documents.forEach(schemas::define);
        return schemas.byName;
    }

    private Map<String, Object> schemaOf(Type type) {
        return switch (type) {
            case Class<?> record when record.isRecord() -> Map.of("$ref", "#/components/schemas/" + define(record));
            case ParameterizedType list
            when list.getRawType() == List.class ->
                Map.of("type", "array", "items", schemaOf(list.getActualTypeArguments()[0]));
            case ParameterizedType maybe
            when maybe.getRawType() == Optional.class ->
                Map.of("anyOf", List.of(schemaOf(maybe.getActualTypeArguments()[0]), Map.of("type", "null")));
            default ->
                Optional.ofNullable(SCALARS.get(type))
                        .orElseThrow(() -> new IllegalStateException("add a schema for " + type + " to Schemas"));
        };
    }

    private String define(Class<?> record) {
        Class<?> outer = record.getEnclosingClass();
        String name = (outer == null ? "" : outer.getSimpleName()) + record.getSimpleName();
        Map<String, Object> properties = new LinkedHashMap<>();
        List<String> required = new ArrayList<>();
        for (RecordComponent component : record.getRecordComponents()) {
            properties.put(Json.nameOf(component), schemaOf(component.getGenericType()));
            if (component.getType() != Optional.class) {
                required.add(Json.nameOf(component));
            }
        }
        byName.put(name, Map.of("type", "object", "properties", properties, "required", required));
        return name;
    }
}
