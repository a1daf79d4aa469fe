package dev.tidewater.api.spi;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The {@linkplain Codec#format format} of a {@linkplain Codecs#record record's codec}, which the engine compares at an upgrade. A
 * job has no need of this class.
 *
 * <p>Such a format lists every type in the record, so two versions can be compared with the code of neither. In {@code
 * record/1[record(id:long,tags:1);list(element:String)]}, the number is the place of another type in the list.
 *
 * <p>Other codecs {@linkplain Codec#describeFields describe their fields} in the same notation. An {@code object} knows its
 * fields by their names, and a {@code message} by their numbers, as in {@code message(1=id:long)}. A field in a oneof has that
 * one's name after its own, as in {@code 1=card=payment:long}. A repeated message may have {@code %list} or {@code %map} there. The {@code constants} of an enum that is stored by number may come and
 * go, but keep their numbers. The type {@code any} is not checked.
 */
public final class RecordFormat {
    /** Comes between a description and a second one of the same type that says more. That counts only if both versions have one. */
    public static final String IN_DETAIL = " in detail ";

    /** Comes before a type in {@link Codec#describeValues}. */
    public static final String NEVER_NULL = "primitive-";

    /** Begins a description, which a square bracket ends. */
    public static final String START = "record/1[";

    private static final Pattern DESCRIPTION = Pattern.compile(Pattern.quote(START) + "([^]]*)]");
    private static final Pattern DETAILS = Pattern.compile(IN_DETAIL + DESCRIPTION.pattern());
    private static final String ROOT = "value";
    private static final String ANY = "any";
    private static final String CONSTANTS = "constants";
    private static final Pattern ALL_CONSTANTS = Pattern.compile("(?<=[\\[;]" + CONSTANTS + "\\()[^)]*");
    private static final String LIST_MARK = "%list";
    private static final String MAP_MARK = "%map";
    private static final Pattern ALL_MARKS = Pattern.compile("=(" + LIST_MARK + "|" + MAP_MARK + ")(?=:)");
    private static final Set<String> WITH_FIELDS = Set.of("record", "object", "message");

    /** In each list, a type reads those before it. All but the first are of JSON and Protobuf. */
    private static final List<List<String>> WIDENINGS = List.of(
            List.of("byte", "short", "int", "long"),
            List.of("int", "long", "integer", "decimal"),
            List.of("int", "number", "decimal"),
            List.of("single", "number", "decimal"),
            List.of("enum", "text"),
            List.of("uint32", "uint64"),
            List.of("uint32", "long"),
            List.of("sint32", "sint64"));

    /**
     * A stored field that a reader does not have, and so erases when it writes the value again.
     *
     * @param path the names that lead to it, each after a dot
     * @param tellsApart whether it is part of a set's element or a map's key, two of which may differ in nothing else
     */
    public record LostField(String path, boolean tellsApart) {}

    /**
     * @param numbers for a message, the number of each field by its name; its members are known by their numbers
     * @param oneofs the name of the oneof that a field is in, or its mark, by its number
     */
    private record Definition(
            String label, Map<String, String> members, Map<String, String> numbers, Map<String, String> oneofs) {
        boolean holdsOnlyOneOf(String number, String other) {
            return oneofs.containsKey(number)
                    && !oneofs.get(number).startsWith("%")
                    && oneofs.get(number).equals(oneofs.get(other));
        }
    }

    private record Pair(String readerType, String storedType, boolean tellsApart) {}

    private final String[] reader;
    private final String[] stored;
    private final Set<Pair> compared = new HashSet<>();
    private final List<String> obstacles = new ArrayList<>();
    private final List<LostField> lost = new ArrayList<>();

    private RecordFormat(String reader, String stored) {
        this.reader = reader.split(";", -1);
        this.stored = stored.split(";", -1);
        compare(new Pair("0", "0", false), "");
    }

    /** Whether two formats differ in nothing but the types of records. Either may be that of a codec around a record's. */
    public static boolean areVersions(String one, String other) {
        return DESCRIPTION
                .matcher(comparable(one, other))
                .replaceAll(START)
                .equals(DESCRIPTION.matcher(comparable(other, one)).replaceAll(START));
    }

    /** Why a codec of one format cannot read what was stored in another {@linkplain #areVersions version}, if it cannot. */
    public static Optional<String> obstacle(String readerFormat, String storedFormat) {
        return comparisons(readerFormat, storedFormat)
                .flatMap(comparison -> comparison.obstacles.stream())
                .findFirst();
    }

    /** The fields of another {@linkplain #areVersions version} that a codec skips. That of a type which is used twice is listed once. */
    public static List<LostField> lostFields(String readerFormat, String storedFormat) {
        return comparisons(readerFormat, storedFormat)
                .flatMap(comparison -> comparison.lost.stream())
                .toList();
    }

    /** Whether two lists are those of one key. An enum that is stored by number may gain and lose constants even there. */
    public static boolean describeOneKey(String one, String other) {
        return bare(comparable(one, other)).equals(bare(comparable(other, one)))
                && obstacle(one, other).isEmpty();
    }

    private static String comparable(String format, String other) {
        return other.contains(IN_DETAIL) ? format : DETAILS.matcher(format).replaceAll("");
    }

    /** Earlier codecs wrote no marks. */
    private static String bare(String description) {
        return ALL_MARKS
                .matcher(ALL_CONSTANTS.matcher(description).replaceAll(""))
                .replaceAll("");
    }

    /** The top twelve bits of FNV-1a over the name's chars, after one more multiplication. This is stored: never change it. */
    public static int hashOfField(String name) {
        int hash = 0x811C9DC5;
        for (int i = 0; i < name.length(); i++) {
            hash = (hash ^ name.charAt(i)) * 0x01000193;
        }
        return (hash * 0x9E3779B1) >>> 20;
    }

    /** Whether a format has a field at a path, such as that of a {@link LostField}. */
    public static boolean hasField(String format, String path) {
        return DESCRIPTION.matcher(format).results().anyMatch(description -> {
            String[] listed = description.group(1).split(";", -1);
            Optional<String> type = Optional.of("0");
            for (String name : path.substring(1).split("[.]", -1)) {
                type = type.map(outer -> define(outer, listed).members().get(name));
            }
            return type.isPresent();
        });
    }

    private static Stream<RecordFormat> comparisons(String readerFormat, String storedFormat) {
        List<MatchResult> readers = DESCRIPTION
                .matcher(comparable(readerFormat, storedFormat))
                .results()
                .toList();
        List<MatchResult> writers = DESCRIPTION
                .matcher(comparable(storedFormat, readerFormat))
                .results()
                .toList();
        return IntStream.range(0, readers.size())
                .mapToObj(i ->
                        new RecordFormat(readers.get(i).group(1), writers.get(i).group(1)));
    }

    private void compare(Pair types, String path) {
        if (types.readerType().startsWith(NEVER_NULL) && !types.storedType().startsWith(NEVER_NULL)) {
            obstacles.add(ROOT + path + " is declared as a primitive, but may be stored as null; give it a boxed type");
        }
        Definition now = define(types.readerType().replace(NEVER_NULL, ""), reader);
        Definition then = define(types.storedType().replace(NEVER_NULL, ""), stored);
        if (now.label().equals(ANY) || then.label().equals(ANY) || !compared.add(types)) {
            return;
        }
        String where = ROOT + path;
        if (!now.label().equals(then.label())) {
            if (!isWider(now.label(), then.label())) {
                obstacles.add("%s is declared as %s, but stored as %s; put the new type in a field of a new %s"
                        .formatted(where, now.label(), then.label(), path.matches(".*[.][0-9]+") ? "number" : "name"));
            }
            return;
        }
        then.numbers().forEach((name, number) -> {
            if (!now.numbers().getOrDefault(name, number).equals(number)) {
                obstacles.add("%s.%s has the number %s, but is stored under %s; give it that number again"
                        .formatted(where, name, now.numbers().get(name), number));
            }
        });
        if (now.label().equals(CONSTANTS)) {
            return;
        }
        exclusion(now, then, where).ifPresent(obstacles::add);
        then.members().forEach((name, storedType) -> {
            if (now.label().equals("record")) {
                confusion(name, now, then, where).ifPresent(obstacles::add);
            }
            if (LIST_MARK.equals(then.oneofs().get(name))
                    && MAP_MARK.equals(now.oneofs().get(name))) {
                obstacles.add(
                        "%s.%s is declared as a map, which would drop repeats of a key, but stored as a list; put the map in a field of a new number"
                                .formatted(where, name));
            }
            String type = now.members().get(name);
            boolean tellsApart = types.tellsApart()
                    || now.label().equals("set")
                    || (now.label().equals("map") && name.equals("key"));
            if (type != null) {
                compare(new Pair(type, storedType, tellsApart), path + "." + name);
            } else if (WITH_FIELDS.contains(now.label())) {
                lost.add(new LostField(path + "." + name, tellsApart));
            } else {
                obstacles.add("%s may be stored as %s, which is gone; put it back".formatted(where, name));
            }
        });
    }

    /** A reader keeps only the last field of a oneof that it finds. */
    private static Optional<String> exclusion(Definition now, Definition then, String where) {
        List<Map.Entry<String, String>> moved = then.numbers().entrySet().stream()
                .filter(field -> now.oneofs().containsKey(field.getValue()))
                .toList();
        return moved.stream()
                .flatMap(one -> moved.stream()
                        .filter(other -> !other.equals(one)
                                && now.holdsOnlyOneOf(one.getValue(), other.getValue())
                                && !then.holdsOnlyOneOf(one.getValue(), other.getValue()))
                        .map(other ->
                                "%s.%s and %s.%s may both be stored, and a oneof would erase the first; leave them as they were"
                                        .formatted(where, one.getKey(), where, other.getKey())))
                .findFirst();
    }

    private static boolean isWider(String now, String then) {
        return WIDENINGS.stream().anyMatch(types -> types.contains(then) && types.indexOf(now) > types.indexOf(then));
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
                .filter(other -> !other.equals(name) && hashOfField(other) == hashOfField(name))
                .findFirst();
    }

    private static Definition define(String type, String[] listed) {
        if (type.isEmpty() || !Character.isDigit(type.charAt(0))) {
            return new Definition(type, Map.of(), Map.of(), Map.of());
        }
        String[] words = listed[Integer.parseInt(type)].split("[(,)]", -1);
        Map<String, String> members = new TreeMap<>();
        Map<String, String> numbers = new TreeMap<>();
        Map<String, String> oneofs = new TreeMap<>();
        for (int i = 1; i < words.length; i++) {
            String[] nameAndType = (words[i] + ":").split(":", -1);
            String[] numberAndName = nameAndType[0].split("=", -1);
            if (!nameAndType[0].isEmpty()) {
                members.put(numberAndName[0], nameAndType[1]);
            }
            if (numberAndName.length > 1) {
                numbers.put(numberAndName[1], numberAndName[0]);
            }
            if (numberAndName.length > 2) {
                oneofs.put(numberAndName[0], numberAndName[2]);
            }
        }
        return new Definition(words[0], members, numbers, oneofs);
    }
}
