package dev.tidewater.engine.storage.schema;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.spi.RecordFormat;
import dev.tidewater.engine.controller.log.SchemaHistory;
import dev.tidewater.engine.keyspace.KeyGroups;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.wire.ByteWriter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Upgrades that change the fields of stored values and keys. */
class FieldChangesTest {
    private static final String FROM_TO = "record/1[object(from:text,to:text)]";
    private static final String TO_FROM = "record/1[object(to:text,from:text)]";

    record Plain(long events) {}

    record Credited(long events, long credit) {}

    record Renamed(long events, long balance) {}

    /** Like the codecs for JSON and Protobuf, whose format is the same for every type. */
    private record Described(String format, String describeFields, UnaryOperator<String> spelling)
            implements Codec<String> {
        Described(String fields) {
            this("json", fields, text -> text);
        }

        @Override
        public byte[] encode(String value) {
            return Codecs.STRING.encode(spelling.apply(value));
        }

        @Override
        public String decode(byte[] bytes, int offset, int length) {
            return Codecs.STRING.decode(bytes, offset, length);
        }
    }

    /** Names no format, as a wrapper does when one of its parts names none. */
    private record Around(List<Codec<?>> parts) implements Codec<String> {
        @Override
        public byte[] encode(String value) {
            throw new UnsupportedOperationException();
        }

        @Override
        public String decode(byte[] bytes, int offset, int length) {
            throw new UnsupportedOperationException();
        }
    }

    @Test
    void aFieldIsRenamedOnlyIfTheOldNameIsGivenUp() {
        assertThat(obstacle(account(Renamed.class), account(Credited.class)))
                .contains("--abandon-state account.credit");
        assertThat(obstacle(account(Renamed.class, "account"), account(Credited.class)))
                .isNotEmpty();
        assertThat(obstacle(account(Renamed.class, "account.credit"), account(Credited.class)))
                .isEmpty();
    }

    @Test
    void oldCodeCannotReadAWriterThatAddedAFieldUnlessThatIsGivenUp() {
        JobSchema old = account(Plain.class);
        JobSchema added = account(Credited.class);

        assertThat(obstacle(added, old)).isEmpty();
        assertThat(obstacle(old, old, added)).contains("account.credit");
        // One plan can put both to work, in either order.
        assertThat(obstacle(old, added, old)).contains("account.credit");
        assertThat(obstacle(account(Plain.class, "account.credit"), old, added)).isEmpty();
    }

    @Test
    void aFieldThatWasGivenUpNeedNotBeNamedAgainAndCannotComeBack() {
        JobSchema[] writers = {account(Credited.class), account(Plain.class, "account.credit")};

        assertThat(obstacle(account(Renamed.class), writers)).isEmpty();
        assertThat(obstacle(account(Credited.class), writers)).contains("was given up");
        assertThat(obstacle(account(Credited.class, "account.credit"), writers)).contains("was given up");
    }

    @Test
    void aFieldThatAnEarlierBuildLetGoIsGoneAlready() {
        JobSchema plain = ofEarlierBuild(account(Plain.class));
        JobSchema credited = ofEarlierBuild(account(Credited.class));

        assertThat(obstacle(account(Plain.class), credited, plain)).isEmpty();
        assertThat(obstacle(account(Plain.class), plain, credited)).contains("account.credit");
        assertThat(obstacle(account(Plain.class), credited, plain, account(Credited.class)))
                .contains("account.credit");
    }

    @Test
    void codeThatOnlyLooksAtStateMayLackAField() {
        assertThat(Compatibility.ofDecoding(account(Plain.class), List.of(account(Credited.class))))
                .isEmpty();
    }

    @Test
    void aFieldThatTellsASetsElementsApartCannotBeGivenUp() {
        record Before(Plain last, Set<Credited> all) {}
        record After(Plain last, Set<Plain> all) {}

        assertThat(obstacle(account(After.class, "account.all.element.credit"), account(Before.class)))
                .contains("could read as equal");
    }

    @Test
    void aFieldOfTheRecordsBetweenStagesIsAddedFreelyButRenamedOnlyIfItIsGivenUp() {
        JobSchema plain = schemaOf(sending(Codecs.STRING, Codecs.record(Plain.class)));
        JobSchema credited = schemaOf(sending(Codecs.STRING, Codecs.record(Credited.class)));
        Job renamed = sending(Codecs.STRING, Codecs.record(Renamed.class));

        assertThat(obstacle(credited, plain)).isEmpty();
        assertThat(Compatibility.ofRecords(plain, credited)).isEmpty();
        assertThat(obstacle(schemaOf(renamed), credited)).contains("--abandon-state between.credit");
        assertThat(obstacle(schemaOf(renamed, "between.credit"), credited)).isEmpty();
    }

