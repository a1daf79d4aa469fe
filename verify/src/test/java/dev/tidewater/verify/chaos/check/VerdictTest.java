package dev.tidewater.verify.chaos.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Named.named;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.tidewater.verify.chaos.Judge;
import dev.tidewater.verify.chaos.record.Entry;
import dev.tidewater.verify.chaos.record.Entry.Goal.Kind;
import dev.tidewater.verify.chaos.record.Entry.Outcome;
import dev.tidewater.verify.chaos.record.RecordFiles;
import dev.tidewater.verify.chaos.record.Recorder;
import dev.tidewater.verify.chaos.record.Resource;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Starts from the record of a faultless run of one meter, and doctors it in one way at a time. */
class VerdictTest {
    private static final long SECOND = 1_000_000_000;
    private static final String KEY = "m";
    private static final String BAD = "not json";
    private static final List<String> EVENTS = List.of(
            "{\"ts\":5,\"wh\":1,\"volts\":230}", "{\"ts\":5,\"wh\":2,\"volts\":100}", "{\"ts\":5,\"bill\":true}");

    private final List<Entry> ofPartition = new ArrayList<>();
    private final List<Entry> ofJob = new ArrayList<>();
    private final List<Entry.Result> results = new ArrayList<>();
    private final List<Entry.Notice> notices = new ArrayList<>();

    @TempDir
    Path directory;

    /** Event n is sent at 10n seconds, and its result comes a second later. */
    @BeforeEach
    void recordAFaultlessRun() {
        for (int offset = 0; offset < EVENTS.size(); offset++) {
            send(offset, EVENTS.get(offset));
            results.add(new Entry.Result((11 + 10 * offset) * SECOND, offset, KEY, stateAfter(offset + 1)));
        }
        send(3, BAD);
        ofPartition.add(new Entry.Reject(3, KEY, BAD, "why"));
        meterAfter(0, 1, 2).notices().forEach(notice -> notices.add(new Entry.Notice(0, KEY, notice)));
        read(1, 1, 0, false);
        read(12, 1, 1, false);
        read(22, 1, 1, true);
        read(32, 2, 3, false);
        ofJob.add(owners(new Entry.Tenure(1, 1, 0, 0, 10)));
        ofJob.add(owners(new Entry.Tenure(2, 2, 0, 0, 5), new Entry.Tenure(3, 1, 0, 5, 10)));
        ofJob.add(order(1, 2, 200, 4));
        ofJob.add(order(2, 3, 200, 3));
        ofJob.add(order(4, 5, 503, 0));
        ofJob.add(new Entry.Trespass(0, "node", "GET /v1/status", false, 401, ""));
        ofJob.add(new Entry.Trespass(0, "node", "POST /v1/rescale", true, 403, ""));
        ofJob.add(new Entry.Interregnum(15 * SECOND, 25 * SECOND));
        ofJob.add(new Entry.Goal(Kind.CONVERGENCE, "at rest", 0, null));
        ofJob.add(new Entry.Goal(Kind.TIDINESS, "trimmed", 0, null));
        health(0, 60, true, 0);
        sample(Resource.DISK_BYTES, minute -> Math.min(minute, 5) << 30);
    }

    @Test
    void aFaultlessRunPassesEveryChecker() throws IOException {
        assertThat(verdict().passed()).isTrue();
        assertThat(report()).doesNotContain("not exercised", "BROKEN");
    }

    @Test
    void aRunInWhichNoReadWasAnsweredDoesNotPass() throws IOException {
        ofPartition.removeIf(Entry.Read.class::isInstance);
        assertThat(verdict().passed()).isFalse();
    }

    @Test
    void whatARemedySaidThatItGaveUpIsExcused() throws IOException {
        send(4, EVENTS.getFirst());
        ofPartition.add(new Entry.GivenUp(4, 5));
        repeat(2, 2);
        assertThat(verdict().passed()).isTrue();
    }

