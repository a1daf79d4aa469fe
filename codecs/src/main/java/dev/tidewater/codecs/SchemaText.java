package dev.tidewater.codecs;

import java.util.List;

/**
 * A schema as a registry holds it.
 *
 * @param type as the registry spells it, which may be one that no codec knows
 * @param name by which another schema refers to it, or else empty
 */
record SchemaText(String type, String name, String text, List<SchemaText> references) {
    SchemaText(SchemaRegistry.Type type, String text) {
        this(type.name(), "", text, List.of());
    }
}
