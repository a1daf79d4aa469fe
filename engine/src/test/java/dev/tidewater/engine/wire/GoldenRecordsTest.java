package dev.tidewater.engine.wire;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.engine.controller.log.ControlRecord;
import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.time.ticks.Tick;
import dev.tidewater.engine.wire.Numbering.Entry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Holds every stored and wire record to two golden files of its type. The one in {@code numbers/} says what each number means,
 * or meant. The one in {@code samples/} has bytes of each record as it has ever been, with the value that each field must be read as.
 * {@code ./tidewater record-formats} adds to both, and never changes what they say.
 */
class GoldenRecordsTest {
    /** Samples of messages bear this version, whichever nodes speak, since it is their fields that must keep their meaning. */
    private static final WireFormat<Message> SAMPLED_MESSAGES = new WireFormat<>(Message.class, 8);

    private static final Map<Class<?>, WireFormat<?>> ROOTS = Map.of(
            Savepoint.class, Savepoint.FORMAT,
            JournalRecord.class, JournalRecord.FORMAT,
            ControlRecord.class, ControlRecord.FORMAT,
            Tick.class, Tick.FORMAT,
            Message.class, SAMPLED_MESSAGES);

    // Adds new fields and cases to the golden files. Off by default, since a test that rewrote them would pass any
    // change of format. Turn it on through ./tidewater record-formats, after adding one. No gain was measured. See
    // journal/decisions/numbered-fields.md.
    private static final boolean IS_RECORDING = Boolean.getBoolean("tidewater.record-formats");

    private static final Path GOLDEN =
            Path.of(System.getProperty("tidewater.home", ".."), "engine/src/test/resources/formats");

    private final Numbering numbering = new Numbering(ROOTS.keySet());

    record Before(@Field(1) long offset, @Field(2) long watermark) {}

    @Test
    void everyNumberKeepsItsMeaningAndAllOldBytesStillReadAsTheyDid() throws IOException {
        List<Entry> recorded = linesOf("numbers").stream().map(Entry::parse).toList();
        assertThat(numbering.conflictsWith(recorded))
                .as("A number keeps its meaning for ever, so take a new one. If you only renamed something, rename it"
                        + " in formats/numbers and formats/samples too")
                .isEmpty();

        List<Entry> numbers = numbering.addedTo(recorded);
        Set<String> samples = new TreeSet<>(linesOf("samples"));
        assertThat(samples.stream().flatMap(sample -> misreadings(sample, numbers).stream()))
                .as("A field that is added to a record must be an Optional, a List, or optional = true. Only a sample"
                        + " that no release can have written may be deleted from formats/samples")
                .isEmpty();

        List<String> newSamples = newSamples(samples);
        if (!IS_RECORDING) {
            assertThat(Stream.concat(numbers.stream().filter(it -> !recorded.contains(it)), newSamples.stream()))
                    .as("These are not in the golden files yet; run ./tidewater record-formats")
                    .isEmpty();
        } else {
            samples.addAll(newSamples);
            write("numbers", numbers.stream().map(Entry::toString));
            write("samples", samples.stream());
        }
    }

    @Test
    void aNumberCannotBeGivenAnotherMeaningEvenOnceItIsRetired() {
        Numbering code = new Numbering(List.of(Before.class));
        String type = Numbering.nameOf(Before.class);

        assertThat(code.conflictsWith(List.of(Entry.parse(type + " 1 offset long"))))
                .isEmpty();
        for (String recorded : List.of("1 watermark long", "1 offset int", "3 offset long", "1 offset long retired")) {
            assertThat(code.conflictsWith(List.of(Entry.parse(type + " " + recorded))))
                    .isNotEmpty();
        }
        assertThat(code.addedTo(List.of(Entry.parse(type + " 3 epoch long"))))
                .contains(Entry.parse(type + " 3 epoch long retired"));
    }