    @Test
    void aStallIsNoFaultOfTheStatusIfThatSaysSoUntilItsLastMoments() throws IOException {
        health(61, 90, true, 7);
        health(91, 200, false, 7);
        health(201, 204, true, 7);
        assertThat(verdict().passed()).isTrue();
    }

    @Test
    void aHugeDeadLetterMayLoseItsEnd() throws IOException {
        rejectHuge(1_040_000, 2_000_000);
        assertThat(verdict().passed()).isTrue();
    }

    @ParameterizedTest(name = "{0} rejects {1}")
    @MethodSource("doctorings")
    void aDoctoredRecordBreaksItsPromise(String promise, Consumer<VerdictTest> doctor) throws IOException {
        doctor.accept(this);
        assertThat(verdict().passed()).isFalse();
        assertThat(report()).containsPattern(promise + " [a-z ]+BROKEN");
    }

    static Stream<Arguments> doctorings() {
        return Stream.of(
                breaks(
                        "P1",
                        "an acknowledged send that is lost",
                        t -> t.ofPartition.add(sent(9, Outcome.ACKNOWLEDGED, BAD))),
                breaks("P1", "a failed send that is there", t -> t.ofPartition.add(sent(3, Outcome.FAILED, BAD))),
                breaks("P1", "a send that was changed", t -> t.ofPartition.add(sent(3, Outcome.UNKNOWN, "other"))),
                breaks("P1", "a lost event", t -> t.showAsSecondResult(0, 2)),
                breaks("P1", "a doubled event", t -> t.showAsSecondResult(0, 0)),
                breaks("P1", "an event that no result covers", t -> t.results.removeLast()),
                breaks("P1", "a repeated result", t -> t.results.add(t.results.getLast())),
                breaks("P1", "a result from nowhere", t -> t.results.add(new Entry.Result(0, 9, "x", stateAfter(1)))),
                breaks("P1", "a result that is not JSON", t -> t.results.add(new Entry.Result(0, 9, KEY, BAD))),
                breaks("P1", "a missing notice", t -> t.notices.removeFirst()),
                breaks("P1", "a repeated notice", t -> t.notices.add(t.notices.getLast())),
                breaks("P1", "a bill that lost history", VerdictTest::spoilBill),
                breaks("P1", "a notice from nowhere", t -> t.notices.add(new Entry.Notice(9, KEY, "{}"))),
                breaks("P1", "a missing reject", t -> t.send(4, BAD)),
                breaks("P1", "a repeated reject", t -> t.ofPartition.add(new Entry.Reject(3, KEY, BAD, "why"))),
                breaks("P1", "a good record rejected", t -> t.ofPartition.add(new Entry.Reject(0, KEY, BAD, "why"))),
                breaks("P1", "a reject with another value", t -> {
                    t.send(4, BAD);
                    t.ofPartition.add(new Entry.Reject(4, KEY, "other", "why"));
                }),
                breaks("P1", "a reject that is cut too short", t -> t.rejectHuge(1000, 2_000_000)),
                breaks("P1", "a reject that is cut and does not say so", t -> t.rejectHuge(1_040_000, 1_040_000)),
                breaks("P1", "a remedy that skips more than it said", t -> {
                    t.send(4, EVENTS.getFirst());
                    t.send(5, EVENTS.getFirst());
                    t.ofPartition.add(new Entry.GivenUp(4, 5));
                }),
                breaks("P1", "a remedy that skips less than it said", t -> t.ofPartition.add(new Entry.GivenUp(2, 3))),
                breaks("P14", "a stalled job that is called healthy", t -> t.health(61, 100, true, 7)),
                breaks("P14", "a stall that the status forgets", t -> {
                    t.health(61, 100, false, 7);
                    t.health(101, 110, true, 7);
                }),
                breaks(
                        "P15",
                        "a job that does not block",
                        t -> t.ofJob.add(new Entry.Goal(Kind.OPERATIONS, "x", 0, "healthy"))),
                breaks("P15", "a remedy that repeats more than it said", t -> t.repeat(3, 2)),
                breaks("P15", "a remedy that repeats in another topic", t -> {
                    t.repeat(0, 2);
                    t.ofJob.add(new Entry.Repeat("usage", 0, 9));
                }),
                breaks("P2", "swapped events", t -> t.showAsSecondResult(1, 0)),
                breaks("P2", "swapped results", t -> Collections.swap(t.results, 0, 1)),
                breaks("P2", "swapped notices", t -> Collections.swap(t.notices, 0, 1)),
                breaks("P3", "going back from a result", t -> t.read(23, 1, 1, false)),
                breaks("P3", "going back from a stale read", t -> {
                    t.read(13, 1, 2, true);
                    t.read(15, 1, 1, false);
                }),
                breaks("P3", "a known meter that is absent", t -> t.read(14, 1, 0, false)),
                breaks("P3", "the state of another offset", t -> t.answer(200, 2, stateAfter(1))),
                breaks("P3", "absence at a later offset", t -> t.answer(404, 1, "")),
                breaks("P3", "an offset beyond the input", t -> t.answer(200, 5, stateAfter(3))),
                breaks("P3", "an internal error", t -> t.answer(500, -1, "")),
                breaks("P4", "an epoch with two owners", t -> t.ofJob.add(owners(new Entry.Tenure(1, 7, 0, 0, 10)))),
                breaks(
                        "P4",
                        "ranges that overlap",
                        t -> t.ofJob.add(owners(new Entry.Tenure(8, 1, 0, 0, 6), new Entry.Tenure(9, 2, 0, 5, 10)))),
                breaks("P4", "an event in two epochs", t -> t.read(33, 3, 2, true)),
                breaks("P4", "an epoch that outlives its successor", t -> t.read(40, 1, 3, false)),
                breaks(
                        "P5",
                        "a move that never ends",
                        t -> t.ofJob.add(new Entry.Goal(Kind.CONVERGENCE, "x", 0, "stuck"))),
                breaks("P5", "a run that was cut short", t -> t.ofJob.removeIf(Entry.Goal.class::isInstance)),
                breaks("P5", "a crash", t -> t.ofJob.add(new Entry.Crash(0, "worker1", 70))),
                breaks(
                        "P6",
                        "results that wait for a controller",
                        t -> t.ofJob.add(new Entry.Interregnum(25 * SECOND, 30 * SECOND))),
                breaks(
                        "P6",
                        "results of only the first moments",
                        t -> t.ofJob.add(new Entry.Interregnum(19 * SECOND, 29 * SECOND))),
                breaks("P7", "garbage that stays", t -> t.ofJob.add(new Entry.Goal(Kind.TIDINESS, "x", 0, "kept"))),
                breaks("P7", "a leak", t -> t.sample(Resource.MEMORY_BYTES, minute -> (100 + 20 * minute) << 20)),
                breaks("P12", "two commands with one plan", t -> t.ofJob.add(order(1, 2, 200, 3))),
                breaks("P12", "a plan that was forgotten", t -> t.ofJob.add(order(6, 7, 200, 2))),
                breaks(
                        "P13",
                        "a reader whose command may take effect",
                        t -> t.ofJob.add(new Entry.Trespass(0, "n", "POST", true, 503, "no controller answers"))),
                breaks("P12", "an internal error", t -> t.ofJob.add(order(6, 7, 500, 0))),
                breaks(
                        "P13",
                        "a stranger who reads",
                        t -> t.ofJob.add(new Entry.Trespass(0, "n", "GET", false, 200, ""))),
                breaks(
                        "P13",
                        "a reader whose command is parsed",
                        t -> t.ofJob.add(new Entry.Trespass(0, "n", "POST", true, 400, ""))));
    }

