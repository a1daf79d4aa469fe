package dev.tidewater.codecs;

import static java.time.temporal.ChronoField.DAY_OF_MONTH;
import static java.time.temporal.ChronoField.MONTH_OF_YEAR;
import static java.time.temporal.ChronoField.YEAR;
import static java.time.temporal.ChronoField.YEAR_OF_ERA;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.DefaultDeserializationContext;
import com.fasterxml.jackson.databind.deser.impl.UnsupportedTypeDeserializer;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.impl.UnsupportedTypeSerializer;
import com.fasterxml.jackson.databind.ser.std.BeanSerializerBase;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import java.io.IOException;
import java.text.ParsePosition;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.OffsetDateTime;
import java.time.Year;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Jackson's module for {@code java.time}, under a name of our own: a mapper ignores a second module of one name, and the author's may
 * have settings. An author who adds that module has chosen its lenient rules. Otherwise an input's times are read with no guess.
 */
final class JsonTimes extends SimpleModule {
    private static final long serialVersionUID = 1;
    private static final String JAR = "jackson-datatype-jsr310";
    private static final String PACKAGE = "com.fasterxml.jackson.datatype.jsr310.";

    /** A job that lists its jars by hand needs that one only if it has such times. */
    static final boolean HAS_JAR =
            JsonTimes.class.getResource("/" + PACKAGE.replace('.', '/') + "JavaTimeModule.class") != null;

    private static final Set<Class<?>> GUESSED = Set.of(
            Instant.class,
            OffsetDateTime.class,
            ZonedDateTime.class,
            LocalDateTime.class,
            LocalDate.class,
            LocalTime.class);

    JsonTimes() {
        super("java.time by default");
    }

    @Override
    public void setupModule(SetupContext context) {
        if (HAS_JAR) {
            new JavaTimeModule().setupModule(context);
        }
    }

    /** Throws {@link IllegalArgumentException} if the type has a time that only the absent module could write or read. */
    static void requireJarFor(Class<?> type, ObjectMapper mapper) {
        if (!HAS_JAR
                && (isUnsupported(mapper.constructType(type), mapper)
                        || JsonFields.has(type, mapper, each -> hasUnsupportedField(each, mapper)))) {
            throw new IllegalArgumentException(
                    "%s has a type of java.time, which JSON reads with com.fasterxml.jackson.datatype:%s; add that jar to the job's"
                            .formatted(type.getName(), JAR));
        }
    }

    private static boolean hasUnsupportedField(JavaType type, ObjectMapper mapper) {
        DeserializationConfig config = mapper.getDeserializationConfig();
        return isBoundBy(BeanSerializerBase.class, BeanDeserializerBase.class, type, mapper)
                && JsonMembers.keptFields(config.introspect(type), config).stream()
                        .anyMatch(field -> isUnsupported(field.getType(), mapper));
    }

    private static boolean isUnsupported(JavaType type, ObjectMapper mapper) {
        return type.getContentType() != null
                ? isUnsupported(type.getContentType(), mapper)
                : type.getRawClass().getName().startsWith("java.time.")
                        && isBoundBy(UnsupportedTypeSerializer.class, UnsupportedTypeDeserializer.class, type, mapper);
    }

    private static boolean isBoundBy(Class<?> writer, Class<?> reader, JavaType type, ObjectMapper mapper) {
        DeserializationContext context = ((DefaultDeserializationContext) mapper.getDeserializationContext())
                .createDummyInstance(mapper.getDeserializationConfig());
        try {
            return writer.isInstance(mapper.getSerializerProviderInstance().findValueSerializer(type))
                    && reader.isInstance(context.findNonContextualValueDeserializer(type));
        } catch (JsonMappingException e) {
            return false;
        }
    }

    static boolean areTheAuthorsIn(ObjectMapper mapper) {
        return HAS_JAR && mapper.getRegisteredModuleIds().contains(new JavaTimeModule().getTypeId());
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

    /** Whether the author has said what a number stands for. */
    static boolean hasUnit(JsonFormat.Value format, DeserializationContext context) {
        return format.getShape().isNumeric()
                || format.getFeature(JsonFormat.Feature.READ_DATE_TIMESTAMPS_AS_NANOSECONDS) != null
                || !context.isEnabled(DeserializationFeature.READ_DATE_TIMESTAMPS_AS_NANOSECONDS);
    }

    private static boolean isOfTheModule(Object converter) {
        return converter.getClass().getName().startsWith(PACKAGE);
    }

    /** Jackson takes milliseconds for seconds, and drops from a text whatever a local type has no room for. */
    static final class Exact extends DelegatingDeserializer {
        private static final long serialVersionUID = 1;
        private static final Pattern NUMBER = Pattern.compile("[-+]?[0-9.]+");

        private final transient @Nullable DateTimeFormatter pattern;
        private final boolean hasUnit;

        Exact(JsonDeserializer<?> plain) {
            this(plain, null, false);
        }

        private Exact(JsonDeserializer<?> plain, @Nullable DateTimeFormatter pattern, boolean hasUnit) {
            super(plain);
            this.pattern = pattern;
            this.hasUnit = hasUnit;
        }

        @Override
        protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> plain) {
            return new Exact(plain, pattern, hasUnit);
        }

        @Override
        public JsonDeserializer<?> createContextual(DeserializationContext context, @Nullable BeanProperty property)
                throws JsonMappingException {
            JsonFormat.Value format = findFormatOverrides(context, property, handledType());
            return new Exact(
                    super.createContextual(context, property).getDelegatee(),
                    format.hasPattern()
                            ? DateTimeFormatter.ofPattern(
                                    format.getPattern(), format.hasLocale() ? format.getLocale() : context.getLocale())
                            : null,
                    hasUnit(format, context));
        }

        @Override
        public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            String text = parser.hasToken(JsonToken.VALUE_STRING) && pattern == null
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
            boolean isDateOrTimeAlone = handledType() == LocalDate.class || handledType() == LocalTime.class;
            if ((handledType() == LocalDateTime.class && text.endsWith("Z"))
                    || (isDateOrTimeAlone && text.contains("T"))) {
                context.reportInputMismatch(
                        this,
                        "a %s cannot hold all of '%s'; declare it as a type that does, such as OffsetDateTime",
                        handledType().getSimpleName(),
                        text);
            }
            if (pattern != null
                    && parser.hasToken(JsonToken.VALUE_STRING)
                    && hasNoSuchDay(pattern, parser.getText().trim())) {
                context.reportInputMismatch(this, "there is no such day as '%s'", parser.getText());
            }
            return super.deserialize(parser, context);
        }

        /** A pattern takes 30 February for the month's last day. */
        private static boolean hasNoSuchDay(DateTimeFormatter pattern, String text) {
            TemporalAccessor given = pattern.parseUnresolved(text, new ParsePosition(0));
            if (given == null || !given.isSupported(DAY_OF_MONTH) || !given.isSupported(MONTH_OF_YEAR)) {
                return false;
            }
            ChronoField year = given.isSupported(YEAR) ? YEAR : YEAR_OF_ERA;
            long month = given.getLong(MONTH_OF_YEAR);
            return given.isSupported(year)
                    && MONTH_OF_YEAR.range().isValidValue(month)
                    && given.getLong(DAY_OF_MONTH) > Month.of((int) month).length(Year.isLeap(given.getLong(year)));
        }
    }
}
