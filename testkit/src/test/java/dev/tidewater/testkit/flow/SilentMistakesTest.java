package dev.tidewater.testkit.flow;

import static dev.tidewater.testkit.flow.Rig.OUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.OnFailure;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.ProcessFunction;
import dev.tidewater.api.flow.Table;
import dev.tidewater.codecs.JsonCodec;
import dev.tidewater.testkit.Disruption;
import dev.tidewater.testkit.Input;
import dev.tidewater.testkit.JobHarness;
import java.nio.charset.StandardCharsets;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.LocalDate;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sound jobs that could get a wrong result with no error. */
class SilentMistakesTest {
    record Tags(Set<String> names) {}

    record SortedTags(SortedSet<String> names) {}

    @SuppressWarnings("NonApiType") // The declared type is what is tested.
    record Nested(List<Set<Tags>> all, LinkedHashSet<String> recent, SortedSet<String> down) {}

    record Days(Set<DayOfWeek> any, EnumSet<DayOfWeek> exact, Map<String, Set<DayOfWeek>> byName) {}

    record Visits(@JsonDeserialize(as = LinkedHashSet.class) Set<String> pages) {}

    /** Nothing needed its hash until it reached two branches. */
    static final class OddlyHashed {
        final String how;

        OddlyHashed(String how) {
            this.how = how;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof OddlyHashed odd && odd.how.equals(how);
        }

        @Override
        public int hashCode() {
            return switch (how) {
                case "throws" -> throw new UnsupportedOperationException();
                case "has a cycle" -> List.of(this).hashCode();
                default -> System.identityHashCode(how.toCharArray());
            };
        }
    }

    record Tree(Set<Tree> below, AtomicLong writes) {
        @Override
        public AtomicLong writes() {
            writes.incrementAndGet();
            return writes;
        }
    }

    record Price(double euros) {}

    record Reading(String name, Float one, double[] many) {}

    static final class Bill {
        long net = 100;
    }

    private static final ValueSpec<String> VALUE = new ValueSpec<>("value", Codecs.STRING);
    private static final MapSpec<String, String> MAP = new MapSpec<>("map", Codecs.STRING, Codecs.STRING);

    @Test
    void aJoinSeesTheRowsThatItsTableHadBeforeTheJobBegan() {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> pipeline.from(plain("left"))
                        .byKey()
                        .join("j", pipeline.table(plain("right")), (_, row) -> row.orElse("no row"))
                        .to(OUT));

        rig.harness.atOnce(() -> {
            IntStream.range(0, 5_000).forEach(i -> rig.send("right", "k" + i, "row", 0));
            rig.send("left", "k4999", "order", 1);
        });