    private static Entry.Order order(long startSecond, long endSecond, int code, long plan) {
        return new Entry.Order(startSecond * SECOND, endSecond * SECOND, "{}", code, plan);
    }

    private static Arguments breaks(String promise, String name, Consumer<VerdictTest> doctor) {
        return arguments(promise, named(name, doctor));
    }

    private void send(long offset, String value) {
        ofPartition.add(sent(offset, Outcome.ACKNOWLEDGED, value));
        ofPartition.add(new Entry.Input(offset, offset, KEY, value));
    }

    private static Entry.Sent sent(long id, Outcome outcome, String value) {
        return new Entry.Sent(id, (10 + 10 * id) * SECOND, outcome, id, Entry.Sent.fingerprintOf(KEY, value));
    }

    private void read(long second, long epoch, int events, boolean stale) {
        int code = events == 0 ? 404 : 200;
        String body = events == 0 ? "" : stateAfter(events);
        ofPartition.add(
                new Entry.Read(second * SECOND, (second + 1) * SECOND, "node", KEY, stale, code, epoch, events, body));
    }

    private void answer(int code, long offset, String body) {
        ofPartition.add(new Entry.Read(50 * SECOND, 51 * SECOND, "node", KEY, true, code, 1, offset, body));
    }

    private void showAsSecondResult(int... events) {
        results.set(1, new Entry.Result(21 * SECOND, 1, KEY, textOf(meterAfter(events))));
    }

