package dev.tidewater.api.flow;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InvalidObjectException;
import java.io.NotSerializableException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.ObjectStreamClass;
import java.io.Serializable;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Turns a value that has no codec into bytes and back, for a window that must keep it for a while. It uses Java's serialization, and takes
 * a job's records and plain classes field by field. That cannot work for every object, so a caller must be able to do without.
 *
 * <p>A later version of a class may add fields, which read as zero or null. If it has lost a field or changed one's type, nothing is read.
 */
final class ObjectCopies {
    private final @Nullable ClassLoader loader;

    /** @param loader has the job's classes */
    ObjectCopies(@Nullable ClassLoader loader) {
        this.loader = loader;
    }

    /** Empty if the value takes more bytes than that, or has a part such as a lambda or a thread. */
    Optional<byte[]> write(Object value, int maxBytes) {
        ByteArrayOutputStream bytes = new BoundedBytes(maxBytes);
        try (ObjectOutputStream out = new Writer(bytes)) {
            out.writeObject(value);
        } catch (IOException | RuntimeException | StackOverflowError e) {
            return Optional.empty();
        }
        return Optional.of(bytes.toByteArray());
    }

    /** Empty if its classes are gone or no longer suit it. */
    Optional<Object> read(byte[] bytes) {
        try (ObjectInputStream in = new Reader(bytes)) {
            return Optional.ofNullable(in.readObject());
        } catch (IOException | ClassNotFoundException | RuntimeException | StackOverflowError e) {
            return Optional.empty();
        }
    }

    /** By their names, with an apostrophe for each subclass that has one of that name too. Only the job's own classes show their fields. */
    private static Map<String, Field> fieldsOf(Class<?> type) throws NotSerializableException {
        Map<String, Field> fields = new TreeMap<>();
        for (Class<?> level = type; level != null; level = level.getSuperclass()) {
            for (Field field : level.getDeclaredFields()) {
                if (Modifier.isStatic(field.getModifiers())) {
                    continue;
                }
                if (!level.getModule().isNamed() && field.trySetAccessible()) {
                    String name = field.getName();
                    while (fields.putIfAbsent(name, field) != null) {
                        name += "'";
                    }
                } else if (!Modifier.isTransient(field.getModifiers())) {
                    throw new NotSerializableException(type.getName());
                }
            }
        }
        return fields;
    }

    /** Stands for an {@link Optional}. Savepoints keep the names of this class and of its component. */
    private record Maybe(@Nullable Object value) implements Serializable {}

    /**
     * Stands for an object of the job's. Savepoints keep the names of this class and of its fields. It is no record, since a reference back
     * to one would read as null. A reference back to this fits no field, so a value with such a cycle is not read.
     */
    private static final class ByFields implements Serializable {
        private static final long serialVersionUID = 1;

        private final String type;
        private final ArrayList<String> names = new ArrayList<>();
        private final ArrayList<String> types = new ArrayList<>();
        private final ArrayList<@Nullable Object> values = new ArrayList<>();

        ByFields(Object value) throws NotSerializableException, IllegalAccessException {
            type = value.getClass().getName();
            for (Map.Entry<String, Field> field : fieldsOf(value.getClass()).entrySet()) {
                names.add(field.getKey());
                types.add(field.getValue().getGenericType().getTypeName());
                values.add(field.getValue().get(value));
            }
        }

        Object toObject(Class<?> now) throws IOException, ReflectiveOperationException {
            Map<String, Field> fields = fieldsOf(now);
            for (int i = 0; i < names.size(); i++) {
                Field field = fields.get(names.get(i));
                if (field == null || !field.getGenericType().getTypeName().equals(types.get(i))) {
                    throw new InvalidObjectException(type + " has lost its field " + names.get(i));
                }
            }
            if (now.isRecord()) {
                return toRecord(now);
            }
            Object object = blank(now);
            for (Map.Entry<String, Field> field : fields.entrySet()) {
                field.getValue()
                        .set(object, valueOf(field.getKey(), field.getValue().getType()));
            }
            return object;
        }

        private Object toRecord(Class<?> now) throws ReflectiveOperationException {
            RecordComponent[] components = now.getRecordComponents();
            Constructor<?> canonical = now.getDeclaredConstructor(
                    Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
            canonical.setAccessible(true);
            return canonical.newInstance(Arrays.stream(components)
                    .map(component -> valueOf(component.getName(), component.getType()))
                    .toArray());
        }

        private @Nullable Object valueOf(String name, Class<?> declared) {
            int place = names.indexOf(name);
            return place < 0 ? Array.get(Array.newInstance(declared, 1), 0) : values.get(place);
        }

        /** Runs no constructor. The JDK exports this factory for serializers, but the compiler warns of any use of it by name. */
        private static Object blank(Class<?> type) throws ReflectiveOperationException {
            Class<?> factory = Class.forName("sun.reflect.ReflectionFactory");
            Object constructor = factory.getMethod("newConstructorForSerialization", Class.class, Constructor.class)
                    .invoke(
                            factory.getMethod("getReflectionFactory").invoke(null),
                            type,
                            Object.class.getConstructor());
            return ((Constructor<?>) constructor).newInstance();
        }
    }

    private static final class Writer extends ObjectOutputStream {
        Writer(ByteArrayOutputStream bytes) throws IOException {
            super(bytes);
            enableReplaceObject(true);
        }

        @Override
        protected Object replaceObject(Object value) throws IOException {
            if (value instanceof Optional<?> optional) {
                return new Maybe(optional.orElse(null));
            }
            Class<?> type = value.getClass();
            if (type.isHidden() || (value instanceof Serializable && !type.isRecord())) {
                return value;
            }
            try {
                return new ByFields(value);
            } catch (IllegalAccessException e) {
                throw new IOException(e);
            }
        }
    }

    private final class Reader extends ObjectInputStream {
        Reader(byte[] bytes) throws IOException {
            super(new ByteArrayInputStream(bytes));
            enableResolveObject(true);
        }

        @Override
        protected Class<?> resolveClass(ObjectStreamClass description) throws IOException, ClassNotFoundException {
            try {
                return Class.forName(description.getName(), false, loader);
            } catch (ClassNotFoundException e) {
                return super.resolveClass(description);
            }
        }

        @Override
        protected Object resolveObject(Object read) throws IOException {
            if (read instanceof Maybe maybe) {
                return Optional.ofNullable(maybe.value());
            }
            try {
                return read instanceof ByFields copy ? copy.toObject(Class.forName(copy.type, false, loader)) : read;
            } catch (ReflectiveOperationException e) {
                throw new IOException(e);
            }
        }
    }

    /** A value may refer to far more than it seems to hold, so the writing itself must stop. */
    private static final class BoundedBytes extends ByteArrayOutputStream {
        private final int maxBytes;

        BoundedBytes(int maxBytes) {
            this.maxBytes = maxBytes;
        }

        @Override
        public synchronized void write(byte[] bytes, int offset, int length) {
            if (length > maxBytes - count) {
                throw new IllegalStateException("the value takes more than " + maxBytes + " bytes");
            }
            super.write(bytes, offset, length);
        }
    }
}