    @Test
    void theFieldsOfAKeyCannotChangeEvenInTheirOrder() {
        JobSchema stored = schemaOf(sending(new Described(FROM_TO), Codecs.LONG));

        assertThat(obstacle(stored, stored)).isEmpty();
        assertThat(obstacle(schemaOf(sending(new Described(TO_FROM), Codecs.LONG)), stored))
                .contains("would not be found");
        assertThat(obstacle(
                        keeping(new MapSpec<>("m", new Described(TO_FROM), Codecs.LONG)),
                        keeping(new MapSpec<>("m", new Described(FROM_TO), Codecs.LONG))))
                .contains("keys with the fields");
    }

    @Test
    void aKeysEnumThatIsStoredByNumberMayGainAConstantButNotRenumberOne() {
        Function<String, JobSchema> keyedBy = constants -> schemaOf(
                sending(new Described("record/1[message(1=tariff:1);constants(" + constants + ")]"), Codecs.LONG));
        JobSchema stored = keyedBy.apply("0=DAY:any,1=NIGHT:any");

        assertThat(obstacle(keyedBy.apply("0=DAY:any,1=NIGHT:any,2=PEAK:any"), stored))
                .isEmpty();
        assertThat(obstacle(keyedBy.apply("0=DAY:any,1=PEAK:any,2=NIGHT:any"), stored))
                .contains("would not be found");
    }

    @Test
    void whatHadNoDescriptionOfItsFieldsIsLeftToTheTrialOnceItIsVouchedFor() {
        JobSchema now = schemaOf(sending(new Described(FROM_TO), new Described(FROM_TO)));
        JobSchema then = schemaOf(sending(new Described(""), new Described("")));

        assertThat(obstacle(now, then)).contains("--same-fields between");
        assertThat(obstacle(now.withSameFields(List.of("between")), then)).isEmpty();
    }

    /** As a jar with an earlier build's codecs does. Nobody can tell whether it has every field. */
    @Test
    void codeThatDoesNotDescribeItsFieldsCannotFollowCodeThatDoes() {
        assertThat(obstacle(expiring(FROM_TO).withSameFields(List.of("sum.ttl")), expiring("")))
                .isEmpty();
        assertThat(obstacle(expiring(""), expiring(FROM_TO))).contains("does not describe the fields of sum.ttl");
        // An earlier build's controller drops the descriptions of the workers that it admits.
        assertThat(obstacle(ofEarlierBuild(expiring("")), expiring(FROM_TO))).isEmpty();
    }

    @Test
    void theTrialFindsAKeyThatIsNowEncodedDifferentlyAlthoughItsStateIsNotDeclared() {
        Codec<String> shouting = new Described("json", "", text -> text.toUpperCase(Locale.ROOT));

        assertThat(tryKey(shouting, Codecs.STRING.encode("ann"))).contains("encoded differently");
        assertThat(tryKey(Codecs.STRING, Codecs.STRING.encode("ann"))).isEmpty();
        assertThat(tryKey(Codecs.STRING, KeyGroups.keyOf(5))).isEmpty();
    }

    /** As a set in JSON does, which is written in the job's order and decoded into a hash table's. */
    @Test
    void anOperatorCanVouchForKeysThatDecodeToAnotherForm() {
        Codec<String> shouting = new Described("json", "", text -> text.toUpperCase(Locale.ROOT));
        byte[] key = Codecs.STRING.encode("ann");

        assertThat(tryKey(shouting, key, "between")).contains("--skip-trial between:keys");
        assertThat(tryKey(shouting, key, "between:keys")).isEmpty();
    }

    @Test
    void anOperatorCanAcceptCellsThatCannotBeRead() {
        Stage<?, ?> stage = Job.reading("in", Codecs.STRING, Codecs.BYTES)
                .keeping(new ValueSpec<>("stored", Codecs.LONG))
                .process((_, _, _) -> {})
                .stages()
                .getFirst();
        byte[] key = Codecs.STRING.encode("ann");

        assertThat(tryOneByte(stage, key)).contains("--skip-trial stored");
        assertThat(tryOneByte(stage, key, "stored")).isEmpty();
    }

