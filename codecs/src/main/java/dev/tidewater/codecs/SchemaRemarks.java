package dev.tidewater.codecs;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;

/** The words for people in an Avro schema or a JSON Schema. */
final class SchemaRemarks {
    private static final List<String> NAMES = List.of("doc", "title", "description", "$comment");

    private SchemaRemarks() {}

    static JsonNode removedFrom(String schema) {
        try {
            JsonNode rules = new ObjectMapper().readTree(schema);
            remove(rules);
            return rules;
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException("it is not JSON: " + e.getOriginalMessage(), e);
        }
    }

    /** A property of one of these names is an object, and so stays. */
    private static void remove(JsonNode schema) {
        if (schema instanceof ObjectNode object) {
            NAMES.stream().filter(name -> object.path(name).isTextual()).forEach(object::remove);
            object.properties().stream()
                    .filter(part -> !part.getKey().equals("default"))
                    .forEach(part -> remove(part.getValue()));
        } else {
            schema.forEach(SchemaRemarks::remove);
        }
    }
}
