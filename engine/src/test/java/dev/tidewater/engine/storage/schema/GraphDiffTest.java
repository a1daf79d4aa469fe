package dev.tidewater.engine.storage.schema;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.ProcessFunction;
import dev.tidewater.api.flow.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class GraphDiffTest {
    private static final Output<String, String> OUT = Output.appends("out", Codecs.STRING, Codecs.STRING);

    private static final Job COUNTING = job(pipeline -> counted("count", pipeline.from(reading("in"))));

    @Test
    void theSameStagesAreNoChangeOfTheGraph() {
        assertThat(diff(COUNTING, COUNTING).changesGraph()).isFalse();
    }

    @Test
    void itListsWhatIsKeptNewAndDropped() {
        Job next = job(pipeline -> counted("again", counted("other", pipeline.from(reading("in")))));

        assertThat(diff(COUNTING, next).parts())
                .isEqualTo(new GraphDiff.Parts(
                        List.of("stage in, which reads in", "output out"),
                        List.of("state other of stage in", "stage again", "state again of stage again"),
                        List.of("state count of stage in", "output old")));
    }

    @Test
    void aRenamedInputWouldBeReadAgainAndSoNeedsAStart() {
        Job renamed =
                job(pipeline -> counted("count", pipeline.from(reading("in").named("new"))));

        assertThat(diff(COUNTING, renamed).obstacle(List.of("in")).orElseThrow())
                .contains("named(\"in\")", "--start in=WHERE");
        assertThat(diff(COUNTING, renamed, Map.of("new", StartKind.RESUME))
                        .obstacle(List.of())
                        .orElseThrow())
                .endsWith("give --drop in");
        assertThat(diff(COUNTING, renamed, Map.of("new", StartKind.RESUME)).obstacle(List.of("in")))
                .isEmpty();
    }

    @Test
    void aTopicIsReadAgainOnlyWhereNoResultIsAppendedTwice() {
        Function<Output<String, String>, Job> writing =
                output -> reading("in").named("new").writing(output).process((_, _, _) -> {});
        Map<String, StartKind> earliest = Map.of("new", StartKind.EARLIEST);
        Job refilled = job(pipeline -> met(pipeline.from(reading("in").named("new")), pipeline.from(reading("b"))));

        assertThat(obstacle(COUNTING, writing.apply(OUT), earliest))
                .contains("would append to out", "write to a new output");
        assertThat(List.of(
                        writing.apply(Output.appends("fresh", Codecs.STRING, Codecs.STRING)),
                        writing.apply(Output.upserts("out", Codecs.STRING, Codecs.STRING)),
                        refilled))
                .allSatisfy(next -> {
                    assertThat(obstacle(COUNTING, next, earliest)).isEmpty();
                    assertThat(diff(COUNTING, next, Map.of("new", StartKind.FIXED))
                                    .replacements()
                                    .predecessorOf("new"))
                            .isEmpty();
                });
    }

    @Test
    void aTopicIsReadAgainForAnOutputThatItsDroppedStageNeverWrote() {
        Job orders = reading("orders").writing(OUT).process((_, _, _) -> {});
        Output<String, String> totals = Output.upserts("old", Codecs.STRING, Codecs.STRING);
        Job running = orders.then(reading("in").writing(totals).process((_, _, _) -> {}));
        Job next = orders.then(reading("in").named("new").writing(OUT).process((_, _, _) -> {}));

        var floor = diff(running, next, Map.of("new", StartKind.FIXED))
                .replacements()
                .predecessorOf("new");

        assertThat(floor).isEmpty();
    }

    @Test
    void aKeptStageCannotChangeItsTopicOrItsPartitioner() {
        assertThat(obstacle(
                        COUNTING,
                        job(pipeline ->
                                counted("count", pipeline.from(reading("other").named("in"))))))
                .contains("reads topic other");
        assertThat(obstacle(
                        COUNTING,
                        job(pipeline ->
                                counted("count", pipeline.from(reading("in").partitionedBy(Partitioner.CRC32))))))
                .contains("partitioned by CRC32");
    }

    @Test
    void aStageMayGainEventTimeButNotLoseIt() {
        Job timed = job(pipeline -> counted("count", pipeline.from(timed("in"))));

        assertThat(obstacle(COUNTING, timed)).isEmpty();
        assertThat(obstacle(timed, COUNTING)).contains("would lose its event time");
    }

    @Test
    void aNewJoinNeedsItsTableReadAfresh() {
        Job once = job(pipeline -> joined("first", pipeline.from(reading("in")), pipeline.table(reading("rows"))));
        Job sharing = job(pipeline -> {
            Table<String, String> rows = pipeline.table(reading("rows"));
            return joined("second", joined("first", pipeline.from(reading("in")), rows), rows);
        });
        Job asAdvised = job(pipeline -> joined(
                "second",
                joined("first", pipeline.from(reading("in")), pipeline.table(reading("rows"))),
                pipeline.table(reading("rows").named("rows-again"))));

        assertThat(obstacle(once, sharing))
                .contains("its stage second would join with a table that lacks all the rows which stage rows has read");
        assertThat(obstacle(once, asAdvised)).isEmpty();
    }

    @Test
    void aNewJoinMayReadItsTableAgainAlthoughAKeptStageFollows() {
        Job running = job(pipeline ->
                counted("last", joined("first", pipeline.from(reading("in")), pipeline.table(reading("rows")))));
        Job next = job(pipeline -> counted(
                "last",
                joined(
                        "second",
                        pipeline.from(reading("in")),
                        pipeline.table(reading("rows").named("again")))));

        assertThat(List.of(StartKind.EARLIEST, StartKind.FIXED)).allSatisfy(start -> {
            GraphDiff diff = diff(running, next, Map.of("again", start));
            assertThat(diff.isKept("last")).isTrue();
            assertThat(diff.obstacle(diff.drops())).isEmpty();
            assertThat(diff.replacements().predecessorOf("again")).isEmpty();
        });
    }

    @Test
    void aNewJoinIsRefusedATableWhoseStartIsHeldBack() {
        Job running = job(pipeline -> pipeline.from(reading("rows")));
        Function<Boolean, Job> next = readsTwice -> job(pipeline -> {
            Flow<String, String> rows = pipeline.from(reading("rows").named("new"));
            rows.to(OUT);
            return joined(
                    "join",
                    pipeline.from(reading("in")),
                    readsTwice
                            ? pipeline.table(reading("rows").named("again"))
                            : rows.byKey()
                                    .reduce("latest", (_, row) -> row)
                                    .byKey(Codecs.STRING)
                                    .asTable());
        });
        Map<String, StartKind> starts = Map.of("new", StartKind.FIXED, "again", StartKind.FIXED);

        assertThat(obstacle(running, next.apply(false), starts)).contains("Read that topic a second time");
        assertThat(obstacle(running, next.apply(true), starts)).isEmpty();
    }

    @Test
    void aSecondReaderCannotTakeOverAKeptStageUnlessBothResume() {
        Job running = job(pipeline -> lastOf(pipeline.from(reading("in"))));
        Function<String, Job> next = other -> job(pipeline -> {
            pipeline.from(reading("in").named(other)).to(OUT);
            return lastOf(pipeline.from(reading("in").named("again")));
        });

        assertThat(obstacle(running, next.apply("in")))
                .contains("would send stage last", "--drop in --start in=resume");
        assertThat(obstacle(running, next.apply("new"), Map.of("new", StartKind.RESUME, "again", StartKind.RESUME)))
                .isEmpty();
        assertThat(obstacleToImport(next.apply("in"), List.of("in", "last"), List.of(JobSchema.of(running, List.of()))))
                .hasValueSatisfying(why -> assertThat(why).endsWith("Let stage in go on feeding it"));
    }

    @Test
    void norAnOutputOfAppends() {
        Job running = job(pipeline -> pipeline.from(reading("in")));
        Output<String, String> fresh = Output.appends("fresh", Codecs.STRING, Codecs.STRING);
        Output<String, String> upserts = Output.upserts("out", Codecs.STRING, Codecs.STRING);

        assertThat(obstacle(running, relay("in", fresh).then(relay("again", OUT))))
                .contains("its stage again would append to out", "--drop in --start in=resume");
        assertThat(obstacle(
                        running,
                        relay("new", fresh).then(relay("again", OUT)),
                        Map.of("new", StartKind.RESUME, "again", StartKind.RESUME)))
                .isEmpty();
        assertThat(List.of(
                        relay("in", OUT).then(relay("again", OUT)),
                        relay("in", OUT).then(relay("again", fresh)),
                        relay("in", fresh).then(relay("again", upserts))))
                .allSatisfy(next -> assertThat(obstacle(running, next)).isEmpty());
    }

    @Test
    void aReaderThatStaysDoesNotKeepAnotherFromBeingReplaced() {
        Job stays = relay("in", Output.appends("old", Codecs.STRING, Codecs.STRING));

        assertThat(obstacle(
                        stays.then(relay("one", OUT)), stays.then(relay("two", OUT)), Map.of("two", StartKind.MOVING)))
                .isEmpty();
    }

    @Test
    void oneSideIsReadAgainOnlyIfItGivesNoResultsAlone() {
        Duration hour = Duration.ofHours(1);
        Function<BiFunction<KeyedFlow<String, String>, KeyedFlow<String, String>, Flow<String, String>>, String>
                obstacleTo = meet -> obstacle(
                COUNTING,
                job(pipeline -> meet.apply(
                        pipeline.from(timed("in").named("new")).byKey(),
                        pipeline.from(timed("b")).byKey())),
                Map.of("new", StartKind.EARLIEST));

        assertThat(List.of(
                        obstacleTo.apply(
                                (again, other) -> again.intervalJoin("j", other, Duration.ZERO, hour, (a, _) -> a)),
                        obstacleTo.apply((again, other) ->
                                other.leftIntervalJoin("j", again, Duration.ZERO, hour, (a, _) -> a))))
                .containsOnly("");
        assertThat(List.of(
                        obstacleTo.apply(
                                (again, other) -> again.leftIntervalJoin("j", other, Duration.ZERO, hour, (a, _) -> a)),
                        obstacleTo.apply((again, other) ->
                                other.outerIntervalJoin("j", again, Duration.ZERO, hour, (_, _) -> "")),
                        obstacleTo.apply((again, other) -> again.connect(other)
                                .aggregate("j", Aggregate.count())
                                .map(String::valueOf))))
                .allSatisfy(obstacle -> assertThat(obstacle).contains("would append to out"));
    }

    private static Job relay(String stage, Output<String, String> output) {
        return reading("in").named(stage).writing(output).process((_, _, _) -> {});
    }

    @Test
    void aNewJoinIsRefusedATableThatCannotGoBackToItsGroup() {
        Job running = joining("priced", reading("rows"));
        Job next = joining("renamed", reading("rows").named("new"));

        assertThat(obstacle(running, next, Map.of("new", StartKind.GROUP)))
                .contains("lacks all the rows", "a time or a file in place of the group");
        assertThat(obstacle(running, next, Map.of("new", StartKind.FIXED))).isEmpty();
        assertThat(obstacle(running, next, Map.of("new", StartKind.MOVING))).isEmpty();
    }

    private static Flow<String, String> lastOf(Flow<String, String> flow) {
        return flow.keyBy(value -> value, Codecs.STRING, Codecs.STRING).process("last", (_, _, _, _) -> {});
    }

    @Test
    void aNewJoinInAKeptStageIsToldToReadItsTableAgain() {
        Job byHand = job(pipeline -> pipeline.from(reading("in"))
                .byKey()
                .connect(pipeline.table(reading("rows")).changes())
                .process("priced", (_, _, _, _) -> {}));
        Job next = job(pipeline -> joined("priced", pipeline.from(reading("in")), pipeline.table(reading("rows"))));
        Job asAdvised = job(pipeline -> joined(
                "new",
                pipeline.from(reading("in")),
                pipeline.table(reading("rows").named("again"))));

        assertThat(obstacle(byHand, next)).contains("its stage priced would gain a join");
        List<String> imported = List.of("in", "rows", "priced");
        assertThat(obstacleToImport(next, imported, List.of(JobSchema.of(byHand, List.of()))))
                .hasValueSatisfying(why -> assertThat(why).contains("would gain a join"));
        assertThat(obstacleToImport(next, imported, List.of(JobSchema.of(next, List.of()))))
                .isEmpty();
        assertThat(obstacleToImport(next, imported, List.of())).isEmpty();
        assertThat(obstacle(byHand, asAdvised, Map.of("again", StartKind.EARLIEST)))
                .isEmpty();
    }

    @Test
    void aKeptStageWithEventTimeTakesNoRecordsFromAnotherKeptOne() {
        Job apart = job(pipeline -> {
            pipeline.from(timed("b")).to(OUT);
            return pipeline.from(timed("a"))
                    .keyBy(value -> value, Codecs.STRING, Codecs.STRING)
                    .process("last", (_, _, _, _) -> {});
        });
        Job together = job(pipeline -> pipeline.from(timed("a"))
                .byKey()
                .connect(pipeline.from(timed("b")).byKey())
                .process("last", (_, _, _, _) -> {}));

        assertThat(obstacle(apart, together)).contains("its stage last would begin to get records from stage b");
    }

    @Test
    void aSideOfAJoinMayGainAStageButNotChangePlaces() {
        Job direct = job(pipeline -> met(pipeline.from(reading("a")), pipeline.from(reading("b"))));
        Job longer = job(pipeline ->
                met(counted("two", counted("one", pipeline.from(reading("a")))), pipeline.from(reading("b"))));
        Job swapped = job(pipeline ->
                met(pipeline.from(reading("b")), counted("two", counted("one", pipeline.from(reading("a"))))));

        assertThat(obstacle(direct, longer)).isEmpty();
        assertThat(obstacle(direct, swapped)).contains("put the sides back");
    }

    @Test
    void aKeptJoinDoesNotKeepTheRowsOfATableThatIsGone() {
        Job running = joining("priced", reading("rows"));

        assertThat(obstacle(running, joining("priced", reading("others")), Map.of()))
                .contains("the rows from stage rows")
                .endsWith("Give the join a new name to start it empty");
        assertThat(obstacle(running, joining("renamed", reading("others")), Map.of()))
                .isEmpty();
    }

    @Test
    void norThoseOfAnOperatorThatIsGone() {
        Job running = joiningCounts("priced", "rows", "counts");

        assertThat(obstacle(running, joiningCounts("priced", "rows", "others"), Map.of()))
                .contains("the rows from stage counts", "Give the join a new name", "--start rows=earliest");
        assertThat(obstacle(running, joiningCounts("renamed", "again", "others"), Map.of("again", StartKind.EARLIEST)))
                .isEmpty();
    }

    @Test
    void norThoseOfAnOperatorThatStaysForAnotherUse() {
        Job running = joiningCounts("priced", "rows", "counts");
        BiFunction<String, String, Job> bypassing = (join, table) -> job(pipeline -> {
            Flow<String, String> rows = pipeline.from(reading("rows"));
            rows.keyBy(value -> value, Codecs.STRING, Codecs.STRING)
                    .reduce("counts", String::concat)
                    .to(Output.upserts("old", Codecs.STRING, Codecs.STRING));
            return joined(
                    join,
                    pipeline.from(reading("in")),
                    table.equals("rows")
                            ? rows.byKey().asTable()
                            : pipeline.table(reading("rows").named(table)));
        });
        Job next = bypassing.apply("priced", "rows");

        assertThat(obstacle(running, next)).contains("the rows from stage counts", "a second time");
        assertThat(obstacleToImport(
                        next, List.of("in", "rows", "counts", "priced"), List.of(JobSchema.of(running, List.of()))))
                .hasValueSatisfying(why -> assertThat(why).contains("the rows from stage counts"));
        assertThat(obstacle(running, bypassing.apply("renamed", "again"), Map.of()))
                .isEmpty();
        assertThat(obstacle(running, running)).isEmpty();
    }

    private static Job joiningCounts(String join, String source, String counter) {
        return job(pipeline -> joined(
                join,
                pipeline.from(reading("in")),
                pipeline.from(reading("rows").named(source))
                        .keyBy(value -> value, Codecs.STRING, Codecs.STRING)
                        .reduce(counter, String::concat)
                        .byKey()
                        .asTable()));
    }

    @Test
    void norDoesAJoinAsOf() {
        Function<String, Job> asOf = table -> job(pipeline -> pipeline.from(timed("in"))
                .byKey()
                .joinAsOf("priced", pipeline.table(timed(table)), (value, _) -> value));

        assertThat(obstacle(asOf.apply("rows"), asOf.apply("others"), Map.of())).contains("the rows from stage rows");
    }

    @Test
    void aRenamedTableResumesForAKeptJoinAndIsReadAfreshForANewOne() {
        Job running = joining("priced", reading("rows"));
        Job kept = joining("priced", reading("rows").named("new"));
        Job renamed = joining("renamed", reading("rows").named("new"));

        assertThat(obstacle(running, kept, Map.of("new", StartKind.EARLIEST))).contains("--start rows=resume");
        assertThat(obstacle(running, kept, Map.of("new", StartKind.MOVING))).contains("--start rows=resume");
        assertThat(obstacle(running, kept, Map.of("new", StartKind.RESUME))).isEmpty();
        assertThat(obstacle(running, renamed, Map.of("new", StartKind.RESUME))).contains("lacks all the rows");
        assertThat(obstacle(running, renamed, Map.of("new", StartKind.EARLIEST)))
                .isEmpty();
    }

    @Test
    void renamedStagesDoNotHideThatTheSidesOfAConnectHaveChangedPlaces() {
        Job running = job(pipeline -> met(pipeline.from(reading("a")), pipeline.from(reading("b"))));
        BiFunction<String, String, Job> renamed = (left, right) -> job(pipeline -> met(
                pipeline.from(reading(left).named("x")),
                pipeline.from(reading(right).named("y"))));
        Map<String, StartKind> starts = Map.of("x", StartKind.RESUME, "y", StartKind.RESUME);

        assertThat(obstacle(running, renamed.apply("a", "b"), starts)).isEmpty();
        assertThat(obstacle(running, renamed.apply("b", "a"), starts)).contains("put the sides back");
    }

    @Test
    void aRenamedTableOfErasuresDoesNotEraseKeysASecondTime() {
        Function<String, Job> erasing = stage -> job(pipeline -> pipeline.from(timed("in"))
                .byKey()
                .erasedBy(pipeline.table(timed("gone").named(stage)))
                .reduce("last", (_, value) -> value));

        assertThat(obstacle(erasing.apply("old"), erasing.apply("new"), Map.of("new", StartKind.EARLIEST)))
                .contains("would send stage last the records of gone", "--start gone=resume");
        assertThat(obstacle(erasing.apply("old"), erasing.apply("new"), Map.of("new", StartKind.RESUME)))
                .isEmpty();
    }

    @Test
    void aFunctionCannotGainAnErasureThatWouldMissItsTimers() {
        ProcessFunction<String, String, String> plain = (_, value, _, out) -> out.accept(value);
        ProcessFunction<String, String, String> withTimers = new ProcessFunction<>() {
            @Override
            public void process(String key, String value, Context context, Consumer<String> out) {}

            @Override
            public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {}
        };
        Job running = processing("f", withTimers, false);
        Job erasing = processing("f", withTimers, true);

        assertThat(obstacle(running, erasing, Map.of())).contains("an erasure would miss the timers");
        assertThat(obstacle(erasing, erasing, Map.of())).isEmpty();
        Job ordered = job(pipeline -> pipeline.from(timed("in"))
                .keyBy(value -> value, Codecs.STRING, Codecs.STRING)
                .inTimeOrder()
                .process("f", withTimers));
        assertThat(obstacle(ordered, erasing, Map.of()))
                .as("an import could not convert the records that are held")
                .endsWith("Give the function a new name to start it empty");
        assertThat(obstacle(running, processing("g", withTimers, true), Map.of()))
                .isEmpty();
        assertThat(obstacle(processing("f", plain, false), processing("f", plain, true), Map.of()))
                .isEmpty();
    }

    private static Job processing(String name, ProcessFunction<String, String, String> function, boolean erases) {
        return job(pipeline -> {
            var keyed = pipeline.from(timed("in")).keyBy(value -> value, Codecs.STRING, Codecs.STRING);
            return (erases ? keyed.erasedBy(pipeline.table(timed("gone"))) : keyed).process(name, function);
        });
    }

    @Test
    void onlyAStageThatReplacesAnotherCanResume() {
        assertThat(obstacle(COUNTING, joining("priced", reading("rows")), Map.of("rows", StartKind.RESUME)))
                .contains("no dropped stage has been reading rows");
    }

    @Test
    void aKeptJoinMustBeEmptiedOnlyIfNewCodeCouldNotFinishItsEvents() {
        Job running = joining("priced", reading("rows"));
        Job numeric = job(pipeline -> pipeline.from(reading("in"))
                .map(Long::parseLong)
                .byKey(Codecs.LONG)
                .join("priced", pipeline.table(reading("rows")), (value, _) -> "" + value));
        Job timed = job(pipeline -> joined("priced", pipeline.from(timed("in")), pipeline.table(timed("rows"))));

        assertThat(diff(running, running).toBeEmptied(List.of())).isEmpty();
        assertThat(diff(running, numeric).toBeEmptied(List.of("priced:held"))).containsExactly("priced");
        assertThat(diff(running, timed).toBeEmptied(List.of())).containsExactly("priced");
        JobSchema saved = JobSchema.of(running, List.of());
        assertThat(List.of(numeric, timed, joining("renamed", reading("rows")), joining("priced", reading("others"))))
                .as("a savepoint cannot be emptied, so it is not restored into such code")
                .map(next -> JobSchema.of(next, List.of()))
                .allMatch(heir -> Compatibility.ofState(heir, List.of(saved.inheritedBy(heir)))
                        .isPresent());
    }

    @Test
    void aNewJoinOfTablesNeedsBothFromTheirStart() {
        Job running = joining("priced", reading("rows"));
        Function<Boolean, Job> withJoin = readsAgain -> job(pipeline -> {
            Table<String, String> rows = pipeline.table(reading("rows"));
            Table<String, String> left =
                    readsAgain ? pipeline.table(reading("rows").named("again")) : rows;
            left.join("j", pipeline.table(reading("plans")), row -> row, String::concat, Codecs.STRING)
                    .to(Output.upserts("joined", Codecs.STRING, Codecs.STRING));
            return joined("priced", pipeline.from(reading("in")), rows);
        });

        assertThat(obstacle(running, withJoin.apply(false))).contains("lacks all the rows which stage rows has read");
        assertThat(obstacle(running, withJoin.apply(true), Map.of("again", StartKind.EARLIEST)))
                .isEmpty();
    }

    @Test
    void aKeptRankingOfATableKeepsItsSource() {
        Function<Stage.Builder<String, String>, Job> ranking = rows -> job(pipeline -> pipeline.table(rows)
                .topN("top", 3, row -> row, Codecs.STRING, String::length)
                .map(Object::toString));
        Job running = ranking.apply(reading("rows"));
        Job renamed = ranking.apply(reading("rows").named("new"));

        assertThat(obstacle(running, ranking.apply(reading("others")), Map.of()))
                .contains("would keep the rows from stage rows, which no longer feeds it");
        assertThat(obstacle(running, renamed, Map.of("new", StartKind.RESUME))).isEmpty();
    }

    @Test
    void aFunctionCannotBecomeAJoinOfTablesUnderItsName() {
        Job running = job(pipeline -> pipeline.table(reading("a"))
                .changes()
                .connect(pipeline.table(reading("b")).changes())
                .process("j", (_, _, _, _) -> {}));
        Pipeline next = new Pipeline();
        next.table(reading("a"))
                .join("j", next.table(reading("b")), String::concat, Codecs.STRING)
                .to(OUT);

        assertThat(obstacle(running, next.job(), Map.of()))
                .contains("would gain an operator whose tables lack all the rows");
    }

    private static Job joining(String name, Stage.Builder<String, String> table) {
        return job(pipeline -> joined(name, pipeline.from(reading("in")), pipeline.table(table)));
    }

    private static Flow<String, String> met(Flow<String, String> left, Flow<String, String> right) {
        return left.byKey(Codecs.STRING).connect(right.byKey(Codecs.STRING)).process("met", (_, _, _, _) -> {});
    }

    private static Flow<String, String> joined(String name, Flow<String, String> flow, Table<String, String> table) {
        return flow.byKey(Codecs.STRING).join(name, table, (value, _) -> value);
    }

    private static Flow<String, String> counted(String name, Flow<String, String> flow) {
        return flow.byKey(Codecs.STRING).aggregate(name, Aggregate.count()).map(String::valueOf);
    }

    private static Stage.Builder<String, String> reading(String topic) {
        return Job.reading(topic, Codecs.STRING, Codecs.STRING);
    }

    private static Stage.Builder<String, String> timed(String topic) {
        return reading(topic)
                .eventTime(EventTime.<String>ofRecords(Duration.ZERO).lateTo("late"));
    }

    private static Job job(Function<Pipeline, Flow<String, String>> describe) {
        Pipeline pipeline = new Pipeline();
        describe.apply(pipeline).to(OUT);
        return pipeline.job();
    }

    private static GraphDiff diff(Job running, Job next) {
        return diff(running, next, Map.of());
    }

    private static GraphDiff diff(Job running, Job next, Map<String, StartKind> starts) {
        return new GraphDiff(
                JobSchema.of(running, List.of()), List.of("out", "old"), Lineage.of(running), next, starts);
    }

    /** With consent to every drop. */
    private static String obstacle(Job running, Job next, Map<String, StartKind> starts) {
        GraphDiff diff = diff(running, next, starts);
        return diff.obstacle(diff.drops()).orElse("");
    }

    private static String obstacle(Job running, Job next) {
        return diff(running, next).obstacle(List.of()).orElse("");
    }

    private static Optional<String> obstacleToImport(Job job, List<String> imported, List<JobSchema> writers) {
        return GraphDiff.obstacleToImport(
                job, new GraphDiff.Exported(imported, writers, List.of(), (_, _) -> false, false));
    }
}
