package dev.tidewater.codecs;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A short cut past Jackson for the commonest JSON: records of integers, booleans, ASCII text and lists, with no nulls, written without
 * spaces in Jackson's own order. It either gives just what Jackson would, or declines, and Jackson then does the work and finds any fault.
 * {@link PlainJsonTypes} says which types have one.
 */
sealed interface PlainJson {
    /** Well within what Jackson reads. */
    int MOST_TEXT_LENGTH = 1 << 16;

    /** Returns false to decline. */
    boolean write(@Nullable Object value, PlainJsonWriter out) throws ReflectiveOperationException;

    /** Returns null to decline. */
    @Nullable
    Object read(PlainJsonReader in) throws ReflectiveOperationException;

    /** Field by field, since an accessor or a constructor may change what passes through it, and {@code equals} may be partial. */
    boolean areSame(@Nullable Object written, @Nullable Object read) throws ReflectiveOperationException;

    /** Declines too unless the value is read back as it is. */
    default byte @Nullable [] encodeIfItSurvives(Object value) {
        byte[] bytes = encode(value);
        try {
            return bytes != null && areSame(value, decode(bytes, 0, bytes.length)) ? bytes : null;
        } catch (ReflectiveOperationException e) {
            return null;
        }
    }

    /** Null if it declines. */
    default byte @Nullable [] encode(Object value) {
        PlainJsonWriter out = new PlainJsonWriter(160);
        try {
            return write(value, out) ? out.toArray() : null;
        } catch (ReflectiveOperationException e) {
            return null;
        }
    }

    /** Null if it declines. */
    default @Nullable Object decode(byte[] bytes, int offset, int length) {
        PlainJsonReader in = new PlainJsonReader(bytes, offset, length);
        try {
            Object value = read(in);
            return in.isAtEnd() ? value : null;
        } catch (ReflectiveOperationException e) {
            return null;
        }
    }

    /** A value with no parts. */
    enum Scalar implements PlainJson {
        LONG,
        INT,
        BOOLEAN,
        TEXT;

        private static final byte[] TRUE = "true".getBytes(US_ASCII);
        private static final byte[] FALSE = "false".getBytes(US_ASCII);

        @Override
        public boolean write(@Nullable Object value, PlainJsonWriter out) {
            if (this == LONG && value instanceof Long number) {
                out.putInteger(number);
            } else if (this == INT && value instanceof Integer number) {
                out.putInteger(number);
            } else if (this == BOOLEAN && value instanceof Boolean truth) {
                out.put(truth ? TRUE : FALSE);
            } else {
                return this == TEXT && value instanceof String text && out.putQuoted(text);
            }
            return true;
        }

        @Override
        public @Nullable Object read(PlainJsonReader in) {
            return switch (this) {
                case LONG -> in.takeInteger();
                case INT -> narrow(in.takeInteger());
                case BOOLEAN -> readBoolean(in);
                case TEXT -> in.takeQuoted();
            };
        }

        @Override
        public boolean areSame(@Nullable Object written, @Nullable Object read) {
            return Objects.equals(written, read);
        }

        private static @Nullable Integer narrow(@Nullable Long number) {
            return number != null && number == number.intValue() ? number.intValue() : null;
        }

        private static @Nullable Boolean readBoolean(PlainJsonReader in) {
            boolean truth = in.take(TRUE);
            return (truth || in.take(FALSE)) ? truth : null;
        }
    }

    /** A {@code List}. */
    record ListOf(PlainJson element) implements PlainJson {
        @Override
        public boolean write(@Nullable Object value, PlainJsonWriter out) throws ReflectiveOperationException {
            // A class of the author's may tell Jackson how to write it.
            if (!(value instanceof List<?> list) || value.getClass().getClassLoader() != null) {
                return false;
            }
            out.put('[');
            boolean isFirst = true;
            for (Object each : list) {
                if (!isFirst) {
                    out.put(',');
                }
                isFirst = false;
                if (!element.write(each, out)) {
                    return false;
                }
            }
            out.put(']');
            return true;
        }

        @Override
        public @Nullable Object read(PlainJsonReader in) throws ReflectiveOperationException {
            if (!in.take('[')) {
                return null;
            }
            List<Object> list = new ArrayList<>();
            while (!in.take(']')) {
                Object each = list.isEmpty() || in.take(',') ? element.read(in) : null;
                if (each == null) {
                    return null;
                }
                list.add(each);
            }
            return list;
        }

        @Override
        public boolean areSame(@Nullable Object written, @Nullable Object read) throws ReflectiveOperationException {
            if (!(written instanceof List<?> ones && read instanceof List<?> others && ones.size() == others.size())) {
                return false;
            }
            Iterator<?> other = others.iterator();
            for (Object one : ones) {
                if (!element.areSame(one, other.next())) {
                    return false;
                }
            }
            return true;
        }
    }

    /**
     * One component of a record.
     *
     * @param prefix a brace or a comma, the quoted name and a colon
     * @param index its place among the constructor's parameters
     */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared or changed.
    record Property(byte[] prefix, int index, Method accessor, Field field, PlainJson json) {}

    /** A record, with its properties in the order in which they are written. */
    record RecordOf(Constructor<?> constructor, List<Property> properties) implements PlainJson {
        @Override
        public boolean write(@Nullable Object value, PlainJsonWriter out) throws ReflectiveOperationException {
            if (value == null || value.getClass() != constructor.getDeclaringClass()) {
                return false;
            }
            Object[] parts = new Object[properties.size()];
            for (int i = 0; i < parts.length; i++) {
                Property property = properties.get(i);
                parts[property.index()] = property.accessor().invoke(value);
                out.put(property.prefix());
                if (!property.json().write(parts[property.index()], out)) {
                    return false;
                }
            }
            out.put('}');
            return true;
        }

        @Override
        public @Nullable Object read(PlainJsonReader in) throws ReflectiveOperationException {
            Object[] parts = new Object[properties.size()];
            for (int i = 0; i < parts.length; i++) {
                Property property = properties.get(i);
                Object part = in.take(property.prefix()) ? property.json().read(in) : null;
                if (part == null) {
                    return null;
                }
                parts[property.index()] = part;
            }
            return in.take('}') ? constructor.newInstance(parts) : null;
        }

        @Override
        public boolean areSame(@Nullable Object written, @Nullable Object read) throws ReflectiveOperationException {
            if (written == null || read == null) {
                return false;
            }
            for (Property property : properties) {
                if (!property.json()
                        .areSame(property.field().get(written), property.field().get(read))) {
                    return false;
                }
            }
            return true;
        }
    }
}
