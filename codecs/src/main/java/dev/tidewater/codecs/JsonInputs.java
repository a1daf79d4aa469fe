package dev.tidewater.codecs;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.deser.std.EnumDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.type.ArrayType;
import com.fasterxml.jackson.databind.type.MapType;
import java.io.IOException;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rules for an input that a parser alone cannot keep. Jackson sets some tokens aside and reads them later by a parser of its
 * own, as it does those before a type's id, so these checks sit where each value is built.
 */
final class JsonInputs extends BeanDeserializerModifier {
    private static final long serialVersionUID = 1;
    private static final Set<Class<?>> NUMBERS = Set.of(
            byte.class,
            Byte.class,
            byte[].class,
            float.class,
            Float.class,
            float[].class,
            double.class,
            Double.class,
            double[].class,
            Number.class);

    private static final Set<Class<?>> TEXTS = Set.of(String.class, CharSequence.class, char.class, Character.class);

    private final boolean onlyFinite;
    private final boolean indexesEnums;
    private final boolean checksTimes;

    private JsonInputs(ObjectMapper mapper) {
        this.onlyFinite = onlyFinite(mapper);
        this.indexesEnums = mapper.isEnabled(SerializationFeature.WRITE_ENUMS_USING_INDEX);
        this.checksTimes =
                !JsonTimes.areTheAuthorsIn(mapper) && !mapper.isEnabled(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS);
    }

    static ObjectMapper checkedIn(ObjectMapper mapper) {
        return JsonMembers.copyOf(mapper)
                .registerModule(new SimpleModule("checked inputs").setDeserializerModifier(new JsonInputs(mapper)));
    }

    static boolean onlyFinite(ObjectMapper mapper) {
        return !mapper.isEnabled(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS.mappedFeature());
    }

    @Override
    public JsonDeserializer<?> modifyDeserializer(
            DeserializationConfig config, BeanDescription bean, JsonDeserializer<?> plain) {
        if (checksTimes && JsonTimes.wouldGuess(bean.getBeanClass(), plain)) {
            return new JsonTimes.Exact(plain);
        }
        if (JsonDates.areLenient(bean.getBeanClass(), plain)) {
            return new JsonDates(plain, bean.getBeanClass(), null);
        }
        return NUMBERS.contains(bean.getBeanClass())
                ? new Numbers(plain, onlyFinite)
                : JsonObjects.checking(plain, bean, config);
    }

    @Override
    public JsonDeserializer<?> modifyArrayDeserializer(
            DeserializationConfig config, ArrayType type, BeanDescription bean, JsonDeserializer<?> plain) {
        return NUMBERS.contains(type.getRawClass()) ? new Numbers(plain, onlyFinite) : plain;
    }

    @Override
    public JsonDeserializer<?> modifyMapDeserializer(
            DeserializationConfig config, MapType type, BeanDescription bean, JsonDeserializer<?> plain) {
        return JsonMapKeys.distinctIn(plain, type.getKeyType());
    }

    @Override
    public KeyDeserializer modifyKeyDeserializer(DeserializationConfig config, JavaType type, KeyDeserializer plain) {
        return JsonMapKeys.checking(plain, type);
    }

    @Override
    public JsonDeserializer<?> modifyEnumDeserializer(
            DeserializationConfig config, JavaType type, BeanDescription bean, JsonDeserializer<?> plain) {
        boolean hasNames = plain instanceof EnumDeserializer
                && !indexesEnums
                && !config.isEnabled(MapperFeature.ALLOW_COERCION_OF_SCALARS)
                && (bean.findJsonValueAccessor() == null
                        || TEXTS.contains(bean.findJsonValueAccessor().getRawType()))
                && !isNumeric(bean.findExpectedFormat());
        return hasNames ? new Constants(plain) : plain;
    }

    private static boolean isNumeric(JsonFormat.@Nullable Value format) {
        return format != null && (format.getShape().isNumeric() || format.getShape() == JsonFormat.Shape.ARRAY);
    }

    /** Jackson takes a number for a constant's place in its enum, which a sender does not know. */
    private static final class Constants extends DelegatingDeserializer {
        private static final long serialVersionUID = 1;

        Constants(JsonDeserializer<?> plain) {
            super(plain);
        }

        @Override
        protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> plain) {
            return new Constants(plain);
        }

        @Override
        public JsonDeserializer<?> createContextual(DeserializationContext context, @Nullable BeanProperty property)
                throws JsonMappingException {
            JsonDeserializer<?> checking = super.createContextual(context, property);
            return isNumeric(findFormatOverrides(context, property, handledType()))
                    ? checking.getDelegatee()
                    : checking;
        }

        @Override
        public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            if (parser.hasToken(JsonToken.VALUE_NUMBER_INT)) {
                context.reportInputMismatch(
                        this, "a number is not a %s", handledType().getSimpleName());
            }
            return super.deserialize(parser, context);
        }
    }

    private static final class Numbers extends DelegatingDeserializer {
        private static final long serialVersionUID = 1;

        private final boolean onlyFinite;

        Numbers(JsonDeserializer<?> plain, boolean onlyFinite) {
            super(plain);
            this.onlyFinite = onlyFinite;
        }

        @Override
        protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> plain) {
            return new Numbers(plain, onlyFinite);
        }

        @Override
        public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            Object value =
                    super.deserialize(parser instanceof FittingNumbers ? parser : new FittingNumbers(parser), context);
            if (onlyFinite && !isFinite(value)) {
                context.reportInputMismatch(this, "a number is NaN or infinite");
            }
            return value;
        }

        private static boolean isFinite(Object value) {
            if (value instanceof double[] numbers) {
                return Arrays.stream(numbers).allMatch(Double::isFinite);
            } else if (value instanceof float[] numbers) {
                return IntStream.range(0, numbers.length).allMatch(i -> Float.isFinite(numbers[i]));
            }
            return !(value instanceof Double || value instanceof Float)
                    || Double.isFinite(((Number) value).doubleValue());
        }
    }
}
