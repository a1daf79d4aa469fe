package dev.tidewater.codecs;

import com.fasterxml.jackson.core.io.NumberOutput;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.BeanSerializer;
import com.fasterxml.jackson.databind.ser.PropertyWriter;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Writes the usual result, a {@linkplain JsonFlatRecords flat record} of whole numbers, booleans and plain text, in the very bytes that
 * Jackson would. Jackson supplies the names and their order. Any other type or value is left to it. See journal/decisions/shards.md.
 */
final class JsonFlatWriter {
    private static final Set<Class<?>> WHOLE_NUMBERS = Set.of(long.class, int.class, short.class);
    private static final Set<Class<?>> OTHERS =
            Set.of(String.class, boolean.class, Boolean.class, Long.class, Integer.class, Short.class);

    /** The room that is set aside for each value, which any number fits. */
    private static final int VALUE_BYTES = 20;

    /** Far less than any reader's limit. */
    private static final int MAX_TEXT_LENGTH = 1000;

    /** @param prefix all that comes between the value before and this one */
    private record Property(byte[] prefix, MethodHandle getter, boolean isWholeNumber) {}

    private final Property[] properties;
    private final int usualBytes;

    private JsonFlatWriter(List<Property> properties) {
        this.properties = properties.toArray(Property[]::new);
        this.usualBytes = 1
                + properties.stream()
                        .mapToInt(property -> property.prefix.length + VALUE_BYTES)
                        .sum();
    }

    /** Null unless it can write that flat record. */
    static @Nullable JsonFlatWriter of(Class<?> type, ObjectMapper mapper) {
        try {
            JsonSerializer<?> serializer =
                    mapper.getSerializerProviderInstance().findValueSerializer(type);
            if (serializer.getClass() != BeanSerializer.class || JsonFlatRecords.mayOmitValues(type)) {
                return null;
            }
            List<Property> properties = new ArrayList<>();
            for (Iterator<PropertyWriter> all = serializer.properties(); all.hasNext(); ) {
                Property property = propertyOf(all.next(), properties.isEmpty() ? "{" : ",");
                if (property == null) {
                    return null;
                }
                properties.add(property);
            }
            return properties.isEmpty() ? null : new JsonFlatWriter(properties);
        } catch (JsonMappingException | IllegalAccessException e) {
            // Jackson says what is wrong, if a value is ever written.
            return null;
        }
    }

    /** Null if a property is null, needs an escape or cannot be had. */
    byte @Nullable [] write(Object record) {
        byte[] out = new byte[usualBytes];
        int at = 0;
        try {
            for (Property property : properties) {
                System.arraycopy(property.prefix, 0, out, at, property.prefix.length);
                at += property.prefix.length;
                if (property.isWholeNumber) {
                    at = NumberOutput.outputLong((long) property.getter.invokeExact(record), out, at);
                    continue;
                }
                Object value = (Object) property.getter.invokeExact(record);
                if (value == null || (value instanceof String text && !isPlain(text))) {
                    return null;
                }
                String spelt = value.toString();
                if (spelt.length() + 2 > VALUE_BYTES) {
                    out = Arrays.copyOf(out, out.length + spelt.length());
                }
                at = writeAscii(spelt, value instanceof String, out, at);
            }
        } catch (Error e) {
            throw e;
        } catch (Throwable e) {
            // Jackson will meet it too, and name the property.
            return null;
        }
        out[at++] = '}';
        return Arrays.copyOf(out, at);
    }

    private static @Nullable Property propertyOf(PropertyWriter writer, String separator)
            throws IllegalAccessException {
        if (writer.getClass() != BeanPropertyWriter.class
                || !(writer.getMember().getMember() instanceof Method getter)
                || !isPlain(writer.getName())) {
            return null;
        }
        boolean isWholeNumber = WHOLE_NUMBERS.contains(getter.getReturnType());
        if (!isWholeNumber && !OTHERS.contains(getter.getReturnType())) {
            return null;
        }
        MethodType erased = MethodType.methodType(isWholeNumber ? long.class : Object.class, Object.class);
        return new Property(
                (separator + '"' + writer.getName() + "\":").getBytes(StandardCharsets.US_ASCII),
                MethodHandles.lookup().unreflect(getter).asType(erased),
                isWholeNumber);
    }

    private static boolean isPlain(String text) {
        boolean isPlain = text.length() <= MAX_TEXT_LENGTH;
        for (int i = 0; isPlain && i < text.length(); i++) {
            char each = text.charAt(i);
            isPlain = each >= ' ' && each <= '~' && each != '"' && each != '\\';
        }
        return isPlain;
    }

    /** Returns where it ends. */
    private static int writeAscii(String text, boolean isQuoted, byte[] out, int start) {
        int at = start;
        if (isQuoted) {
            out[at++] = '"';
        }
        for (int i = 0; i < text.length(); i++) {
            out[at++] = (byte) text.charAt(i);
        }
        if (isQuoted) {
            out[at++] = '"';
        }
        return at;
    }
}