    /** A status each second, with no result meanwhile. */
    private void health(long fromSecond, long toSecond, boolean healthy, long waiting) {
        for (long second = fromSecond; second <= toSecond; second++) {
            ofJob.add(new Entry.Health(second * SECOND, healthy, List.of(waiting), List.of(3L)));
        }
    }

    private void repeat(int records, int announced) {
        ofJob.add(new Entry.Goal(Kind.OPERATIONS, "resumed", 0, null));
        ofJob.add(new Entry.MayRepeat("notices", announced));
        for (int offset = 0; offset < records; offset++) {
            ofJob.add(new Entry.Repeat("notices", 0, offset));
        }
    }

    private void rejectHuge(int keptBytes, int claimedBytes) {
        send(4, "x".repeat(2_000_000));
        ofPartition.add(new Entry.Reject(4, KEY, InputRules.keptOf("x".repeat(keptBytes), claimedBytes), "why"));
    }

    private void spoilBill() {
        notices.add(new Entry.Notice(1, KEY, notices.removeLast().value().replace("\"slots\":1", "\"slots\":0")));
    }

    private void sample(Resource resource, LongUnaryOperator useByMinute) {
        for (long minute = 0; minute < 30; minute++) {
            ofJob.add(new Entry.Sample(minute * 60 * SECOND, Map.of(resource, useByMinute.applyAsLong(minute))));
        }
    }

    private static Entry.Owners owners(Entry.Tenure... tenures) {
        return new Entry.Owners(0, List.of(tenures));
    }

    private static String stateAfter(int events) {
        return Usage.JSON
                .valueToTree(meterAfter(0, 1, 2).after(events).orElseThrow())
                .toString();
    }

    private static String textOf(Meter meter) {
        return Usage.JSON.valueToTree(meter.after(meter.events()).orElseThrow()).toString();
    }

    private static Meter meterAfter(int... events) {
        Meter meter = new Meter();
        for (int event : events) {
            meter.apply(
                    meter.events(),
                    InputRules.eventOf(KEY, EVENTS.get(event), 0, 1).orElseThrow());
        }
        return meter;
    }

    private Verdict verdict() throws IOException {
        try (Recorder recorder = new Recorder(directory)) {
            Stream.of(ofPartition, results, notices).flatMap(List::stream).forEach(entry -> recorder.add(0, entry));
            ofJob.forEach(recorder::add);
        }
        return Judge.verdictOn(new RecordFiles(directory));
    }

    private String report() throws IOException {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        verdict().print(new PrintStream(text));
        return text.toString();
    }
}
