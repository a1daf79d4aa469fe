package dev.tidewater.codecs;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.type.ArrayType;
import java.io.IOException;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.IntStream;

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

    private final boolean onlyFinite;

    private JsonInputs(boolean onlyFinite) {
        this.onlyFinite = onlyFinite;
    }

    static ObjectMapper checkedIn(ObjectMapper mapper) {
        return JsonMembers.copyOf(mapper)
                .registerModule(
                        new SimpleModule("checked inputs").setDeserializerModifier(new JsonInputs(onlyFinite(mapper))));
    }

    static boolean onlyFinite(ObjectMapper mapper) {
        return !mapper.isEnabled(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS.mappedFeature());
    }

    @Override
    public JsonDeserializer<?> modifyDeserializer(
            DeserializationConfig config, BeanDescription bean, JsonDeserializer<?> plain) {
        return NUMBERS.contains(bean.getBeanClass())
                ? new Numbers(plain, onlyFinite)
                : JsonObjects.checking(plain, bean, config);
    }

    @Override
    public JsonDeserializer<?> modifyArrayDeserializer(
            DeserializationConfig config, ArrayType type, BeanDescription bean, JsonDeserializer<?> plain) {
        return NUMBERS.contains(type.getRawClass()) ? new Numbers(plain, onlyFinite) : plain;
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
