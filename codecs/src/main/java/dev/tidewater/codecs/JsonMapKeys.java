package dev.tidewater.codecs;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.deser.std.StdKeyDeserializer;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Checks the keys of an input's maps. Jackson reads them apart from values, and by looser rules. */
final class JsonMapKeys {
    private static final Set<Class<?>> NUMBERS = Set.of(Byte.class, Float.class, Double.class);
    private static final Pattern DECIMAL = Pattern.compile("[-+]?[0-9.]+([eE][-+]?[0-9]+)?");

    private JsonMapKeys() {}

    static KeyDeserializer checking(KeyDeserializer plain, JavaType type) {
        Class<?> raw = type.getRawClass();
        return plain instanceof StdKeyDeserializer && (NUMBERS.contains(raw) || JsonDates.areLenient(raw, plain))
                ? new Fitting(plain, raw)
                : plain;
    }

    static JsonDeserializer<?> distinctIn(JsonDeserializer<?> map, JavaType keyType) {
        return keyType.hasRawClass(String.class) || keyType.isJavaLangObject() || keyType.getValueHandler() != null
                ? map
                : new Distinct(map, keyType, null);
    }

    private static final class Fitting extends KeyDeserializer {
        private final KeyDeserializer plain;
        private final Class<?> type;

        Fitting(KeyDeserializer plain, Class<?> type) {
            this.plain = plain;
            this.type = type;
        }

        @Override
        public Object deserializeKey(String text, DeserializationContext context) throws IOException {
            Object key = plain.deserializeKey(text, context);
            Optional<String> objection = key instanceof Number number
                    ? objectionTo(number, text)
                    : new JsonDates.Form(type, JsonFormat.Value.empty(), context).objectionToText(text);
            return objection.isPresent() ? context.reportInputMismatch(type, "%s", objection.get()) : key;
        }

        private static Optional<String> objectionTo(Number key, String text) {
            boolean fits = key instanceof Byte
                    ? key.intValue() == Integer.parseInt(text)
                    : DECIMAL.matcher(text).matches()
                            ? Double.isFinite(key.doubleValue())
                            : text.equals(key.toString());
            return fits
                    ? Optional.empty()
                    : Optional.of("the map's key '%s' does not fit a %s"
                            .formatted(text, key.getClass().getSimpleName()));
        }
    }

    /** Two names may be one key, as "1" and "01" are, and the second value would then replace the first. */
    private static final class Distinct extends DelegatingDeserializer {
        private static final long serialVersionUID = 1;

        private final JavaType keyType;
        private final transient @Nullable BeanProperty property;

        Distinct(JsonDeserializer<?> plain, JavaType keyType, @Nullable BeanProperty property) {
            super(plain);
            this.keyType = keyType;
            this.property = property;
        }

        @Override
        protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> plain) {
            return new Distinct(plain, keyType, property);
        }

        @Override
        public JsonDeserializer<?> createContextual(DeserializationContext context, @Nullable BeanProperty field)
                throws JsonMappingException {
            return new Distinct(super.createContextual(context, field).getDelegatee(), keyType, field);
        }

        @Override
        public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            if (!parser.hasToken(JsonToken.START_OBJECT)) {
                return super.deserialize(parser, context);
            }
            JsonNames names = parser instanceof JsonNames outer ? outer : new JsonNames(parser);
            JsonNames.OfObject object = names.ofThisObject();
            Object value = super.deserialize(names, context);
            List<JsonNames.Name> given = object.names();
            if (value instanceof Map<?, ?> map && map.size() < given.size()) {
                requireDistinct(given, context);
            }
            return value;
        }

        /** The map may also be smaller because the author has entries skipped. */
        private void requireDistinct(List<JsonNames.Name> given, DeserializationContext context) throws IOException {
            KeyDeserializer keys = context.findKeyDeserializer(keyType, property);
            Map<Object, String> seen = new HashMap<>();
            for (JsonNames.Name name : given) {
                Object key = keys.deserializeKey(name.text(), context);
                String earlier = key == null ? null : seen.put(key, name.text());
                if (earlier != null && !earlier.equals(name.text())) {
                    context.reportInputMismatch(this, "'%s' and '%s' are the same key of a map", earlier, name.text());
                }
            }
        }
    }
}
