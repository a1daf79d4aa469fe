package dev.tidewater.verify.chaos.check;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;

/** Field order is free in notices, so they are compared with their fields sorted. */
final class Canonical {
    private Canonical() {}

    static String textOf(JsonNode object) {
        ObjectNode sorted = JsonNodeFactory.instance.objectNode();
        object.propertyStream()
                .sorted(Map.Entry.comparingByKey())
                .forEach(field -> sorted.set(field.getKey(), field.getValue()));
        return sorted.toString();
    }

    /** Text that is not JSON stays as it is, and so equals no expected notice. */
    static String textOf(String json) {
        try {
            return textOf(Usage.JSON.readTree(json));
        } catch (JsonProcessingException _) {
            return json;
        }
    }
}
