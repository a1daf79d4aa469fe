package dev.tidewater.codecs;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Jackson's module for {@code java.time}, under a name of our own: a mapper ignores a second module of one name, and the author's may
 * have settings. An author who adds that module has chosen its lenient rules. Otherwise an input's times are read with no guess.
 */
final class JsonTimes extends SimpleModule {
    private static final long serialVersionUID = 1;
    private static final Object JACKSONS = new JavaTimeModule().getTypeId();
    private static final Set<Class<?>> GUESSED =
            Set.of(Instant.class, OffsetDateTime.class, ZonedDateTime.class, LocalDateTime.class, LocalDate.class);

    JsonTimes() {
        super("java.time by default");
    }

    @Override
    public void setupModule(SetupContext context) {
        new JavaTimeModule().setupModule(context);
    }

    static boolean areTheAuthorsIn(ObjectMapper mapper) {
        return mapper.getRegisteredModuleIds().contains(JACKSONS);
    }

    static boolean wouldGuess(Class<?> type, JsonDeserializer<?> plain) {
        return GUESSED.contains(type) && isOfTheModule(plain);
    }

    /** Whether the mapper has no serializer for the type but for this module. */
    static boolean writes(JavaType type, ObjectMapper mapper) {
        try {
            return type.getRawClass().getName().startsWith("java.time.")
                    && !areTheAuthorsIn(mapper)
                    && isOfTheModule(mapper.getSerializerProviderInstance().findValueSerializer(type));
        } catch (JsonMappingException e) {
            return false;
        }
    }

    private static boolean isOfTheModule(Object converter) {
        return converter.getClass().getName().startsWith(JavaTimeModule.class.getPackageName());
    }

    /** Jackson takes milliseconds for seconds, and drops from a text whatever a local type has no room for. */
    static final class Exact extends DelegatingDeserializer {
        private static final long serialVersionUID = 1;
        private static final Pattern NUMBER = Pattern.compile("[-+]?[0-9.]+");

        private final boolean hasPattern;
        private final boolean hasUnit;

        Exact(JsonDeserializer<?> plain) {
            this(plain, false, false);
        }

        private Exact(JsonDeserializer<?> plain, boolean hasPattern, boolean hasUnit) {
            super(plain);
            this.hasPattern = hasPattern;
            this.hasUnit = hasUnit;
        }

        @Override
        protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> plain) {
            return new Exact(plain, hasPattern, hasUnit);
        }

        @Override
        public JsonDeserializer<?> createContextual(DeserializationContext context, @Nullable BeanProperty property)
                throws JsonMappingException {
            JsonFormat.Value format = findFormatOverrides(context, property, handledType());
            return new Exact(
                    super.createContextual(context, property).getDelegatee(),
                    format.hasPattern(),
                    format.getShape().isNumeric()
                            || format.getFeature(JsonFormat.Feature.READ_DATE_TIMESTAMPS_AS_NANOSECONDS) != null
                            || !context.isEnabled(DeserializationFeature.READ_DATE_TIMESTAMPS_AS_NANOSECONDS));
        }

        @Override
        public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            String text = parser.hasToken(JsonToken.VALUE_STRING) && !hasPattern
                    ? parser.getText().trim()
                    : "";
            if (!hasUnit
                    && (parser.currentToken().isNumeric()
                            || NUMBER.matcher(text).matches())) {
                context.reportInputMismatch(
                        this,
                        "the time %s is a number of no known unit; declare it as a long, or send it as ISO 8601 text",
                        parser.getText());
            }
            if ((handledType() == LocalDateTime.class && text.endsWith("Z"))
                    || (handledType() == LocalDate.class && text.contains("T"))) {
                context.reportInputMismatch(
                        this,
                        "a %s cannot hold all of '%s'; declare it as a type that does, such as OffsetDateTime",
                        handledType().getSimpleName(),
                        text);
            }
            return super.deserialize(parser, context);
        }
    }
}