    @Test
    void aKeyThatGetsOtherBytesIsRefusedAlthoughItsFormatAsAValueIsTheSame() {
        record Sorting(String format, String keyFormat) implements Codec<String> {
            @Override
            public byte[] encode(String value) {
                throw new UnsupportedOperationException();
            }

            @Override
            public String decode(byte[] bytes, int offset, int length) {
                throw new UnsupportedOperationException();
            }
        }
        Codec<String> before = new Sorting("labels", "labels");
        Codec<String> after = new Sorting("labels", "labels/sorted");

        assertThat(obstacle(schemaOf(sending(before, after)), schemaOf(sending(before, before))))
                .isEmpty();
        assertThat(obstacle(schemaOf(sending(after, before)), schemaOf(sending(before, before))))
                .contains("labels/sorted");
        assertThat(obstacle(keeping(new MapSpec<>("m", after, before)), keeping(new MapSpec<>("m", before, before))))
                .contains("labels/sorted");
    }

    @Test
    void aStateThatAnEarlierBuildAbandonedMayBeInUseAgainUntilThisBuildAbandonsIt() {
        JobSchema with = account(Plain.class);
        JobSchema without = keeping(new ValueSpec<>("other", Codecs.LONG), "account");
        JobSchema again = account(Plain.class, "other");

        assertThat(obstacle(again, ofEarlierBuild(with), ofEarlierBuild(without)))
                .isEmpty();
        assertThat(obstacle(again, ofEarlierBuild(with), without)).contains("was given up");
    }

    @Test
    void aFieldThatWasGivenUpCannotComeBackWhereItsTypeWasUsedASecondTime() {
        record Before(Credited first, Credited second) {}
        record Between(Plain first, Plain second) {}
        record After(Plain first, Credited second) {}
        JobSchema between = account(Between.class, "account.first.credit");
        assertThat(obstacle(between, account(Before.class))).isEmpty();

        assertThat(obstacle(account(After.class), account(Before.class), between))
                .contains("account.second.credit");
    }

    @Test
    void aFieldIsNotErasedInTheStepFromCodeThatDescribedNone() {
        String refusal = obstacle(expiring("record/1[object(sum:long)]"), ofEarlierBuild(expiring("")));

        assertThat(refusal).isNotEmpty().contains("--same-fields sum.ttl");
    }

    @Test
    void theStepFromCodeThatDescribedNoFieldsIsVouchedForOnceAndTheSameJarNeedsNothing() {
        JobSchema earlier = ofEarlierBuild(expiring(""));
        JobSchema rebuilt = expiring("record/1[object(sum:long)]");
        JobSchema vouched = rebuilt.withSameFields(List.of("sum.ttl"));

        assertThat(obstacle(expiring(""), earlier)).isEmpty();
        assertThat(obstacle(rebuilt, earlier, expiring(""))).contains("--same-fields");
        assertThat(obstacle(vouched, earlier)).isEmpty();
        assertThat(obstacle(rebuilt, earlier, vouched)).isEmpty();
        assertThat(obstacle(
                        expiring("record/1[object(total:long)]").withSameFields(List.of("sum.ttl")), earlier, vouched))
                .contains("--abandon-state sum.ttl.sum");
    }

    @Test
    void aHandWrittenCodecThatWouldEraseWhatIsStoredIsRefusedUnlessItNamesTheOldFormat() {
        record Shorter(Set<String> olderFormats) implements Codec<String> {
            @Override
            public byte[] encode(String value) {
                return new byte[0];
            }

            @Override
            public String decode(byte[] bytes, int offset, int length) {
                return "";
            }
        }
        Function<Codec<String>, Stage<?, ?>> keeping = codec -> Job.reading("in", Codecs.STRING, Codecs.BYTES)
                .keeping(new ValueSpec<>("stored", codec))
                .process((_, _, _) -> {})
                .stages()
                .getFirst();
        byte[] key = {'k'};

        assertThat(tryOneByte(keeping.apply(new Shorter(Set.of())), key)).contains("its layout has changed");
        assertThat(tryOneByte(keeping.apply(new Shorter(Set.of())), key, "stored"))
                .isEmpty();
        assertThat(tryOneByte(keeping.apply(new Shorter(Set.of("longer"))), key))
                .isEmpty();
        assertThat(tryOneByte(keeping.apply(Codecs.STRING), key)).isEmpty();
    }

