package dev.tidewater.engine.wire;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** What each number means in today's code, for every type that some roots can hold. */
final class Numbering {
    /** One line of a file in formats/numbers: {@code type number meaning [retired]}. */
    record Entry(String type, String number, String meaning, boolean isRetired) {
        private static final String RETIRED = " retired";

        static final Comparator<Entry> ORDER = Comparator.comparing(Entry::type)
                .thenComparingInt(entry -> entry.number().length())
                .thenComparing(Entry::number)
                .thenComparing(Entry::toString);

        static Entry parse(String line) {
            boolean isRetired = line.endsWith(RETIRED);
            String[] words = line.substring(0, line.length() - (isRetired ? RETIRED.length() : 0))
                    .split(" ", 3);
            return new Entry(words[0], words[1], words[2], isRetired);
        }

        Entry retired() {
            return new Entry(type, number, meaning, true);
        }

        @Override
        public String toString() {
            return type + " " + number + " " + meaning + (isRetired ? RETIRED : "");
        }
    }

    private final Map<String, Class<?>> types = new TreeMap<>();
    private final List<Entry> entries = new ArrayList<>();

    Numbering(Collection<Class<?>> roots) {
        roots.forEach(this::visit);
    }

    /** By their names without packages, so that a class can be moved. */
    Map<String, Class<?>> types() {
        return types;
    }

    /** Says where the code gives a recorded number another meaning, or uses one that is retired. */
    List<String> conflictsWith(List<Entry> recorded) {
        List<String> conflicts = new ArrayList<>();
        for (Entry old : recorded) {
            for (Entry now : entries) {
                if (now.type().equals(old.type()) && !now.equals(old)) {
                    if (now.number().equals(old.number())) {
                        conflicts.add("'" + now + "' takes the number of '" + old + "'");
                    } else if (now.meaning().equals(old.meaning()) && !old.isRetired()) {
                        conflicts.add("'" + old + "' has been renumbered to " + now.number());
                    }
                }
            }
        }
        return conflicts;
    }

    /** All that was recorded, with what the code no longer has marked as retired, and all that is new. */
    List<Entry> addedTo(List<Entry> recorded) {
        TreeSet<Entry> all = new TreeSet<>(Entry.ORDER);
        all.addAll(entries);
        recorded.stream().filter(old -> !entries.contains(old)).forEach(old -> all.add(old.retired()));
        return List.copyOf(all);
    }

    static String nameOf(Type type) {
        if (type instanceof ParameterizedType generic) {
            return nameOf(generic.getRawType()) + "<" + nameOf(generic.getActualTypeArguments()[0]) + ">";
        }
        Class<?> plain = (Class<?>) type;
        return (plain.isMemberClass() ? nameOf(plain.getDeclaringClass()) + "." : "") + plain.getSimpleName();
    }

    /** In the order of their numbers. */
    static Stream<Class<?>> casesOf(Class<?> type) {
        return type.isRecord()
                ? Stream.of(type)
                : Stream.of(type.getPermittedSubclasses())
                        .flatMap(Numbering::casesOf)
                        .distinct()
                        .sorted(Comparator.comparingInt(
                                leaf -> leaf.getAnnotation(Case.class).value()));
    }

    /** A record's components, with those of an {@link Embedded} record in its place. */
    static Stream<RecordComponent> fieldsOf(Class<?> record) {
        return Stream.of(RecordShape.storedComponentsOf(record))
                .flatMap(it -> it.isAnnotationPresent(Embedded.class) ? fieldsOf(it.getType()) : Stream.of(it));
    }

    private void visit(Type type) {
        switch (type) {
            case ParameterizedType generic -> visit(generic.getActualTypeArguments()[0]);
            case Class<?> plain when plain.isEnum() && isNew(plain) -> visitEnum(plain);
            case Class<?> plain when plain.isRecord() && isNew(plain) -> visitRecord(plain);
            case Class<?> plain when plain.isInterface() && isNew(plain) -> visitChoice(plain);
            default -> {}
        }
    }

    private boolean isNew(Class<?> type) {
        Class<?> earlier = types.put(nameOf(type), type);
        if (earlier != null && earlier != type) {
            throw new AssertionError(type + " and " + earlier + " are both stored or sent, so they need two names");
        }
        return earlier == null;
    }

    private void visitEnum(Class<?> type) {
        for (java.lang.reflect.Field constant : type.getFields()) {
            if (constant.isEnumConstant()) {
                add(type, constant.getAnnotation(Case.class).value(), constant.getName());
            }
        }
    }

    private void visitRecord(Class<?> type) {
        for (RecordComponent component : fieldsOf(type).toList()) {
            String meaning = component.getName() + " " + nameOf(component.getGenericType());
            if (type.isAnnotationPresent(Inline.class)) {
                add(type, "inline", meaning);
            } else {
                Field field = component.getAnnotation(Field.class);
                add(type, field.value(), meaning + (field.optional() ? " optional" : ""));
                if (component.isAnnotationPresent(Packed.class)) {
                    add(type, component.getAnnotation(Packed.class).field(), component.getName() + "Packed byte[]");
                }
            }
            visit(component.getGenericType());
        }
    }

    private void visitChoice(Class<?> type) {
        casesOf(type).forEach(leaf -> {
            add(type, leaf.getAnnotation(Case.class).value(), nameOf(leaf));
            visit(leaf);
        });
    }

    private void add(Class<?> type, Object number, String meaning) {
        entries.add(new Entry(nameOf(type), number.toString(), meaning, false));
    }
}
