package dev.tidewater.verify.chaos.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Named.named;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.tidewater.verify.chaos.Judge;
import dev.tidewater.verify.chaos.record.Entry;
import dev.tidewater.verify.chaos.record.Entry.Goal.Kind;
import dev.tidewater.verify.chaos.record.RecordFiles;
import dev.tidewater.verify.chaos.record.Recorder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Starts from a faultless record of the shop job that was worked out by hand, and doctors it in one way at a time. Here
 * {@code @20000} stands for a time so many milliseconds after a round one, and {@code #1} for a digest.
 */
class ShopVerdictTest {
    private static final long ORIGIN = 1_798_761_600_000L;
    private static final long A = 1_000_000_000;
    private static final long PRIME = 1_000_003;
    private static final Map<String, Long> DIGESTS = Map.of(
            "#2", A * PRIME + A + 4,
            "#3", (A * PRIME + A + 4) * PRIME + A,
            "#b", (A + 5) * PRIME + A + 5,
            "#s", (A * PRIME + A + 4) * PRIME + A + 5,
            "#t", ((A * PRIME + A + 4) * PRIME + A + 5) * PRIME + A);

    /** The first sets a timer for 20 s later, the second asks for a reminder, and the fifth is just late. */
    private static final List<String> ORDERS = List.of(
            "c1:@0 i1 1000000000",
            "c1:@100 i1 1000000004",
            "c1:garbage",
            "c2:@3000 i1 1000000005",
            "c1:@999 i1 1000000005",
            "c2:@90000 i2 1000000005");

    /** The first two are exactly a session's gap apart. */
    private static final List<String> VIEWS = List.of(
            ":@200 i1 2000000000", ":@1200 i1 3000000000", ":garbage", ":@90000 i2 4000000000", ":@0 i1 5000000000");

    private static final String BEFORE_THE_SAVEPOINT = """
            ledger:c1:1 1000000000 order @0 | 1
            ledger:c1:2 #2 order @100 | 1
            reminders:c1:2 set | 500
            stock:i1:c1 1 @0 1000000000 | 1 1000000000 0
            stock:i1:c1 2 @100 1000000004 | 2 #2 5
            """;

    private static final String AFTER_THE_SAVEPOINT = """
            ledger:c2:1 1000000005 order @3000 | 2
            ledger:c2:2 #b order @90000 | 2
            ledger:c1:3 #3 timer @20000 | 2
            reminders:c1:2 fired | 500 501
            stock:i1:c2 1 @3000 1000000005 | 3 #s 6
            stock:i1:c1 3 @20000 1000000000 | 4 #t 7
            stock:i2:c2 2 @90000 1000000005 | 1 1000000005 7
            bad-orders:c1:0 2 garbage
            late-orders:c1:0 4 @999 i1 1000000005
            bad-views::0 2 garbage
            late-views::0 4 @0 i1 5000000000
            tumbling:i1:@999 @0 2000000004
            tumbling:i1:@3999 @3000 1000000005
            tumbling:i1:@20999 @20000 1000000000
            sliding:i1:@999 @-2000 2000000000
            sliding:i1:@1999 @-1000 5000000000
            sliding:i1:@2999 @0 5000000000
            sliding:i1:@3999 @1000 3000000000
            sessions:i1:@1199 @200 2000000000
            sessions:i1:@2199 @1200 3000000000
            pairs:i1:@200 c1 1 2000000000
            pairs:i1:@200 c1 2 2000000000
            latest:i1:@0 c1 1 0
            latest:i1:@100 c1 2 0
            latest:i1:@3000 c2 1 3000000000
            latest:i1:@20000 c1 3 3000000000
            """;

    private static final String EXPORT = """
            {"type":"range","stage":"orders","partition":0,"offset":2}
            {"type":"value","stage":"orders","key":"c1","offset":2,"state":"account","value":"2 #2"}
            {"type":"entry","stage":"orders","key":"c1","offset":2,"state":"pending","at":"step","value":2}
            {"type":"entry","stage":"orders","key":"c1","offset":2,"state":"pending","at":"@20000 i1","value":1000000000}
            {"type":"timer","stage":"orders","key":"c1","offset":2,"domain":"event_time","at":@20000,"tag":"i1"}
            {"type":"timer","stage":"orders","key":"c1","offset":2,"domain":"processing_time","at":500,"tag":"2"}
            {"type":"value","stage":"stock","key":"i1","offset":9,"state":"sold","value":"2 #2"}
            """;

    /** Outputs come at 10 ns. */
    private final List<String> outputs = linesOf(BEFORE_THE_SAVEPOINT + AFTER_THE_SAVEPOINT);

    private final List<String> ofHeir = linesOf(AFTER_THE_SAVEPOINT);
    private final List<String> export = linesOf(EXPORT);
    private final List<Entry> ofJob = new ArrayList<>(List.of(
            new Entry.Subject("shop"),
            new Entry.Savepoint(5, "s"),
            new Entry.Heir(50, "s"),
            new Entry.Interregnum(0, 20),
            new Entry.Owners(0, List.of(new Entry.Tenure(1, 1, 0, 0, 10))),
            new Entry.Owners(60, List.of(new Entry.Tenure(1, 2, 0, 0, 10))),
            new Entry.Health(0, true, List.of(0L), List.of(0L)),
            new Entry.Goal(Kind.CONVERGENCE, "at rest", 0, null),
            new Entry.Goal(Kind.TIDINESS, "trimmed", 0, null)));

    @TempDir
    Path directory;

    @BeforeEach
    void readAFewTimes() {
        read(1, "account", "c1", 0, Map.of());
        read(3, "pending", "c1", 1, Map.of("step", "1", "@20000 i1", "1000000000"));
        read(5, "account", "c1", 6, Map.of("", "2 #2"));
        read(11, "account", "c1", 6, Map.of("", "3 #3"));
        read(11, "sold", "i1", 99, Map.of("", "4 #t"));
    }

    @Test
    void aFaultlessRunPassesEveryChecker() throws IOException {
        assertThat(report()).doesNotContain("not exercised", "BROKEN", "too little");
    }

    @Test
    void aRunInWhichNoJobStartedFromASavepointProvesTooLittle() throws IOException {
        ofJob.removeIf(Entry.Heir.class::isInstance);

        assertThat(report()).contains("This run proves too little: no job started from a savepoint");
    }

    @Test
    void outputsThatDidNotExpireFailTheRunWhoseAnswersAreStillJudged() throws IOException {
        ofJob.add(new Entry.Goal(Kind.OPERATIONS, "the outputs expire", 0, "ledger-0 grew"));

        assertThat(report()).containsPattern("P15 operations +BROKEN").containsPattern("P1 exactly once +held");
    }

    @ParameterizedTest(name = "{0} rejects {1}")
    @MethodSource({"doctoredOutputs", "doctoredReads", "doctoredSavepoints"})
    void aDoctoredRecordBreaksItsPromise(String promise, Consumer<ShopVerdictTest> doctor, String complaint)
            throws IOException {
        doctor.accept(this);
        assertThat(report()).containsPattern(promise + " [a-z ]+BROKEN.*(\n    .*)*" + complaint);
    }

    static Stream<Arguments> doctoredOutputs() {
        return Stream.of(
                breaks("P1", "a lost order", "came 0 times", t -> drop(t.outputs, "order @90000")),
                breaks("P1", "a timer that never fired", "came 0 times", t -> drop(t.outputs, "timer")),
                breaks("P1", "a timer that fired twice", "came 2 times", t -> repeat(t.outputs, "timer")),
                breaks("P1", "a wrong digest", "nothing calls", t -> change(t.outputs, "3 #3", "3 #2")),
                breaks("P1", "a lost late event", "came 0 times", t -> drop(t.outputs, "late-views")),
                breaks("P1", "a repeated dead letter", "came 2 times", t -> repeat(t.outputs, "bad-orders")),
                breaks("P2", "steps out of order", "came after", t -> delay(t.outputs, "order @0")),
                breaks("P6", "no results without controllers", "no new", t -> t.ofJob.add(new Entry.Interregnum(0, 9))),
                breaks("P9", "a lost window", "came 0 times", t -> drop(t.outputs, "sliding:i1:@1999")),
                breaks("P9", "a repeated pair", "came 2 times", t -> repeat(t.outputs, "pairs:i1:@200 c1 1")),
                breaks("P9", "a window that lacks a record", "nothing", t -> change(t.outputs, "2000000004", "4")),
                breaks(
                        "P9",
                        "a window closed early",
                        "nothing",
                        t -> t.outputs.add("tumbling:i2:@90999 @90000 1000000005")),
                breaks("P9", "windows out of order", "came after", t -> delay(t.outputs, "sessions:i1:@1199")),
                breaks("P9", "a lost reminder", "came 0 times", t -> drop(t.outputs, "fired")),
                breaks("P9", "an early reminder", "fired early", t -> change(t.outputs, "500 501", "500 499")),
                breaks(
                        "P9",
                        "a reminder of an abandoned call",
                        "not set so",
                        t -> change(t.outputs, "500 501", "400 501")),
                breaks(
                        "P9",
                        "reminders out of order",
                        "an earlier one",
                        t -> t.outputs.addFirst("reminders:c1:1 set | 9")),
                breaks("P9", "a sender's records swapped", "came after 3", t -> delay(t.outputs, "stock:i1:c1 1")),
                breaks("P9", "state that lost a record", "not follow", t -> change(t.outputs, "4 #t", "4 #s")),
                breaks("P9", "a record behind the watermark", "behind", t -> change(t.outputs, "#t 7", "#t @20000")),
                breaks("P9", "a watermark that went back", "below", t -> change(t.outputs, "#t 7", "#t 3")),
                breaks(
                        "P11",
                        "old code after new",
                        "older code",
                        t -> change(t.outputs, "order @0 | 1", "order @0 | 2")));
    }

    static Stream<Arguments> doctoredReads() {
        return Stream.of(
                breaks("P3", "a wrong value", "should show", t -> t.read(7, "account", "c1", 2, Map.of("", "2 #3"))),
                breaks(
                        "P3",
                        "a map that lacks an entry",
                        "should",
                        t -> t.read(7, "pending", "c1", 2, Map.of("step", "2"))),
                breaks("P3", "state behind its offset", "its offset", t -> t.read(0, "account", "c1", 1, Map.of())),
                breaks(
                        "P3",
                        "a timer ahead of its offset",
                        "its offset",
                        t -> t.read(7, "account", "c1", 5, Map.of("", "3 #3"))),
                breaks("P3", "a read behind a read", "went back", t -> t.read(7, "account", "c1", 0, Map.of())),
                breaks("P3", "a read behind an output", "went back", t -> t.read(11, "sold", "i2", 0, Map.of())),
                breaks(
                        "P3",
                        "state that no output had",
                        "should",
                        t -> t.read(11, "sold", "i1", 0, Map.of("", "5 #t"))),
                breaks(
                        "P4",
                        "an epoch that outlives its successor",
                        "its successor",
                        t -> t.ofJob.add(new Entry.StateRead(
                                0,
                                1,
                                "node",
                                "account",
                                List.of("c1"),
                                false,
                                200,
                                "",
                                List.of(new Entry.Answer("c1", 2, 0, Map.of()))))),
                breaks("P3", "a key left out", "its keys", t -> t.ofJob.add(unanswered(200))),
                breaks("P3", "an error that is no refusal", "neither", t -> t.ofJob.add(unanswered(500))));
    }

    static Stream<Arguments> doctoredSavepoints() {
        return Stream.of(
                breaks("P10", "a lost value", "at step 0", t -> drop(t.export, "account")),
                breaks("P10", "a lost entry", "and not", t -> drop(t.export, "@20000 i1")),
                breaks("P10", "a lost timer", "and not", t -> drop(t.export, "event_time")),
                breaks("P10", "a repeated cell", "twice", t -> repeat(t.export, "account")),
                breaks("P10", "a reminder for another time", "the reminders", t -> change(t.export, ":500", ":600")),
                breaks(
                        "P10",
                        "state of another offset",
                        "offset 1",
                        t -> change(t.export, "\"offset\":2", "\"offset\":1")),
                breaks(
                        "P10",
                        "a record in flight",
                        "for i1",
                        t -> change(t.export, "sold\",\"value\":\"2 #2", "sold\",\"value\":\"1 1000000000")),
                breaks("P10", "an old one", "shown before", t -> t.ofJob.add(new Entry.Savepoint(11, "s"))),
                breaks("P10", "one whose later stage is old", "lacks sale 2", t -> {
                    t.read(1, "sold", "i1", 0, Map.of("", "2 #2"));
                    drop(t.export, "sold");
                }),
                breaks("P10", "one that is gone", "not be exported", t -> t.ofJob.add(new Entry.Savepoint(6, "t"))),
                breaks("P10", "an heir that loses a reminder", "OWED", t -> drop(t.ofHeir, "fired")),
                breaks("P10", "an heir that loses a window", "OWED", t -> drop(t.ofHeir, "tumbling:i1:@999")),
                breaks(
                        "P10",
                        "an heir that repeats a step",
                        "PAID",
                        t -> t.ofHeir.addFirst("ledger:c1:2 #2 order @100 | 2")));
    }

    private static Arguments breaks(String promise, String how, String complaint, Consumer<ShopVerdictTest> doctor) {
        return arguments(promise, named(how, doctor), complaint);
    }

    private static void drop(List<String> lines, String part) {
        lines.removeIf(line -> line.contains(part));
    }

    private static void repeat(List<String> lines, String part) {
        lines.addAll(lines.stream().filter(line -> line.contains(part)).toList());
    }

    private static void delay(List<String> lines, String part) {
        lines.sort(Comparator.comparing(line -> line.contains(part)));
    }

    private static void change(List<String> lines, String from, String to) {
        lines.replaceAll(line -> line.replace(from, to));
    }

    private static Entry.StateRead unanswered(int code) {
        return new Entry.StateRead(0, 1, "node", "account", List.of("c1"), false, code, "", List.of());
    }

    private void read(long nanos, String state, String key, long offset, Map<String, String> cells) {
        Map<String, String> spelled = new HashMap<>();
        cells.forEach((at, value) -> spelled.put(spell(at), spell(value)));
        List<Entry.Answer> answers = List.of(new Entry.Answer(key, 1, offset, spelled));
        ofJob.add(new Entry.StateRead(nanos, nanos + 1, "node", state, List.of(key), false, 200, "", answers));
    }

    private String report() throws IOException {
        try (Recorder recorder = new Recorder(directory)) {
            recordInput(recorder, 0, ORDERS);
            recordInput(recorder, 1, VIEWS);
            outputs.forEach(line -> recorder.add(0, emitted(line)));
            ofHeir.forEach(line -> recorder.add(1, emitted(line)));
            recorder.add(
                    0,
                    new Entry.Export(
                            "s",
                            true,
                            export.stream().map(ShopVerdictTest::spell).toList()));
            ofJob.forEach(recorder::add);
        }
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        Judge.verdictOn(new RecordFiles(directory)).print(new PrintStream(text, true, UTF_8));
        return text.toString(UTF_8);
    }

    private static void recordInput(Recorder recorder, int partition, List<String> records) {
        for (int offset = 0; offset < records.size(); offset++) {
            String[] parts = spell(records.get(offset)).split(":", 2);
            int fingerprint = Entry.Sent.fingerprintOf(parts[0], parts[1]);
            recorder.add(partition, new Entry.Sent(offset, 1, Entry.Outcome.ACKNOWLEDGED, offset, fingerprint));
            recorder.add(partition, new Entry.Input(offset, offset, parts[0], parts[1]));
        }
    }

    private static Entry.Emitted emitted(String line) {
        String[] parts = spell(line).split(":", 3);
        return new Entry.Emitted(10, parts[0], parts[1], parts[2]);
    }

    private static String spell(String text) {
        String timed = Pattern.compile("@(-?[0-9]+)")
                .matcher(text)
                .replaceAll(time -> Long.toString(ORIGIN + Long.parseLong(time.group(1))));
        return Pattern.compile("#.").matcher(timed).replaceAll(name -> String.valueOf(DIGESTS.get(name.group())));
    }

    private static List<String> linesOf(String text) {
        return new ArrayList<>(text.lines().toList());
    }
}