    /** As one that encrypts does. */
    @Test
    void aCodecThatNeverWritesTheSameBytesTwiceIsNotRefusedForThat() {
        Codec<String> salting = new Codec<>() {
            private byte salt;

            @Override
            public byte[] encode(String value) {
                return new byte[] {++salt};
            }

            @Override
            public String decode(byte[] bytes, int offset, int length) {
                return "";
            }
        };
        Job job = Job.reading("in", Codecs.STRING, Codecs.BYTES)
                .keeping(new ValueSpec<>("stored", salting))
                .process((_, _, _) -> {});

        assertThat(tryOneByte(job.stages().getFirst(), new byte[] {'k'})).isEmpty();
    }

    @Test
    void aRunningJobOfAnEarlierReleaseTakesAChangedJoinOnlyIfItIsVouchedFor() {
        JobSchema now = joining("[payments] with [orders]");
        SchemaHistory earlier = runningAs("old", joining(""));

        assertThat(refusalBy(earlier, "new", now)).contains("--same-fields join");
        assertThat(refusalBy(earlier, "new", now.withSameFields(List.of("join"))))
                .isEmpty();
        assertThat(refusalBy(earlier, "old", now)).isEmpty();
        assertThat(refusalBy(runningAs("old", joining(""), now), "new", now)).isEmpty();
    }

    @Test
    void norDoesItLetChangedCodeDeclareAStateThatItHasAbandoned() {
        JobSchema declaring = account(Plain.class);
        JobSchema without = ofEarlierBuild(keeping(new ValueSpec<>("other", Codecs.LONG), "account"));
        JobSchema again = account(Plain.class, "account", "other");
        SchemaHistory earlier = runningAs("old", ofEarlierBuild(declaring), without);

        assertThat(refusalBy(earlier, "new", again)).contains("'account', which was given up");
        assertThat(refusalBy(earlier, "new", again.withSameFields(List.of("account"))))
                .isEmpty();
        assertThat(refusalBy(earlier, "old", again)).isEmpty();
        assertThat(refusalBy(runningAs("old", without, ofEarlierBuild(again)), "new", again))
                .isEmpty();
    }

    private static JobSchema joining(String sides) {
        return new JobSchema(
                List.of(new JobSchema.StageSchema("join", "", "", Optional.empty(), List.of(), "", sides)),
                List.of(),
                !sides.isEmpty());
    }

    private static SchemaHistory runningAs(String build, JobSchema... writers) {
        return new SchemaHistory(Optional.empty(), List.of(writers), Optional.of(build));
    }

    private static String refusalBy(SchemaHistory provenance, String build, JobSchema schema) {
        return provenance.obstacleTo(new Code(build, schema, List.of())).orElse("");
    }

    /** As in a start from a savepoint, which does not say what build took it. */
    @Test
    void theSidesOfAJoinAreNotSwappedInTheStepFromCodeThatDescribedNone() {
        String refusal = refusalBy(restored(joining("")), "new", joining("[payments] with [orders]"));

        assertThat(refusal).isNotEmpty().contains("--same-fields join");
    }

    @Test
    void norIsAnAbandonedStateDeclaredAgainInAStartFromASavepoint() {
        JobSchema without = ofEarlierBuild(keeping(new ValueSpec<>("other", Codecs.LONG), "account"));
        SchemaHistory saved = restored(ofEarlierBuild(account(Plain.class)), without);

        assertThat(refusalBy(saved, "new", account(Plain.class, "other"))).contains("'account', which was given up");
    }

    @Test
    void aStateThatAnEarlierReleaseMayHaveKeptUndeclaredIsVouchedForWhenItIsFirstDeclared() {
        JobSchema none = schemaOf(Job.reading("in", Codecs.STRING, Codecs.BYTES).process((_, _, _) -> {}));
        JobSchema declaring = account(Plain.class);
        JobSchema vouched = declaring.withSameFields(List.of("account"));

        assertThat(refusalBy(runningAs("old", ofEarlierBuild(none), none), "new", declaring))
                .contains("--same-fields account");
        assertThat(refusalBy(runningAs("old", ofEarlierBuild(none)), "new", vouched))
                .isEmpty();
        assertThat(refusalBy(runningAs("old", ofEarlierBuild(none), vouched), "new", declaring))
                .isEmpty();
        assertThat(refusalBy(runningAs("old", none), "new", declaring)).isEmpty();
    }

