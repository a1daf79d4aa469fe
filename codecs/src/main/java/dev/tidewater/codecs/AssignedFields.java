package dev.tidewater.codecs;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodType;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Finds the primitive fields of a class that a constructor or a method may assign, itself or through what it calls in the packages of
 * that class and its superclasses. It reads class files by hand, since this module runs on Java 17.
 */
final class AssignedFields {
    private static final ClassValue<Map<Executable, Set<Field>>> FOUND = new ClassValue<>() {
        @Override
        protected Map<Executable, Set<Field>> computeValue(Class<?> type) {
            return new ConcurrentHashMap<>();
        }
    };

    /** @param signature a method's name and then its descriptor */
    private record Call(String owner, String signature) {}

    private record Body(Set<String> assigned, Set<Call> calls) {}

    private final List<Class<?>> lineage = new ArrayList<>();
    private final Map<String, Map<String, Body>> classes = new HashMap<>();
    private final Set<Call> followed = new HashSet<>();
    private final Set<String> assigned = new HashSet<>();

    private AssignedFields(Class<?> type) {
        for (Class<?> each = type; each != null && each != Object.class; each = each.getSuperclass()) {
            lineage.add(each);
        }
    }

    static Set<Field> by(Executable code, Class<?> type) {
        return FOUND.get(type).computeIfAbsent(code, start -> new AssignedFields(type).from(start));
    }

    private Set<Field> from(Executable start) {
        Class<?> result = start instanceof Method method ? method.getReturnType() : void.class;
        String name = start instanceof Method ? start.getName() : "<init>";
        String descriptor =
                MethodType.methodType(result, start.getParameterTypes()).toMethodDescriptorString();
        follow(new Call(internalName(start.getDeclaringClass()), name + descriptor));
        return lineage.stream()
                .flatMap(type -> Arrays.stream(type.getDeclaredFields()))
                .filter(field -> field.getType().isPrimitive() && !Modifier.isStatic(field.getModifiers()))
                .filter(field -> assigned.contains(field.getName()))
                .collect(Collectors.toUnmodifiableSet());
    }

    private void follow(Call call) {
        if (!followed.add(call)) {
            return;
        }
        boolean mayBeInherited = !call.signature().startsWith("<")
                && lineage.stream().anyMatch(type -> internalName(type).equals(call.owner()));
        if (mayBeInherited) {
            lineage.forEach(type -> follow(new Call(internalName(type), call.signature())));
        }
        Body body = classes.computeIfAbsent(call.owner(), this::methodsOf).get(call.signature());
        if (body != null) {
            assigned.addAll(body.assigned());
            body.calls().stream().filter(this::isNear).forEach(this::follow);
        }
    }

    private boolean isNear(Call call) {
        String itsPackage = call.owner().substring(0, Math.max(0, call.owner().lastIndexOf('/')));
        return lineage.stream().anyMatch(type -> type.getPackageName().equals(itsPackage.replace('/', '.')));
    }

    /** Code that cannot be read assigns nothing, so the sender must give the field. */
    private Map<String, Body> methodsOf(String owner) {
        try (InputStream file = lineage.get(0).getResourceAsStream("/" + owner + ".class")) {
            return file == null ? Map.of() : new ClassFile(file.readAllBytes()).methods(owner);
        } catch (IOException unreadable) {
            return Map.of();
        }
    }

    private static String internalName(Class<?> type) {
        return type.getName().replace('.', '/');
    }

    /** The layout is that of the JVM specification, chapter 4. */
    private static final class ClassFile {
        private static final int UTF8 = 1;
        private static final int LONG = 5;
        private static final int DOUBLE = 6;
        private static final int STRING = 8;
        private static final int FIELD_REF = 9;
        private static final int METHOD_REF = 10;
        private static final int INTERFACE_METHOD_REF = 11;
        private static final int METHOD_HANDLE = 15;
        private static final int CALL_SITE = 18;

        private static final int LDC = 0x12;
        private static final int LDC_W = 0x13;
        private static final int ALOAD_0 = 0x2a;
        private static final int PUTFIELD = 0xb5;
        private static final int INVOKEVIRTUAL = 0xb6;
        private static final int INVOKEDYNAMIC = 0xba;
        private static final Set<Integer> PUSH_ZERO = Set.of(0x03, 0x09, 0x0b, 0x0e);

        private final DataInputStream in;
        private final int[] tags;
        private final int[] first;
        private final int[] second;
        private final String[] texts;

