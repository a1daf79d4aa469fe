package dev.tidewater.api;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * The {@linkplain Codec#format format} of a {@linkplain Codecs#record record's codec}, which the engine compares at an upgrade. A
 * job has no need of this class.
 *
 * <p>Such a format lists every type in the record, so two versions can be compared with the code of neither. In {@code
 * record/1[record(id:long,tags:1);list(element:String)]}, the number is the place of another type in the list.
 */
public final class RecordFormat {
    private static final String START = "record/1[";
    private static final Pattern DESCRIPTION = Pattern.compile(Pattern.quote(START) + "([^]]*)]");
    private static final List<String> INTEGERS = List.of("byte", "short", "int", "long");

    private record Definition(String label, Map<String, String> members) {}

    private final String[] reader;
    private final String[] stored;
    private final Set<List<String>> compared = new HashSet<>();

    private RecordFormat(String reader, String stored) {
        this.reader = reader.split(";", -1);
        this.stored = stored.split(";", -1);
    }

    /** Whether two formats differ in nothing but the types of records. Either may be that of a codec around a record's. */
    public static boolean areVersions(String one, String other) {
        return DESCRIPTION
                .matcher(one)
                .replaceAll(START)
                .equals(DESCRIPTION.matcher(other).replaceAll(START));
    }

    /** Why a codec of one format cannot read what was stored in another {@linkplain #areVersions version}, if it cannot. */
    public static Optional<String> obstacle(String readerFormat, String storedFormat) {
        List<MatchResult> readers = DESCRIPTION.matcher(readerFormat).results().toList();
        List<MatchResult> writers = DESCRIPTION.matcher(storedFormat).results().toList();
        Optional<String> obstacle = Optional.empty();
        for (int i = 0; i < readers.size() && obstacle.isEmpty(); i++) {
            obstacle = new RecordFormat(readers.get(i).group(1), writers.get(i).group(1)).compare("0", "0", "value");
        }
        return obstacle;
    }

    static String describe(ValueType root) {
        List<ValueType> listed = new ArrayList<>(List.of(root));
        StringJoiner all = new StringJoiner(";", START, "]");
        for (int i = 0; i < listed.size(); i++) {
            ValueType type = listed.get(i);
            StringJoiner members = new StringJoiner(",", type.label() + "(", ")");
            new TreeMap<>(type.members())
                    .forEach((name, member) ->
                            members.add(type.kind() == WireKind.ENUM ? name : name + ":" + refer(member, listed)));
            all.add(members.toString());
        }
        return all.toString();
    }

    private static String refer(ValueType type, List<ValueType> listed) {
        if (type instanceof Primitive || type instanceof Scalars.Scalar) {
            return type.label();
        }
        if (!listed.contains(type)) {
            listed.add(type);
        }
        return Integer.toString(listed.indexOf(type));
    }

    private Optional<String> compare(String readerType, String storedType, String path) {
        if (!compared.add(List.of(readerType, storedType))) {
            return Optional.empty();
        }
        Definition now = define(readerType, reader);
        Definition then = define(storedType, stored);
        boolean isWider =
                INTEGERS.contains(then.label()) && INTEGERS.indexOf(now.label()) > INTEGERS.indexOf(then.label());
        if (!now.label().equals(then.label()) && !isWider) {
            return Optional.of("%s is declared as %s, but stored as %s; put the new type in a field of a new name"
                    .formatted(path, now.label(), then.label()));
        }
        for (Map.Entry<String, String> member : then.members().entrySet()) {
            String name = member.getKey();
            String type = now.members().get(name);
            Optional<String> obstacle = Optional.empty();
            if (now.label().equals("record")) {
                obstacle = confusion(name, now, then, path);
            } else if (type == null) {
                obstacle = Optional.of("%s may be stored as %s, which is gone; put it back".formatted(path, name));
            }
            if (obstacle.isEmpty() && type != null) {
                obstacle = compare(type, member.getValue(), path + "." + name);
            }
            if (obstacle.isPresent()) {
                return obstacle;
            }
        }
        return Optional.empty();
    }

    /** A field that was stored by its hash alone must not meet another field of that hash. */
    private static Optional<String> confusion(String name, Definition now, Definition then, String path) {
        if (namesake(name, then).isPresent()) {
            return Optional.empty();
        }
        return namesake(name, now)
                .map(added -> "the new field %s.%s has the same hash as the stored field %s; give it another name"
                        .formatted(path, added, name));
    }

    private static Optional<String> namesake(String name, Definition record) {
        return record.members().keySet().stream()
                .filter(other -> !other.equals(name) && FieldTag.hashOf(other) == FieldTag.hashOf(name))
                .findFirst();
    }

    private static Definition define(String type, String[] listed) {
        if (type.isEmpty() || !Character.isDigit(type.charAt(0))) {
            return new Definition(type, Map.of());
        }
        String[] words = listed[Integer.parseInt(type)].split("[(,)]", -1);
        Map<String, String> members = new TreeMap<>();
        for (int i = 1; i < words.length; i++) {
            String[] nameAndType = (words[i] + ":").split(":", -1);
            if (!nameAndType[0].isEmpty()) {
                members.put(nameAndType[0], nameAndType[1]);
            }
        }
        return new Definition(words[0], members);
    }
}
