package dev.tidewater.testkit.flow;

import static dev.tidewater.testkit.flow.Rig.OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Table;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.testkit.Disruption;
import java.time.Duration;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A table whose changes reach Kafka some time after they were made, as a database's do. A row is "name@time". */
class TableChangesTest {
    @ParameterizedTest
    @EnumSource
    void aRowThatIsDeletedAndInsertedAgainIsInTheTable(Disruption disruption) {
        Rig rig = asOf(disruption);

        rig.send("right", "ann", "old@100", 110).send("right", "ann", null, 215).send("right", "ann", "new@200", 215);
        rig.send("left", "ann", "199", 199).send("left", "ann", "200", 200).send("left", "ann", "300", 300);
        end(rig);

        assertThat(rig.results()).containsExactly("ann 199 old@100", "ann 200 new@200", "ann 300 new@200");
        assertThat(rig.harness.takeRejects("late")).isEmpty();
        assertThat(rig.cells("j", "ann", "j.held-changes") + rig.cells("j", "ann", "j.waiting"))
                .isZero();
    }

    @Test
    void aRowWhoseTimeIsAheadOfItsTombstoneIsStillDeleted() {
        Rig rig = asOf(Disruption.NONE);

        rig.send("right", "ann", "row@110", 100).send("right", "ann", null, 105).send("left", "ann", "300", 300);
        end(rig);

        assertThat(rig.results()).containsExactly("ann 300 none");
    }

    @Test
    void aTombstoneInAReplayMakesNoLaterChangeLate() {
        Rig rig = asOf(Disruption.NONE);

        rig.send("right", "bob", null, 9_000)
                .send("right", "ann", "row@100", 9_000)
                .send("left", "ann", "100", 100);
        end(rig);

        assertThat(rig.results()).containsExactly("ann 100 row@100");
    }

    @ParameterizedTest
    @EnumSource
    void aLateChangeCountsFromTheWatermarkThatItMet(Disruption disruption) {
        Rig rig = asOf(disruption);

        rig.send("right", "ann", "old@100", 100).send("right", "bob", "row@520", 520);
        rig.send("right", "ann", "new@200", 530);
        rig.send("left", "ann", "499", 499).send("left", "ann", "500", 500);
        end(rig);

        assertThat(rig.results()).containsExactly("ann 499 old@100", "ann 500 new@200");
        assertThat(rig.harness.takeRejects("late")).hasSize(1);
    }

    @Test
    void aLateChangeDoesNotReplaceANewerRow() {
        Rig rig = asOf(Disruption.NONE);

        rig.send("right", "ann", "new@200", 200).send("right", "bob", "row@520", 520);
        rig.send("right", "ann", "old@100", 530).send("left", "ann", "600", 600);
        end(rig);

        assertThat(rig.results()).containsExactly("ann 600 new@200");
    }

    @Test
    void everyRowEndsOnItsLastChangeHoweverLongEachTookToReachKafka() {
        Rig rig = asOf(Disruption.NONE);
        Random random = new Random(1);
        String[] rows = new String[60];
        long[] times = new long[rows.length];

        rig.harness.atOnce(() -> {
            for (int i = 0; i < 600; i++) {
                int key = random.nextInt(rows.length);
                long stamp = 1_000 + i;
                times[key] = Math.max(times[key], stamp + 10 - random.nextInt(100));
                rows[key] = random.nextInt(3) == 0 ? null : i + "@" + times[key];
                rig.send("right", "k" + key, rows[key], stamp);
            }
            IntStream.range(0, rows.length).forEach(key -> rig.send("left", "k" + key, "sees", 5_000));
        });
        end(rig);

        assertThat(rig.results())
                .containsExactlyInAnyOrderElementsOf(IntStream.range(0, rows.length)
                        .mapToObj(key -> "k" + key + " " + withRow("sees", Optional.ofNullable(rows[key])))
                        .toList());
    }

    @ParameterizedTest
    @EnumSource
    void aPlainJoinSeesALateChangeButAWindowOfTheChangesDoesNot(Disruption disruption) {
        Rig rig = new Rig(disruption, pipeline -> {
            Table<String, String> table = table(pipeline);
            pipeline.from(Rig.topic("left"))
                    .byKey()
                    .join("j", table, TableChangesTest::withRow)
                    .to(OUT);
            table.changes()
                    .window(Windows.tumbling(Duration.ofSeconds(1)))
                    .aggregate("changes", Aggregate.count())
                    .map(window -> "changed " + window.value())
                    .to(OUT);
        });

        rig.send("right", "bob", "row@500", 500)
                .send("right", "ann", "row@100", 500)
                .send("left", "ann", "600", 600);
        end(rig);

        assertThat(rig.results()).containsExactly("ann 600 row@100", "bob changed 1");
    }

    private static Rig asOf(Disruption disruption) {
        return new Rig(
                disruption,
                pipeline -> pipeline.from(Rig.topic("left"))
                        .byKey()
                        .joinAsOf("j", table(pipeline), TableChangesTest::withRow)
                        .to(OUT));
    }

    private static Table<String, String> table(Pipeline pipeline) {
        EventTime<String> time = EventTime.of(
                row -> Long.parseLong(row.substring(row.indexOf('@') + 1)), Duration.ofMillis(Rig.LATENESS));
        return pipeline.table(Job.reading("right", Codecs.STRING, Codecs.STRING).eventTime(time.lateTo("late")));
    }

    private static void end(Rig rig) {
        rig.send("right", "~", "@" + Rig.END_OF_TIME, Rig.END_OF_TIME).send("left", "~", "", Rig.END_OF_TIME);
    }

    private static String withRow(String value, Optional<String> row) {
        return value + " " + row.orElse("none");
    }
}