        ClassFile(byte[] file) throws IOException {
            in = new DataInputStream(new ByteArrayInputStream(file));
            in.skipNBytes(8);
            int count = in.readUnsignedShort();
            tags = new int[count];
            first = new int[count];
            second = new int[count];
            texts = new String[count];
            for (int i = 1; i < count; i += tags[i] == LONG || tags[i] == DOUBLE ? 2 : 1) {
                tags[i] = in.readUnsignedByte();
                switch (tags[i]) {
                    case UTF8 -> texts[i] = in.readUTF();
                    case LONG, DOUBLE -> in.skipNBytes(8);
                    case METHOD_HANDLE -> {
                        in.skipNBytes(1);
                        first[i] = in.readUnsignedShort();
                    }
                    case 7, STRING, 16, 19, 20 -> first[i] = in.readUnsignedShort();
                    case 3, 4, FIELD_REF, METHOD_REF, INTERFACE_METHOD_REF, 12, 17, CALL_SITE -> {
                        first[i] = in.readUnsignedShort();
                        second[i] = in.readUnsignedShort();
                    }
                    default -> throw new IOException("a constant of the unknown kind " + tags[i]);
                }
            }
        }

        Map<String, Body> methods(String owner) throws IOException {
            in.skipNBytes(6);
            in.skipNBytes(2L * in.readUnsignedShort());
            Map<String, Body> bodies = new HashMap<>();
            // Fields come first, and are laid out as methods are.
            readMembers(owner, bodies);
            readMembers(owner, bodies);
            return bodies;
        }

        private void readMembers(String owner, Map<String, Body> bodies) throws IOException {
            for (int members = in.readUnsignedShort(); members > 0; members--) {
                in.skipNBytes(2);
                String signature = texts[in.readUnsignedShort()] + texts[in.readUnsignedShort()];
                for (int attributes = in.readUnsignedShort(); attributes > 0; attributes--) {
                    boolean isCode = texts[in.readUnsignedShort()].equals("Code");
                    int left = in.readInt();
                    if (isCode) {
                        in.skipNBytes(4);
                        byte[] code = in.readNBytes(in.readInt());
                        bodies.put(signature, bodyOf(code, owner));
                        left -= 8 + code.length;
                    }
                    in.skipNBytes(left);
                }
            }
        }

        /** Bytes that only look like an instruction count too, if a constant of the right kind follows them. */
        private Body bodyOf(byte[] code, String owner) {
            Body body = new Body(new HashSet<>(), new HashSet<>());
            Set<String> strings = new HashSet<>();
            for (int at = 0; at + 2 < code.length; at++) {
                int opcode = code[at] & 0xff;
                int constant = opcode == LDC ? code[at + 1] & 0xff : (code[at + 1] & 0xff) << 8 | (code[at + 2] & 0xff);
                int tag = constant < tags.length ? tags[constant] : 0;
                if (opcode == PUTFIELD && tag == FIELD_REF && !assignsZero(code, at)) {
                    body.assigned().add(texts[first[second[constant]]]);
                } else if ((opcode == LDC || opcode == LDC_W) && tag == STRING) {
                    strings.add(texts[first[constant]]);
                } else if (opcode >= INVOKEVIRTUAL && opcode < INVOKEDYNAMIC && isMethod(tag)) {
                    body.calls().add(callOf(constant));
                } else if (opcode == INVOKEDYNAMIC && tag == CALL_SITE) {
                    body.calls().addAll(lambdasOf(owner));
                }
            }
            if (body.calls().stream().anyMatch(call -> call.owner().equals("java/lang/reflect/Field"))) {
                body.assigned().addAll(strings);
            }
            return body;
        }

        private static boolean assignsZero(byte[] code, int at) {
            return at >= 2 && code[at - 2] == ALOAD_0 && PUSH_ZERO.contains((int) code[at - 1]);
        }

        private static boolean isMethod(int tag) {
            return tag == METHOD_REF || tag == INTERFACE_METHOD_REF;
        }

        private List<Call> lambdasOf(String owner) {
            List<Call> calls = new ArrayList<>();
            for (int i = 1; i < tags.length; i++) {
                if (tags[i] == METHOD_HANDLE && isMethod(tags[first[i]])) {
                    calls.add(callOf(first[i]));
                }
            }
            calls.removeIf(call -> !call.owner().equals(owner));
            return calls;
        }

        private Call callOf(int method) {
            int nameAndType = second[method];
            return new Call(texts[first[first[method]]], texts[first[nameAndType]] + texts[second[nameAndType]]);
        }
    }
}