    @Test
    void soIsOneWhoseNameBeginsAsADeclaredOnesDoesUnlessAnOperatorHasGainedIt() {
        SchemaHistory saved = restored(ofEarlierBuild(counters("a.x")));

        assertThat(refusalBy(saved, "new", counters("a.x", "a.y"))).contains("--same-fields a.y");
        for (String name : List.of("a.x-others", "a.x-progress", "a.held-changes", "a.waiting-sorted")) {
            assertThat(refusalBy(saved, "new", counters("a.x", name))).contains("--same-fields " + name);
        }
        assertThat(refusalBy(
                        restored(ofEarlierBuild(counters("a.left", "a.row", "a.waiting"))),
                        "new",
                        counters(
                                "a.left",
                                "a.row",
                                "a.waiting",
                                "a.left-others",
                                "a.left-progress",
                                "a.held-changes",
                                "a.waiting-sorted")))
                .isEmpty();
    }

    @Test
    void aNameThatWasGivenUpInOneStageDoesNotDropAnotherStagesStateLater() {
        StateSpec[] count = {new ValueSpec<>("n", Codecs.LONG)};
        StateSpec[] none = {};
        JobSchema both = twoStages(count, count);
        JobSchema second = twoStages(none, count, "n");
        JobSchema neither = twoStages(none, none, "n");

        assertThat(refusalBy(restored(both), "new", second)).isEmpty();
        assertThat(refusalBy(restored(both, second), "new", neither)).contains("--abandon-state two:n");
        assertThat(refusalBy(restored(both, second), "new", twoStages(none, none, "n", "two:n")))
                .isEmpty();
        assertThat(refusalBy(restored(both, second, neither), "new", neither)).isEmpty();
    }

    @Test
    void norItsField() {
        record Whole(long events, long cents) {}
        record Less(long events) {}
        StateSpec[] whole = {new ValueSpec<>("n", Codecs.record(Whole.class))};
        StateSpec[] less = {new ValueSpec<>("n", Codecs.record(Less.class))};
        JobSchema both = twoStages(whole, whole);
        JobSchema second = twoStages(less, whole, "n.cents");
        JobSchema neither = twoStages(less, less, "n.cents");

        assertThat(refusalBy(restored(both), "new", second)).isEmpty();
        assertThat(refusalBy(restored(both, second), "new", neither)).contains("--abandon-state two:n.cents");
        assertThat(refusalBy(restored(both, second), "new", twoStages(less, less, "n.cents", "two:n.cents")))
                .isEmpty();
        assertThat(refusalBy(restored(both, second, neither), "new", neither)).isEmpty();
    }

    @Test
    void changedCodeIsVouchedForIfARunningJobHasNotNotedAStatesClock() {
        JobSchema unnoted = counters("n.ttl");
        JobSchema.StageSchema stage = unnoted.stages().getFirst();
        JobSchema noted = new JobSchema(
                List.of(new JobSchema.StageSchema(
                        stage.name(),
                        stage.wiring(),
                        stage.keyFormat(),
                        stage.records(),
                        List.of(stage.states().getFirst().expiringIn(Timer.Domain.PROCESSING_TIME, 0)),
                        "",
                        "")),
                List.of(),
                true);
        SchemaHistory running = restored().with(new Code("old", unnoted, List.of()));

        assertThat(refusalBy(running, "new", noted)).contains("--same-fields n.ttl");
        assertThat(refusalBy(running, "new", noted.withSameFields(List.of("n.ttl"))))
                .isEmpty();
        assertThat(refusalBy(running, "old", noted)).isEmpty();
        assertThat(refusalBy(running.with(new Code("old", noted, List.of())), "new", noted))
                .isEmpty();
        assertThat(refusalBy(restored(unnoted), "new", noted)).isEmpty();
    }

    private static JobSchema twoStages(StateSpec[] first, StateSpec[] second, String... abandoned) {
        return schemaOf(
                Job.reading("one", Codecs.STRING, Codecs.BYTES)
                        .keeping(first)
                        .process((_, _, _) -> {})
                        .then(Job.reading("two", Codecs.STRING, Codecs.BYTES)
                                .keeping(second)
                                .process((_, _, _) -> {})),
                abandoned);
    }

    private static JobSchema counters(String... names) {
        return schemaOf(Job.reading("in", Codecs.STRING, Codecs.BYTES)
                .keeping(Stream.of(names)
                        .map(name -> new ValueSpec<>(name, Codecs.LONG))
                        .toArray(StateSpec[]::new))
                .process((_, _, _) -> {}));
    }

