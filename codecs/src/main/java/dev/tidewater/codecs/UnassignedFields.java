package dev.tidewater.codecs;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the private fields that no code assigns, and that only Jackson can therefore fill. It reads the class files of all that
 * may touch them, by hand since this module runs on Java 17. In any doubt a field counts as assigned.
 */
final class UnassignedFields {
    private static final int UTF8 = 1;
    private static final int LONG = 5;
    private static final int DOUBLE = 6;
    private static final int STRING = 8;
    private static final int FIELD_REF = 9;
    private static final byte PUTFIELD = (byte) 0xb5;

    private static final ClassValue<Set<String>> NAMES = new ClassValue<>() {
        @Override
        protected Set<String> computeValue(Class<?> type) {
            Set<String> names = Arrays.stream(type.getDeclaredFields())
                    .filter(field -> Modifier.isPrivate(field.getModifiers()))
                    .map(Field::getName)
                    .collect(Collectors.toCollection(HashSet::new));
            for (Class<?> code : type.getNestMembers()) {
                try (InputStream file = code.getResourceAsStream("/" + internalName(code) + ".class")) {
                    if (file == null) {
                        return Set.of();
                    }
                    names.removeAll(assigned(file.readAllBytes(), type, code == type));
                } catch (IOException unreadable) {
                    return Set.of();
                }
            }
            return Set.copyOf(names);
        }
    };

    private UnassignedFields() {}

    static boolean include(Field field) {
        return NAMES.get(field.getDeclaringClass()).contains(field.getName());
    }

    /** A name in a string of the owner's own may be meant for reflection. The layout is that of the JVM specification, 4.4. */
    private static Set<String> assigned(byte[] file, Class<?> owner, boolean isOwners) throws IOException {
        DataInputStream in = new DataInputStream(new ByteArrayInputStream(file));
        in.skipNBytes(8);
        int count = in.readUnsignedShort();
        int[] tags = new int[count];
        int[] first = new int[count];
        int[] second = new int[count];
        String[] texts = new String[count];
        for (int i = 1; i < count; i += tags[i] == LONG || tags[i] == DOUBLE ? 2 : 1) {
            tags[i] = in.readUnsignedByte();
            switch (tags[i]) {
                case UTF8 -> texts[i] = in.readUTF();
                case LONG, DOUBLE -> in.skipNBytes(8);
                case 15 -> in.skipNBytes(3);
                case 7, STRING, 16, 19, 20 -> first[i] = in.readUnsignedShort();
                case 3, 4, FIELD_REF, 10, 11, 12, 17, 18 -> {
                    first[i] = in.readUnsignedShort();
                    second[i] = in.readUnsignedShort();
                }
                default -> throw new IOException("a constant of the unknown kind " + tags[i]);
            }
        }
        Set<String> names = new HashSet<>();
        for (int i = 1; i < count; i++) {
            if (isOwners && tags[i] == STRING) {
                names.add(texts[first[i]]);
            }
        }
        // Bytes that only look like the instruction count too, which errs on the side of doubt.
        for (int at = file.length - in.available(); at + 2 < file.length; at++) {
            int target = (file[at + 1] & 0xff) << 8 | (file[at + 2] & 0xff);
            if (file[at] == PUTFIELD
                    && target < count
                    && tags[target] == FIELD_REF
                    && internalName(owner).equals(texts[first[first[target]]])) {
                names.add(texts[first[second[target]]]);
            }
        }
        return names;
    }

    private static String internalName(Class<?> type) {
        return type.getName().replace('.', '/');
    }
}