        List<String> results = rig.results();
        assertThat(results).containsExactly("k4999 row");
    }

    @Test
    void soDoesOneWhoseTableHasBeenJoinedOnTheWayToAnotherJoin() {
        Rig rig = new Rig(Disruption.NONE, pipeline -> {
            Table<String, String> customers = pipeline.table(plain("customers"));
            KeyedFlow<String, String> payments =
                    pipeline.from(plain("payments")).byKey();
            pipeline.from(plain("orders"))
                    .byKey()
                    .join("address", customers, (order, _) -> order)
                    .byKey(Codecs.STRING)
                    .join("paid", payments.asTable(), (_, row) -> "order with " + row.orElse("no payment"))
                    .to(OUT);
            payments.join("payer", customers, (_, row) -> "payment by " + row.orElse("nobody"))
                    .to(OUT);
        });

        rig.harness.atOnce(() -> {
            IntStream.range(0, 5_000).forEach(i -> rig.send("customers", "k" + i, "Ann", 0));
            rig.send("payments", "k4999", "card", 1).send("orders", "k4999", "order", 2);
        });

        assertThat(rig.results()).containsExactlyInAnyOrder("k4999 order with card", "k4999 payment by Ann");
    }

    @Test
    void aTimerIsRefusedIfItsTagWouldPassForAnOperatorsOrASweeps() {
        ValueSpec<String> seen = new ValueSpec<>("seen", Codecs.STRING);
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> pipeline.from(plain("left")
                                .deadLetters("bad")
                                .expiring(seen, Ttl.inProcessingTime(Duration.ofDays(1))))
                        .byKey()
                        .process("p", new ProcessFunction<String, String, String>() {
                            @Override
                            public void process(String key, String value, Context context, Consumer<String> out) {
                                context.timers().set(Timer.inProcessingTime(0).tagged(value));
                            }

                            @Override
                            public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {
                                out.accept(timer.tag());
                            }
                        })
                        .to(OUT));

        rig.send("left", "k", "\1a", 0).send("left", "k", "\2b", 0).send("left", "k", "c", 0);

        assertThat(rig.results()).containsExactly("k c");
        assertThat(rig.harness.takeRejects("bad")).hasSize(2);
    }

    @Test
    void twoTablesThatAreJoinedWithEachOtherDoNotWaitForEver() {
        Rig rig = new Rig(Disruption.NONE, pipeline -> {
            KeyedFlow<String, String> left = pipeline.from(plain("left")).byKey();
            KeyedFlow<String, String> right = pipeline.from(plain("right")).byKey();
            left.join("l", right.asTable(), (text, _) -> text).to(OUT);
            right.join("r", left.asTable(), (text, _) -> text).to(OUT);
        });

        rig.harness.atOnce(() -> rig.send("left", "k", "one", 0).send("right", "k", "two", 0));

        assertThat(rig.results()).containsExactlyInAnyOrder("k one", "k two");
    }

    @Test
    void aKeyWithHalfASurrogatePairIsNotCountedWithAnother() {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> pipeline.from(plain("left").deadLetters("bad"))
                        .keyBy(text -> text.substring(0, 4), Codecs.STRING, Codecs.STRING)
                        .aggregate("count", Aggregate.count())
                        .map(String::valueOf)
                        .to(OUT));

        rig.send("left", "ann", "why?", 0).send("left", "ann", "why😀", 0).send("left", "ann", "?😀?", 0);

        assertThat(rig.results()).containsExactly("why? 1", "?😀? 1");
        assertThat(rig.harness.takeRejects("bad")).hasSize(1);
    }

    @Test
    void equalSetsAreOneKeyInJson() {
        Codec<Tags> codec = JsonCodec.of(Tags.class);
        byte[] one = codec.encode(new Tags(new LinkedHashSet<>(List.of("a", "b"))));
        byte[] other = codec.encode(new Tags(new LinkedHashSet<>(List.of("b", "a"))));

        assertThat(one).isEqualTo(other);
    }

    @Test
    void onlyACodecThatSortsSetsHasAnotherFormatForKeys() {
        assertThat(JsonCodec.of(Tags.class).keyFormat()).isNotEqualTo("json");
        assertThat(JsonCodec.of(Tags.class).withUnsortedSets().keyFormat()).isEqualTo("json");
        assertThat(JsonCodec.of(SortedTags.class).keyFormat()).isEqualTo("json");
    }

    @Test
    void codeThatWouldNotFindUnsortedKeysIsRefusedAndToldWhatToAdd() {
        AtomicReference<Codec<Tags>> codec =
                new AtomicReference<>(JsonCodec.of(Tags.class).withUnsortedSets());
        JobHarness job = JobHarness.start(
                () -> plain("in")
                        .keeping(new MapSpec<>("tags", codec.get(), Codecs.LONG))
                        .process((_, _, _) -> {}),
                Disruption.MOVE);
        Input<String, String> in = job.input("in", Codecs.STRING, Codecs.STRING).send("ann", "");

        codec.set(JsonCodec.of(Tags.class));

        assertThatThrownBy(() -> in.send("ann", "").send("ann", "")).hasMessageContaining("add withUnsortedSets()");
    }

    @Test
    void setsAreSortedAtAnyDepthUnlessTheirTypeHasAnOrder() {
        LinkedHashSet<String> backwards = new LinkedHashSet<>(List.of("b", "a"));
        Set<Tags> tags = new LinkedHashSet<>(List.of(new Tags(Set.of("c")), new Tags(backwards)));

        byte[] json = JsonCodec.of(Nested.class)
                .encodeOutput(new Nested(List.of(tags), backwards, new TreeSet<>(backwards).descendingSet()));

        assertThat(new String(json, StandardCharsets.UTF_8).replace('"', '\''))
                .isEqualTo("{'all':[[{'names':['a','b']},{'names':['c']}]],'recent':['b','a'],'down':['b','a']}");
    }

    @Test
    void anEnumSetIsWrittenAsAnyOtherSetIs() {
        Codec<Days> codec = JsonCodec.of(Days.class);
        EnumSet<DayOfWeek> days = EnumSet.of(DayOfWeek.MONDAY, DayOfWeek.FRIDAY);
        Set<DayOfWeek> same = Set.copyOf(days);

        byte[] json = codec.encode(new Days(days, days, Map.of("a", days)));

        assertThat(json).isEqualTo(codec.encode(new Days(same, days, Map.of("a", same))));
        assertThat(new String(json, StandardCharsets.UTF_8)).contains("\"exact\":[\"MONDAY\",\"FRIDAY\"]");
    }

    @Test
    void setsWithinSetsDoNotDoubleTheWorkAtEachLevel() {
        AtomicLong writes = new AtomicLong();
        Tree tree = new Tree(Set.of(), writes);
        for (int depth = 0; depth < 16; depth++) {
            tree = new Tree(Set.of(tree), writes);
        }

        assertThat(JsonCodec.of(Tree.class).encodeOutput(tree)).isNotEmpty();

        assertThat(writes.get()).isBetween(17L, 17L * 17);
    }

    record Dates(
            @JsonSerialize(contentUsing = ToStringSerializer.class)
            Set<LocalDate> days) {}

    @Test
    void aSetWhoseElementsOnlyItsFieldCanWriteIsSortedToo() {
        Set<LocalDate> days = new LinkedHashSet<>(List.of(LocalDate.of(2026, 2, 1), LocalDate.of(2026, 1, 1)));

        byte[] json = JsonCodec.of(Dates.class).encodeOutput(new Dates(days));

        assertThat(json).asString(StandardCharsets.UTF_8).isEqualTo("{\"days\":[\"2026-01-01\",\"2026-02-01\"]}");
    }

    public static final class Site {
        @JsonIgnoreProperties("site")
        public Set<Device> devices = new LinkedHashSet<>();
    }

    public record Device(String name, Site site) {}

    @Test
    void soIsOneWhoseElementsPointBackAtItsHolder() {
        Site site = new Site();
        List.of("c", "a", "b").forEach(name -> site.devices.add(new Device(name, site)));

        byte[] json = JsonCodec.of(Site.class).encode(site);

        assertThat(json)
                .asString(StandardCharsets.UTF_8)
                .isEqualTo("{'devices':[{'name':'a'},{'name':'b'},{'name':'c'}]}".replace('\'', '"'));
    }

    @Test
    void aSetThatIsReadBackInOrderKeepsThatOrder() {
        Codec<Visits> codec = JsonCodec.of(Visits.class);

        byte[] json = codec.encode(new Visits(new LinkedHashSet<>(List.of("b", "c", "a"))));

        assertThat(codec.decode(json, 0, json.length).pages()).containsExactly("b", "c", "a");
    }

    @ParameterizedTest
    @ValueSource(strings = {"throws", "has a cycle", "hashes a copy"})
    void aRecordWithNoUsableHashReachesEveryBranch(String how) {
        Rig rig = new Rig(Disruption.NONE, pipeline -> {
            Flow<String, OddlyHashed> records = pipeline.from(plain("left")).map(OddlyHashed::new);
            records.map(_ -> "one").to(OUT);
            records.map(_ -> "two").to(OUT);
        });

        assertThat(rig.send("left", "k", how, 0).results()).containsExactly("k one", "k two");
    }

    @Test
    void aQuotedNanInAnInputIsABadRecord() {
        JobHarness job = JobHarness.start(() -> Job.reading("in", Codecs.STRING, JsonCodec.of(Price.class))
                .deadLetters("bad")
                .process((_, _, _) -> {}));

        job.input("in", Codecs.STRING, Codecs.STRING).send("ann", "{\"euros\":\"NaN\"}");

        int rejected = job.takeRejects("bad").size();
        assertThat(rejected).isOne();
    }

    @Test
    void stateMayHoldInfinityAndAnInputMayHaveItAsText() {
        Codec<Reading> codec = JsonCodec.of(Reading.class);
        byte[] text = codec.encode(new Reading("NaN", 1f, new double[0]));
        assertThat(codec.decodeInput(text, 0, text.length).name()).isEqualTo("NaN");

        for (Reading reading : List.of(
                new Reading("", Float.NaN, new double[0]),
                new Reading("", 1f, new double[] {Double.NEGATIVE_INFINITY}))) {
            byte[] bytes = codec.encode(reading);
            assertThat(codec.encode(codec.decode(bytes, 0, bytes.length))).isEqualTo(bytes);
            assertThatThrownBy(() -> codec.decodeInput(bytes, 0, bytes.length)).hasMessageContaining("NaN or infinite");
        }
    }

    @Test
    void noBranchGetsARecordThatAnotherHasChanged() {
        Rig rig = new Rig(Disruption.NONE, pipeline -> {
            Flow<String, StringBuilder> texts = pipeline.from(plain("left")).map(StringBuilder::new);
            texts.map(text -> text.append(" with tax").toString()).to(OUT);
            texts.map(StringBuilder::toString).to(OUT);
        });

        assertThatThrownBy(() -> rig.send("left", "k", "100", 0))
                .hasMessageContainingAll("one branch", "StringBuilder", "new object");
        assertThat(rig.results()).isEmpty();
    }

    @Test
    void aRecordThatABranchHasChangedIsNoDeadLetter() {
        Rig rig = new Rig(Disruption.NONE, pipeline -> {
            Flow<String, Bill> bills = pipeline.from(
                            plain("left").deadLetters("bad").onFailure(OnFailure.DEAD_LETTER))
                    .map(_ -> new Bill());
            bills.map(bill -> "" + ++bill.net).to(OUT);
            bills.map(bill -> "" + bill.net).to(OUT);
        });

        assertThatThrownBy(() -> rig.send("left", "k", "", 0)).hasMessageContainingAll("one branch", "transient");
        assertThat(rig.results()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"skips it", "rejects it", "wraps it at length", "skips anything", "rejects anything"})
    void norDoesAFunctionThatCatchesItsOwnFailuresHideThat(String how) {
        Rig rig = new Rig(Disruption.NONE, pipeline -> {
            Flow<String, Bill> bills = pipeline.from(
                            plain("left").deadLetters("bad").onFailure(OnFailure.DEAD_LETTER))
                    .byKey()
                    .<Bill>process("careful", (_, _, _, out) -> emitCarefully(how, () -> out.accept(new Bill())));
            bills.map(bill -> "" + ++bill.net).to(OUT);
            bills.map(bill -> "" + bill.net).to(OUT);
        });

        assertThatThrownBy(() -> rig.send("left", "k", "", 0)).hasStackTraceContaining("one branch");
        assertThat(rig.results()).isEmpty();
    }

    private static void emitCarefully(String how, Runnable emit) {
        if (how.equals("wraps it at length")) {
            try {
                emit.run();
            } catch (Throwable e) {
                throw new IllegalStateException("cannot bill " + "x".repeat(5_000), e);
            }
            return;
        }
        if (how.endsWith("anything")) {
            try {
                emit.run();
            } catch (Throwable e) {
                if (how.startsWith("rejects")) {
                    throw new BadRecordException("it cannot be billed");
                }
            }
            return;
        }
        try {
            emit.run();
        } catch (RuntimeException e) {
            if (how.equals("rejects it")) {
                throw new BadRecordException("it cannot be billed");
            }
        }
    }

    @Test
    void aChangeToAFieldIsSeenButTheLastBranchMayMakeOne() {
        assertThatThrownBy(() -> doublingABill(true).send("left", "k", "", 0)).hasMessageContaining("one branch");
        assertThat(doublingABill(false).send("left", "k", "", 0).results()).containsExactly("k 100", "k 200");
    }

    private static Rig doublingABill(boolean first) {
        return new Rig(Disruption.NONE, pipeline -> {
            Flow<String, List<Bill>> bills = pipeline.from(plain("left")).map(_ -> List.of(new Bill()));
            for (boolean doubles : List.of(first, !first)) {
                bills.map(list -> {
                            list.getFirst().net *= doubles ? 2 : 1;
                            return "" + list.getFirst().net;
                        })
                        .to(OUT);
            }
        });
    }

    @Test
    void aShortenedTimeToLiveHoldsForWhatIsWrittenAgain() {
        assertThat(seenTwoDaysAfterTheLifetimeBecameAnHour(Timer.Domain.PROCESSING_TIME))
                .isEqualTo("nothing nothing");
    }

    @Test
    void aShortenedTimeToLiveInEventTimeHoldsForWhatIsWrittenAgain() {
        String seen = seenTwoDaysAfterTheLifetimeBecameAnHour(Timer.Domain.EVENT_TIME);

        assertThat(seen).isEqualTo("nothing nothing");
    }

    @ParameterizedTest
    @CsvSource({
        "30, 10, 29, new new",
        "30, 10, 30, nothing nothing",
        "10, 30, 49, new new",
        "10, 30, 50, nothing nothing"
    })
    void aChangedTimeToLiveInEventTimeCountsFromTheLatestWrite(int before, int after, int readAt, String seen) {
        AtomicReference<Duration> lifetime = new AtomicReference<>(Duration.ofSeconds(before));
        JobHarness job = renewing(Timer.Domain.EVENT_TIME, lifetime, Duration.ofMinutes(1));
        Input<String, String> in = job.input("in", Codecs.STRING, Codecs.STRING);
        in.send("ann", "old", 20_000);
        lifetime.set(Duration.ofSeconds(after));
        in.send("bob", "has the job upgraded", 20_000);

        in.send("ann", "new", 15_000).send("ann", "newer", 1_000L * readAt);

        assertThat(job.take(OUT).getLast().getValue()).isEqualTo(seen);
    }

    @Test
    void theLongestTimeToLiveIsStoredWhole() {
        AtomicReference<Duration> lifetime =
                new AtomicReference<>(Duration.ofDays(365_001).minusMillis(1));
        JobHarness job = renewing(Timer.Domain.EVENT_TIME, lifetime, Duration.ofMinutes(1));
        Input<String, String> in = job.input("in", Codecs.STRING, Codecs.STRING);
        in.send("ann", "old", 20_000).send("bob", "old", 20_000);
        lifetime.set(Duration.ofSeconds(10));
        in.send("cat", "has the job upgraded", 20_000);
        in.send("ann", "new", 15_000).send("bob", "new", 15_000);
        job.take(OUT);

        in.send("ann", "", 29_999).send("bob", "", 30_000);

        assertThat(job.take(OUT)).extracting(Map.Entry::getValue).containsExactly("new new", "nothing nothing");
    }

    private static String seenTwoDaysAfterTheLifetimeBecameAnHour(Timer.Domain domain) {
        AtomicReference<Duration> lifetime = new AtomicReference<>(Duration.ofDays(30));
        JobHarness job = renewing(domain, lifetime, Duration.ZERO);
        Input<String, String> in = job.input("in", Codecs.STRING, Codecs.STRING);
        in.send("ann", "old");
        lifetime.set(Duration.ofHours(1));
        in.send("ann", "new");
        job.advance(Duration.ofDays(2));
        in.send("ann", "newer");
        return job.take(OUT).stream().map(Map.Entry::getValue).toList().getLast();
    }

    private static JobHarness renewing(Timer.Domain domain, AtomicReference<Duration> lifetime, Duration lateness) {
        return JobHarness.start(
                () -> plain("in")
                        .eventTime(EventTime.ofRecords(lateness))
                        .expiring(VALUE, new Ttl(domain, lifetime.get()))
                        .expiring(MAP, new Ttl(domain, lifetime.get()))
                        .writing(OUT)
                        .process((key, text, context) -> {
                            String entry = context.state(MAP).getOrDefault("entry", "nothing");
                            context.emit(OUT, key, context.state(VALUE).orElse("nothing") + " " + entry);
                            context.state(VALUE).set(text);
                            context.state(MAP).put("entry", text);
                        }),
                Disruption.MOVE);
    }

    private static Stage.Builder<String, String> plain(String topic) {
        return Job.reading(topic, Codecs.STRING, Codecs.STRING);
    }
}