    private static SchemaHistory restored(JobSchema... writers) {
        return new SchemaHistory(Optional.empty(), List.of(writers), Optional.empty());
    }

    @Test
    void aLiteMessageIsComparedInDetailOnceBothVersionsHaveThat() {
        String coarse = "record/1[message(1=card:int,2=cash:int)]";
        JobSchema earlier = expiring(coarse);
        JobSchema plain = expiring(coarse + RecordFormat.IN_DETAIL + coarse);
        JobSchema oneof =
                expiring(coarse + RecordFormat.IN_DETAIL + "record/1[message(1=card=pay:int,2=cash=pay:int)]");

        assertThat(obstacle(oneof, plain)).contains("a oneof would erase");
        assertThat(obstacle(oneof, earlier)).contains("--same-fields sum.ttl");
        assertThat(obstacle(oneof.withSameFields(List.of("sum.ttl")), earlier)).isEmpty();
        assertThat(obstacle(oneof, earlier, oneof)).isEmpty();
    }

    @Test
    void describedFieldsAreComparedThroughATimeToLive() {
        JobSchema stored = expiring("record/1[message(1=sum:long,2=count:long)]");

        assertThat(obstacle(expiring("record/1[message(1=sum:double,2=count:long)]"), stored))
                .contains("value.1 is declared as double, but stored as long");
        assertThat(obstacle(expiring("record/1[message(1=sum:long)]"), stored)).contains("--abandon-state sum.ttl.2");
    }

    @Test
    void aPartThatNamesNoFormatDoesNotSwitchOffTheCheckOfTheOthers() {
        JobSchema stored = besideBytes(Codecs.record(Credited.class));

        assertThat(obstacle(besideBytes(Codecs.record(Renamed.class)), stored)).contains("--abandon-state both.credit");
        assertThat(obstacle(besideBytes(Codecs.LONG), stored)).contains("a part of it is declared as 'long'");
    }

    private static String tryKey(Codec<String> codec, byte[] key, String... skipped) {
        return tryOneByte(sending(codec, Codecs.LONG).stages().getLast(), key, skipped);
    }

    private static String tryOneByte(Stage<?, ?> stage, byte[] key, String... skipped) {
        CellWriter cells = new CellWriter();
        byte[] name = CellNames.startOf("stored");
        cells.add(name, name.length, new byte[1], 0, 1);
        ByteWriter out = new ByteWriter(64);
        Groups.write(out, Keys.hash(key), key, cells);
        byte[] bytes = out.toArray();
        Groups group = new Groups().reset(bytes, 0, bytes.length);
        CellTrial trial = new CellTrial(stage, Set.of(skipped));
        while (!trial.hasSeenEnough() && group.next()) {
            trial.run(group);
        }
        return trial.obstacle().orElse("");
    }

    private static String obstacle(JobSchema reader, JobSchema... writers) {
        return Compatibility.ofState(reader, List.of(writers)).orElse("");
    }

    private static JobSchema ofEarlierBuild(JobSchema schema) {
        return new JobSchema(schema.stages(), schema.abandoned(), false);
    }

    private static JobSchema account(Class<?> type, String... abandoned) {
        return keeping(new ValueSpec<>("account", Codecs.record(type)), abandoned);
    }

    private static JobSchema besideBytes(Codec<?> codec) {
        return keeping(new ValueSpec<>("both", new Around(List.of(Codecs.BYTES, codec))));
    }

    private static JobSchema keeping(StateSpec state, String... abandoned) {
        return schemaOf(
                Job.reading("in", Codecs.STRING, Codecs.BYTES).keeping(state).process((_, _, _) -> {}), abandoned);
    }

    private static JobSchema expiring(String fields) {
        return schemaOf(Job.reading("in", Codecs.STRING, Codecs.BYTES)
                .expiring(new ValueSpec<>("sum", new Described(fields)), Ttl.inProcessingTime(Duration.ofDays(1)))
                .process((_, _, _) -> {}));
    }

    private static JobSchema schemaOf(Job job, String... abandoned) {
        return JobSchema.of(job, List.of(abandoned));
    }

    private static <V> Job sending(Codec<String> keys, Codec<V> records) {
        Output<String, V> between = Output.internal("between", keys, records);
        return Job.reading("in", Codecs.STRING, Codecs.BYTES)
                .writing(between)
                .process((_, _, _) -> {})
                .then(Job.reading(between).process((_, _, _) -> {}));
    }
}
