package dev.tidewater.testkit.flow;

import static dev.tidewater.testkit.flow.Rig.topic;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Table;
import dev.tidewater.codecs.JsonCodec;
import dev.tidewater.testkit.Disruption;
import dev.tidewater.testkit.Input;
import dev.tidewater.testkit.JobHarness;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class TableJoinsTest {
    private static final Output<String, String> ROWS = Output.appends("rows", Codecs.STRING, Codecs.STRING);

    @ParameterizedTest
    @CsvSource({
        "MOVE, inner, 'k null, k null, k ab, k cb, k null, k null, k null, k null'",
        "CRASH, left, 'k null, k a-, k ab, k cb, k c-, k null, k null, k null'",
        "NONE, outer, 'k null, k a-, k ab, k cb, k c-, k null, k -d, k null'"
    })
    void eachChangeOfEitherSideGivesTheRowOrDeletesIt(Disruption disruption, String kind, String wanted) {
        Rig rig = new Rig(disruption, pipeline -> {
            Table<String, String> left = table(pipeline, "left");
            Table<String, String> right = table(pipeline, "right");
            (switch (kind) {
                        case "inner" -> left.join("j", right, String::concat, Codecs.STRING);
                        case "left" -> left.leftJoin("j", right, (l, r) -> l + r.orElse("-"), Codecs.STRING);
                        default -> left.outerJoin("j", right, (l, r) -> l.orElse("-") + r.orElse("-"), Codecs.STRING);
                    })
                    .to(ROWS);
        });

        rig.send("left", "k", null, 0)
                .send("left", "k", "a", 0)
                .send("right", "k", "b", 0)
                .send("left", "k", "c", 0);
        rig.send("right", "k", null, 0)
                .send("left", "k", null, 0)
                .send("right", "k", "d", 0)
                .send("right", "k", null, 0);

        assertThat(changes(rig)).containsExactly(wanted.split(", "));
        assertThat(List.of("j.left-row", "j.right-row")).noneMatch(state -> rig.hasValue("j", "k", state));
    }

    @ParameterizedTest
    @EnumSource(Disruption.class)
    void aRowFollowsItsForeignKeyAndLeavesNoStateWhenItIsDeleted(Disruption disruption) {
        Rig rig = new Rig(
                disruption,
                pipeline -> byLetter(table(pipeline, "left"), table(pipeline, "right"))
                        .to(ROWS));

        rig.send("left", "k", "a1", 0)
                .send("right", "a", "A", 0)
                .send("right", "b", "B", 0)
                .send("left", "k", "a2", 0);
        rig.send("left", "k", "b3", 0).send("right", "a", "unseen", 0).send("right", "b", null, 0);
        rig.send("left", "k", "a4", 0)
                .send("left", "k", "", 0)
                .send("left", "k", "a5", 0)
                .send("left", "k", null, 0);

        assertThat(changes(rig))
                .containsExactly(
                        "k null", "k a1A", "k a2A", "k b3B", "k null", "k a4unseen", "k null", "k a5unseen", "k null");
        assertThat(rig.hasValue("j-references", "k", "j-references.target")
                        || rig.hasValue("j", "k", "j.referring-row"))
                .isFalse();
        assertThat(rig.cells("j", "k", "j.right-rows") + rig.cells("j-referrers", "a", "j-referrers.keys"))
                .isZero();
    }

    @Test
    void aNewJoinDeletesTheRowsThatAnEarlierOneMayHaveLeftInItsOutput() {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> byLetter(table(pipeline, "left"), table(pipeline, "right"))
                        .to(ROWS));

        rig.send("left", "deleted", null, 0).send("left", "without-partner", "a1", 0);

        assertThat(changes(rig)).containsExactly("deleted null", "without-partner null");
    }

    @ParameterizedTest
    @CsvSource({"NONE, 1", "NONE, 2", "MOVE, 3", "CRASH, 4"})
    void backlogsOfBothTablesEndInTheJoinOfTheirLatestRows(Disruption disruption, long seed) {
        Rig rig = new Rig(
                disruption,
                3,
                pipeline -> byLetter(table(pipeline, "left"), table(pipeline, "right"))
                        .to(ROWS));
        Random random = new Random(seed);
        Map<String, String> lefts = new HashMap<>();
        Map<String, String> rights = new HashMap<>();
        Map<String, String> joined = new HashMap<>();
        for (int round = 0; round < 6; round++) {
            rig.harness.atOnce(() -> IntStream.range(0, 150).forEach(i -> {
                String letter = String.valueOf((char) ('a' + random.nextInt(4)));
                boolean isLeft = random.nextInt(4) > 0;
                String key = isLeft ? "k" + random.nextInt(12) : letter;
                String row = random.nextInt(5) == 0 ? null : letter + random.nextInt(1_000);
                (isLeft ? lefts : rights).compute(key, (_, _) -> row);
                rig.send(isLeft ? "left" : "right", key, row, 0);
            }));
            rig.harness.takeRecords(ROWS).forEach(change -> joined.compute(change.key(), (_, _) -> change.value()));

            Map<String, String> wanted = new HashMap<>();
            lefts.forEach((key, row) -> {
                if (rights.containsKey(row.substring(0, 1))) {
                    wanted.put(key, row + rights.get(row.substring(0, 1)));
                }
            });
            assertThat(joined).isEqualTo(wanted);
        }
    }

    @ParameterizedTest
    @EnumSource(Disruption.class)
    void oneChangeMayReachMoreRowsThanOneCallCouldEmit(Disruption disruption) {
        Rig rig = new Rig(
                disruption,
                pipeline -> table(pipeline, "left")
                        .join(
                                "j",
                                table(pipeline, "right"),
                                row -> row,
                                (_, large) -> "" + large.length(),
                                Codecs.STRING)
                        .to(ROWS));
        rig.harness.atOnce(() -> IntStream.range(0, 1_500).forEach(i -> rig.send("left", "k" + i, "a", 0)));
        assertThat(changes(rig)).hasSize(1_500).allMatch(row -> row.endsWith(" null"));

        rig.send("right", "a", "x".repeat(10_000), 0);

        assertThat(changes(rig)).hasSize(1_500).doesNotHaveDuplicates().allMatch(row -> row.endsWith(" 10000"));
        assertThat(rig.hasValue("j-referrers", "a", "j-referrers.next-page")).isFalse();
    }

    @Test
    void aJobWithAnEndSendsEveryPageFirst() {
        JobHarness job = JobHarness.runUntil(
                () -> Rig.job(pipeline -> {
                    Table<String, String> staff = table(pipeline, "left");
                    byLetter(staff, staff).to(ROWS);
                }),
                1_000,
                before -> {
                    Input<String, String> staff = before.input("left", Codecs.STRING, Codecs.STRING);
                    IntStream.range(0, 3_000).forEach(i -> staff.send("k" + i, "a", 0));
                    staff.send("a", "", 0);
                });

        Map<String, String> rows = new HashMap<>();
        job.takeRecords(ROWS).forEach(change -> rows.compute(change.key(), (_, _) -> change.value()));
        assertThat(rows).hasSize(3_000);
    }

    @Test
    void aTableMayReferToItselfAndTheResultMayBeJoinedAgain() {
        Rig rig = new Rig(Disruption.NONE, 2, pipeline -> {
            Table<String, String> staff = table(pipeline, "left");
            byLetter(staff, staff)
                    .join("again", table(pipeline, "right"), String::concat, Codecs.STRING)
                    .to(ROWS);
        });

        rig.send("right", "a", "!", 0)
                .send("left", "a", "b", 0)
                .send("left", "b", "c", 0)
                .send("left", "b", null, 0);

        assertThat(changes(rig)).containsExactly("a null", "a null", "a bc!", "b null", "b null", "a null");
    }

    @Test
    void keysMayBeJsonInAnySpellingAndRowsMayGainFields() {
        record Id(int site, int unit) {}
        record Old(Id plan) {}
        record New(Id plan, int seats) {}
        AtomicReference<Supplier<Job>> code = new AtomicReference<>(() -> byId(Id.class, Old.class, Old::plan));
        JobHarness job = JobHarness.start(() -> code.get().get(), Disruption.MOVE, 3);
        Input<String, String> plans = job.input("right", Codecs.STRING, Codecs.STRING);
        job.input("left", JsonCodec.of(Id.class), Codecs.record(Old.class)).send(new Id(0, 0), new Old(new Id(1, 2)));
        plans.send("{\"unit\": 2, \"site\": 1}", " costs 5");

        code.set(() -> byId(Id.class, New.class, New::plan));
        plans.send("{\"site\":1,\"unit\":2}", " costs 7");

        assertThat(job.take("rows", Codecs.STRING, Codecs.STRING))
                .extracting(Map.Entry::getValue)
                .containsExactly(
                        null, "Old[plan=Id[site=1, unit=2]] costs 5", "New[plan=Id[site=1, unit=2], seats=0] costs 7");
    }

    @Test
    void aLateChangeCounts() {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> byLetter(pipeline.table(topic("left")), pipeline.table(topic("right")))
                        .to(ROWS));

        rig.send("right", "a", "A", 900)
                .send("left", "k", "a1", 900)
                .send("left", "k", "a2", 5)
                .send("right", "a", null, 5);

        assertThat(changes(rig)).containsExactly("k a1A", "k a2A", "k null");
        assertThat(rig.harness.takeRejects("late")).hasSize(2);
    }

    @Test
    void aRowWhoseForeignKeyIsRefusedIsADeadLetterOfItsTable() {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> pipeline.table(Job.reading("left", Codecs.STRING, Codecs.STRING)
                                .deadLetters("dead"))
                        .join(
                                "j",
                                table(pipeline, "right"),
                                _ -> {
                                    throw new BadRecordException("no such plan");
                                },
                                String::concat,
                                Codecs.STRING)
                        .to(ROWS));

        rig.send("left", "k", "a", 0);

        assertThat(rig.harness.takeRejects("dead")).singleElement().asString().contains("no such plan");
    }

    @Test
    void whatNeedsTheRowOfACertainTimeRefusesAJoinedTable() {
        assertThatThrownBy(() -> Rig.job(pipeline -> pipeline.from(topic("events"))
                        .byKey()
                        .join("s", byLetter(table(pipeline, "left"), table(pipeline, "right")), (event, _) -> event)))
                .hasMessageContaining("operator s needs the row of a certain time");
    }

    @Test
    void aTableInTimeOrderIsRefused() {
        assertThatThrownBy(() -> Rig.job(pipeline -> byLetter(
                        pipeline.from(topic("left")).byKey().inTimeOrder().asTable(), table(pipeline, "right"))))
                .hasMessageContaining("operator j takes a table's changes as they arrive");
    }

    private static <K, V> Job byId(Class<K> id, Class<V> row, Function<V, K> plan) {
        return Rig.job(pipeline -> pipeline.table(Job.reading("left", JsonCodec.of(id), Codecs.record(row)))
                .join(
                        "j",
                        pipeline.table(Job.reading("right", JsonCodec.of(id), Codecs.STRING)),
                        plan,
                        (left, right) -> left + right,
                        Codecs.STRING)
                .to(Output.appends("rows", JsonCodec.of(id), Codecs.STRING)));
    }

    private static Table<String, String> table(Pipeline pipeline, String topic) {
        return pipeline.table(Job.reading(topic, Codecs.STRING, Codecs.STRING));
    }

    private static Table<String, String> byLetter(Table<String, String> left, Table<String, String> right) {
        return left.join("j", right, row -> row.isEmpty() ? null : row.substring(0, 1), String::concat, Codecs.STRING);
    }

    private static List<String> changes(Rig rig) {
        return rig.harness.takeRecords(ROWS).stream()
                .map(change -> change.key() + " " + change.value())
                .toList();
    }
}
