package dev.tidewater.node.setup;

import dev.tidewater.engine.controller.starts.StartAt;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads offsets as Kafka's tools print them and as people save them. Under a header, columns go by their names, which covers the
 * tables of {@code kafka-consumer-groups}. Without one, a line is a topic, a partition and an offset, perhaps after a group.
 */
public final class OffsetsFile {
    /** No topic's name has any of these. */
    private static final Pattern SEPARATOR = Pattern.compile("[,;|\\t]");

    private static final String BLANKS = "\\h+";
    private static final String OUTSIDE_QUOTES = "(?=(?:[^\"]*+\"[^\"]*+\")*+[^\"]*+$)";

    /** As {@code kafka-get-offsets} prints it. */
    private static final Pattern WITH_COLONS = Pattern.compile("([^:\\s]+):(\\d+):(\\d+)");

    /** What the tools print around a table, comments, and rows with nothing in them. */
    private static final Pattern REMARK = Pattern.compile("#.*|Consumer group '.*|Warning: .*|sep=.|[-+=,;|\"\\h]*");

    /** The first that a header has is the one that counts, and LOG-END-OFFSET is none of them. */
    private static final List<String> OFFSET_COLUMNS = List.of("NEW-OFFSET", "CURRENT-OFFSET", "OFFSET");

    /** @param saved -1 if there is no such column */
    private record Columns(int topic, int partition, int offset, int saved, int count, boolean endsInFreeText) {}

    private final Path file;
    private final Map<String, List<StartAt.Offset>> byTopic = new TreeMap<>();
    private Optional<Columns> header = Optional.empty();

    /** The header's goes for all its rows, so that neither an empty cell nor a comma within a number shifts a column. */
    private String headersSeparator = BLANKS;

    private int lineNumber;

    private OffsetsFile(Path file) {
        this.file = file;
    }

    /** @throws IOException with the line that is wrong, and how */
    public static Map<String, List<StartAt.Offset>> read(Path file) throws IOException {
        List<String> lines;
        try {
            lines = Files.readAllLines(file);
        } catch (CharacterCodingException e) {
            throw new IOException(file + " is not UTF-8; save it as that", e);
        } catch (IOException e) {
            throw new IOException("cannot read the offsets in " + file + ": " + e, e);
        }
        return new OffsetsFile(file)
                .parse(lines.stream()
                        .map(line -> line.replace("\uFEFF", "").strip())
                        .toList());
    }

    private Map<String, List<StartAt.Offset>> parse(List<String> lines) throws IOException {
        boolean hasHeader = lines.stream().anyMatch(line -> headerIn(line).isPresent());
        for (String line : lines) {
            lineNumber++;
            if (REMARK.matcher(line).matches()) {
                continue;
            }
            if (headerIn(line).isPresent()) {
                header = headerIn(line);
                headersSeparator = separatorOf(line);
            } else if (header.isPresent()) {
                add(fieldsOf(line, headersSeparator), header.get());
            } else if (!hasHeader) {
                addPlain(fieldsOf(line, separatorOf(line)));
            }
        }
        return byTopic;
    }

    /** Several tabs in a row only align columns, as blanks do. */
    private static String separatorOf(String line) {
        return SEPARATOR
                .matcher(line)
                .results()
                .map(MatchResult::group)
                .findFirst()
                .filter(first -> !(first.isBlank() && line.contains("\t\t")))
                .map(Pattern::quote)
                .orElse(BLANKS);
    }

    private static List<String> fieldsOf(String line, String separator) {
        Matcher colons = WITH_COLONS.matcher(line);
        return colons.matches()
                ? List.of(colons.group(1), colons.group(2), colons.group(3))
                : Stream.of(line.split(separator + OUTSIDE_QUOTES, -1))
                        .map(field -> field.replaceAll("^[\\h\"]+|[\\h\"]+$", ""))
                        .toList();
    }

    private static Optional<Columns> headerIn(String line) {
        List<String> names = fieldsOf(line, separatorOf(line)).stream()
                .map(name -> name.toUpperCase(Locale.ROOT).replace('_', '-'))
                .toList();
        return OFFSET_COLUMNS.stream()
                .filter(names::contains)
                .findFirst()
                .filter(_ -> names.contains("TOPIC") && names.contains("PARTITION"))
                .map(offset -> new Columns(
                        names.indexOf("TOPIC"),
                        names.indexOf("PARTITION"),
                        names.indexOf(offset),
                        names.indexOf("SAVED-OFFSET"),
                        names.size(),
                        names.getLast().equals("CLIENT-ID")));
    }

    private void addPlain(List<String> all) throws IOException {
        List<String> fields =
                all.reversed().stream().dropWhile(String::isEmpty).toList().reversed();
        boolean hasGroup = fields.size() == 4 && !fields.get(1).matches("\\d+");
        if (fields.size() != 3 && !hasGroup) {
            throw wrong(
                    "expected TOPIC,PARTITION,OFFSET, or a table whose header has TOPIC, PARTITION and OFFSET or CURRENT-OFFSET");
        }
        add(hasGroup ? fields.subList(1, 4) : fields, new Columns(0, 1, 2, -1, 3, false));
    }

    private void add(List<String> fields, Columns columns) throws IOException {
        if (fields.size() > columns.count() && !fields.get(columns.count()).isEmpty() && !columns.endsInFreeText()) {
            throw wrong("it has more columns than the header; look for a blank or a comma within a name or a number");
        }
        if (fields.size()
                <= IntStream.of(columns.topic(), columns.partition(), columns.offset(), columns.saved())
                        .max()
                        .orElseThrow()) {
            throw wrong("it has fewer columns than the header");
        }
        // A group that has committed nothing there, or a member with no partitions.
        if (fields.get(columns.offset()).equals("-")) {
            return;
        }
        StartAt.Offset offset = new StartAt.Offset(
                (int) number(fields.get(columns.partition()), "partition", 9),
                number(fields.get(columns.offset()), "offset", 18),
                columns.saved() < 0
                        ? Optional.empty()
                        : Optional.of(number(fields.get(columns.saved()), "saved offset", 18)));
        List<StartAt.Offset> ofTopic = byTopic.computeIfAbsent(fields.get(columns.topic()), _ -> new ArrayList<>());
        if (ofTopic.stream()
                .anyMatch(other ->
                        other.partition() == offset.partition() && other.saved().equals(offset.saved()))) {
            throw wrong("this partition has an offset already. If the file has several groups, keep the lines of one");
        }
        ofTopic.add(offset);
    }

    private long number(String text, String what, int mostDigits) throws IOException {
        if (!text.matches("\\d{1," + mostDigits + "}")) {
            throw wrong("the " + what + " is '" + text + "'; write it with digits alone");
        }
        return Long.parseLong(text);
    }

    private IOException wrong(String why) {
        return new IOException(file + ":" + lineNumber + ": " + why);
    }
}
