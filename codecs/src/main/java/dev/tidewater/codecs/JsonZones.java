package dev.tidewater.codecs;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import com.fasterxml.jackson.databind.ser.ContextualSerializer;
import com.fasterxml.jackson.databind.ser.std.StdScalarSerializer;
import com.fasterxml.jackson.datatype.jsr310.ser.ZonedDateTimeSerializer;
import com.fasterxml.jackson.datatype.jsr310.ser.key.ZonedDateTimeKeySerializer;
import java.io.IOException;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import org.jspecify.annotations.Nullable;

/**
 * Writes the region of a {@code ZonedDateTime} after its offset. Jackson's own switch for that also overrides a field's pattern, after
 * which the field cannot be read.
 */
final class JsonZones extends StdScalarSerializer<ZonedDateTime> implements ContextualSerializer {
    private static final long serialVersionUID = 1;
    private static final String SAMPLE = "2000-01-01T00:00:00+01:00[Europe/Paris]";

    private final transient JsonSerializer<?> plain;

    private JsonZones(JsonSerializer<?> plain) {
        super(ZonedDateTime.class);
        this.plain = plain;
    }

    static ObjectMapper keptIn(ObjectMapper mapper) {
        BeanSerializerModifier modifier = new BeanSerializerModifier() {
            private static final long serialVersionUID = 1;

            @Override
            public JsonSerializer<?> modifySerializer(
                    SerializationConfig config, BeanDescription bean, JsonSerializer<?> plain) {
                return ZonedDateTimeSerializer.INSTANCE.equals(plain) && areReadBy(mapper)
                        ? new JsonZones(plain)
                        : plain;
            }

            @Override
            public JsonSerializer<?> modifyKeySerializer(
                    SerializationConfig config, JavaType type, BeanDescription bean, JsonSerializer<?> plain) {
                return plain instanceof ZonedDateTimeKeySerializer && areReadBy(mapper) ? new JsonZones(plain) : plain;
            }
        };
        return JsonMembers.copyOf(mapper).registerModule(new SimpleModule("zones").setSerializerModifier(modifier));
    }

    /** Whether they are written as {@link JsonCodec#mapper} has it, with no module or serializer of the author's. */
    static boolean areLeftToUs(ObjectMapper mapper) {
        return JsonTimes.writes(mapper.constructType(ZonedDateTime.class), mapper) && areReadBy(mapper);
    }

    private static boolean areReadBy(ObjectMapper mapper) {
        try {
            return ZonedDateTime.parse(SAMPLE).equals(mapper.readValue('"' + SAMPLE + '"', ZonedDateTime.class));
        } catch (IOException | RuntimeException e) {
            // The author's deserializer takes another form.
            return false;
        }
    }

    @Override
    public JsonSerializer<?> createContextual(SerializerProvider provider, @Nullable BeanProperty property)
            throws JsonMappingException {
        JsonFormat.Value format = findFormatOverrides(provider, property, ZonedDateTime.class);
        boolean isTheAuthorsForm = format.hasPattern()
                || format.hasTimeZone()
                || format.getShape().isNumeric()
                || (property != null && property.getAnnotation(JsonDeserialize.class) != null);
        return isTheAuthorsForm ? provider.handleSecondaryContextualization(plain, property) : this;
    }

    @Override
    public void serialize(ZonedDateTime time, JsonGenerator out, SerializerProvider provider) throws IOException {
        String text = DateTimeFormatter.ISO_ZONED_DATE_TIME.format(time);
        if (plain instanceof ZonedDateTimeKeySerializer) {
            out.writeFieldName(text);
        } else {
            out.writeString(text);
        }
    }
}