    /** Each would skip the other's problems, and so call a blocked job healthy. */
    @Test
    void nodesWithAndWithoutProblemCodesRefuseEachOthersMessages() {
        Message message = new Message.Evicted(1);

        assertThat(Message.FORMAT.encode(message))
                .as("the version, which a rolling upgrade must keep")
                .startsWith(9);
        assertThatThrownBy(() -> SAMPLED_MESSAGES.decode(Message.FORMAT.encode(message)))
                .isInstanceOf(MalformedException.class);
        assertThatThrownBy(() -> Message.FORMAT.decode(SAMPLED_MESSAGES.encode(message)))
                .isInstanceOf(MalformedException.class);
    }

    /** A sample is {@code type hex name=value...}. */
    private List<String> misreadings(String sample, List<Entry> numbers) {
        List<String> words = List.of(sample.split(" "));
        Class<?> type = numbering.types().get(words.getFirst());
        if (type == null) {
            return List.of();
        }
        Map<String, String> values;
        try {
            Object read = formatOf(type).decode(HexFormat.of().parseHex(words.get(1)));
            values = Samples.valuesOf(read);
            assertThat(Samples.valuesOf(formatOf(type).decode(formatOf(type).encode(read))))
                    .isEqualTo(values);
        } catch (MalformedException e) {
            return List.of(words.getFirst() + ": " + e.getMessage());
        }
        Set<String> retired = numbers.stream()
                .filter(Entry::isRetired)
                .map(entry -> entry.meaning().split(" ", 2)[0])
                .collect(toSet());
        List<String> wrong = new ArrayList<>();
        for (String expected : words.subList(2, words.size())) {
            String path = expected.split("=", 2)[0];
            boolean isGone =
                    !values.containsKey(path) && Stream.of(path.split("\\.")).anyMatch(retired::contains);
            if (!isGone && !expected.equals(path + "=" + values.get(path))) {
                wrong.add(words.getFirst() + ": " + expected + " is now read as " + values.get(path));
            }
        }
        return wrong;
    }

    /** One for each record that has a field which none of its samples shows. */
    private List<String> newSamples(Set<String> samples) {
        List<String> added = new ArrayList<>();
        numbering.types().forEach((name, type) -> {
            List<String> own =
                    samples.stream().filter(it -> it.startsWith(name + " ")).toList();
            if (type.isRecord() && (own.isEmpty() || !showsEveryField(String.join(" ", own), type))) {
                Object sample = Samples.of(type);
                added.add(name + " " + HexFormat.of().formatHex(formatOf(type).encode(sample))
                        + Samples.valuesOf(sample).entrySet().stream()
                                .map(value -> " " + value)
                                .collect(joining()));
            }
        });
        return added;
    }

    private static boolean showsEveryField(String samples, Class<?> record) {
        return Numbering.fieldsOf(record)
                .allMatch(
                        it -> samples.contains(" " + it.getName() + "=") || samples.contains(" " + it.getName() + "."));
    }

    @SuppressWarnings("unchecked") // It is only given what it decoded, or a sample of the type.
    private static WireFormat<Object> formatOf(Class<?> type) {
        return (WireFormat<Object>) ROOTS.entrySet().stream()
                .filter(root -> root.getKey().isAssignableFrom(type))
                .<WireFormat<?>>map(Map.Entry::getValue)
                .findFirst()
                .orElseGet(() -> new WireFormat<>(type, 0));
    }

    private static List<String> linesOf(String directory) throws IOException {
        List<String> lines = new ArrayList<>();
        try (Stream<Path> files = Files.list(GOLDEN.resolve(directory))) {
            for (Path file : files.sorted().toList()) {
                lines.addAll(Files.readAllLines(file));
            }
        }
        return lines;
    }

    /** Each line begins with its type, and goes to the file of that type's outermost class. */
    private static void write(String directory, Stream<String> lines) throws IOException {
        for (var file :
                lines.collect(groupingBy(line -> line.split("[ .]", 2)[0])).entrySet()) {
            Files.write(GOLDEN.resolve(directory).resolve(file.getKey() + ".txt"), file.getValue());
        }
    }
}
