package dev.tidewater.codecs;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import com.fasterxml.jackson.databind.ser.std.SerializableSerializer;
import com.fasterxml.jackson.databind.ser.std.StdKeySerializers;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Writes alike the values that Java calls equal and Jackson writes differently: sets, maps, trees and URIs. What a serializer of the
 * author's choice writes is left as it is.
 */
final class JsonCanonicalKeys {
    private static final Pattern ESCAPE = Pattern.compile("%\\p{XDigit}{2}");

    /** Gives Jackson's serializer the one value that stands for all that equal it. */
    private static final class Normalizing<T> extends JsonSerializer<T> {
        private final JsonSerializer<T> plain;
        private final UnaryOperator<T> normal;

        @SuppressWarnings("unchecked") // It is Jackson's serializer for that type.
        Normalizing(JsonSerializer<?> plain, UnaryOperator<T> normal) {
            this.plain = (JsonSerializer<T>) plain;
            this.normal = normal;
        }

        @Override
        public boolean isEmpty(SerializerProvider provider, T value) {
            return plain.isEmpty(provider, value);
        }

        @Override
        public void serialize(T value, JsonGenerator out, SerializerProvider provider) throws IOException {
            plain.serialize(normal.apply(value), out, provider);
        }

        @Override
        public void serializeWithType(T value, JsonGenerator out, SerializerProvider provider, TypeSerializer types)
                throws IOException {
            plain.serializeWithType(normal.apply(value), out, provider, types);
        }
    }

    private JsonCanonicalKeys() {}

    static ObjectMapper writtenBy(ObjectMapper original, Class<?> root) {
        int maxDepth = original.getFactory().streamWriteConstraints().getMaxNestingDepth();
        BeanSerializerModifier modifier = new BeanSerializerModifier() {
            private static final long serialVersionUID = 1;

            @Override
            public JsonSerializer<?> modifySerializer(
                    SerializationConfig config, BeanDescription bean, JsonSerializer<?> plain) {
                if (plain instanceof SerializableSerializer && bean.getType().isTypeOrSubTypeOf(JsonNode.class)) {
                    return new Normalizing<JsonNode>(plain, tree -> normal(tree, maxDepth));
                }
                return plain instanceof ToStringSerializer ? forUris(bean.getType(), plain) : plain;
            }

            @Override
            public JsonSerializer<?> modifyKeySerializer(
                    SerializationConfig config, JavaType type, BeanDescription bean, JsonSerializer<?> plain) {
                return plain instanceof StdKeySerializers.Default ? forUris(type, plain) : plain;
            }
        };
        ObjectMapper mapper = JsonMembers.copyOf(original)
                .registerModule(new SimpleModule("canonical keys").setSerializerModifier(modifier));
        return JsonSets.allSortedIn(
                mapper.isEnabled(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
                        ? mapper
                        : JsonOrderedMaps.allSortedIn(mapper),
                root);
    }

    private static JsonSerializer<?> forUris(JavaType type, JsonSerializer<?> plain) {
        return type.hasRawClass(URI.class) ? new Normalizing<URI>(plain, JsonCanonicalKeys::normal) : plain;
    }

    /** @param depthLeft Jackson refuses what lies deeper */
    private static JsonNode normal(JsonNode node, int depthLeft) {
        if (depthLeft < 0) {
            return node;
        }
        if (node.isObject()) {
            Map<String, JsonNode> fields = new TreeMap<>();
            for (Map.Entry<String, JsonNode> field : node.properties()) {
                fields.put(field.getKey(), normal(field.getValue(), depthLeft - 1));
            }
            return new ObjectNode(JsonNodeFactory.instance, fields);
        }
        if (node.isArray()) {
            ArrayNode elements = JsonNodeFactory.instance.arrayNode(node.size());
            for (JsonNode element : node) {
                elements.add(normal(element, depthLeft - 1));
            }
            return elements;
        }
        return node.isBigDecimal() ? DecimalNode.valueOf(normal(node.decimalValue())) : node;
    }

    /** A tree's decimals are equal at any scale. A whole number is written out as far as a long goes. */
    private static BigDecimal normal(BigDecimal number) {
        BigDecimal shortest = number.stripTrailingZeros();
        boolean isWhole = shortest.scale() < 0 && shortest.abs().compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) <= 0;
        return isWhole ? shortest.setScale(0) : shortest;
    }

    /** {@link URI#equals} ignores the case of the scheme, of the host and of escapes, and how a port or no authority is written. */
    private static URI normal(URI uri) {
        String authority = uri.getHost() == null
                ? uri.getRawAuthority()
                : part("", uri.getRawUserInfo(), "@")
                        + uri.getHost().toLowerCase(Locale.ROOT)
                        + (uri.getPort() < 0 ? "" : ":" + uri.getPort());
        String rest = uri.isOpaque()
                ? uri.getRawSchemeSpecificPart()
                : (authority == null && uri.getRawPath().startsWith("//") ? "//" : part("//", authority, ""))
                        + uri.getRawPath()
                        + part("?", uri.getRawQuery(), "");
        String text =
                part("", uri.getScheme(), ":").toLowerCase(Locale.ROOT) + rest + part("#", uri.getRawFragment(), "");
        try {
            URI normal = URI.create(
                    ESCAPE.matcher(text).replaceAll(escape -> escape.group().toUpperCase(Locale.ROOT)));
            return normal.equals(uri) ? normal : uri;
        } catch (IllegalArgumentException e) {
            // One with neither an authority nor a path needs its slashes.
            return uri;
        }
    }

    private static String part(String before, @Nullable String text, String after) {
        return text == null ? "" : before + text + after;
    }
}
