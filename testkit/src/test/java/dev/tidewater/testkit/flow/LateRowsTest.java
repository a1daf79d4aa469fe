package dev.tidewater.testkit.flow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Table;
import dev.tidewater.testkit.Disruption;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** The late changes of a table that is made with {@code asTable()}. A value is its time, a key and a text. */
class LateRowsTest {
    private static final Output<String, String> COPIES = Output.appends("copies", Codecs.STRING, Codecs.STRING);

    @Test
    void aLateChangeCountsUnlessItsRowIsNewer() {
        assertThat(join(rows -> rows.byKey().asTable())).containsExactly("200,ann,new", "300,bob,new");
    }

    @Test
    void itPassesAFilterAndANewKey() {
        assertThat(join(rows -> rows.filter(row -> !row.equals("200,ann,new"))
                        .keyBy(row -> row.split(",", -1)[1], Codecs.STRING, Codecs.STRING)
                        .asTable()))
                .containsExactly("150,ann,mid", "300,bob,new");
    }

    @Test
    void itPassesAMapIfTheRowStillTellsItsTime() {
        assertThat(join(rows -> shout(rows).byKey(Codecs.STRING).asTable(LateRowsTest::timeOf)))
                .containsExactly("200,ANN,NEW", "300,BOB,NEW");
        assertThatThrownBy(() -> join(rows -> shout(rows).byKey(Codecs.STRING).asTable()))
                .hasMessageContaining("asTable(row -> itsTime)");
    }

    @Test
    void itIsMappedOnceHoweverManyJoinsUseTheTable() {
        Rig rig = new Rig(Disruption.NONE, pipeline -> {
            Table<String, byte[]> table = pipeline.from(Job.reading("rows", Codecs.STRING, Codecs.BYTES)
                            .eventTime(
                                    EventTime.<byte[]>ofRecords(Duration.ZERO).lateTo("late")))
                    .map(row -> {
                        row[0] *= 10;
                        return row;
                    })
                    .byKey(Codecs.BYTES)
                    .asTable();
            KeyedFlow<String, String> orders = pipeline.from(topic("orders")).byKey();
            orders.join("one", table, (_, row) -> "costs " + row.orElseThrow()[0])
                    .to(Rig.OUT);
            orders.join("two", table, (_, row) -> "costs " + row.orElseThrow()[0])
                    .to(Rig.OUT);
        });

        rig.harness.input("rows", Codecs.STRING, Codecs.BYTES).send("ann", new byte[] {2}, 900);
        rig.harness.input("rows", Codecs.STRING, Codecs.BYTES).send("ann", new byte[] {1}, 200);
        send(rig, "orders", "2000,ann,book");

        assertThat(rig.results()).containsExactly("ann costs 10", "ann costs 10");
    }

    @Test
    void theAuthorsOwnFunctionForLateEventsIsStillCalled() {
        Rig rig = new Rig(Disruption.NONE, pipeline -> {
            Stage.Builder<String, String> rows =
                    topic("rows").writing(COPIES).onLate((key, row, context) -> context.emit(COPIES, key, row));
            Table<String, String> table = pipeline.from(rows).byKey().asTable();
            pipeline.from(topic("orders"))
                    .byKey()
                    .join("join", table, (_, row) -> row.orElse("none"))
                    .to(Rig.OUT);
        });

        send(rig, "rows", "900,ann,timely");
        send(rig, "rows", "200,ann,late");
        send(rig, "orders", "2000,ann,book");

        assertThat(rig.results()).containsExactly("ann 200,ann,late");
        assertThat(rig.harness.take(COPIES)).extracting(Map.Entry::getValue).containsExactly("200,ann,late");
    }

    @Test
    void whatThatFunctionDoesToTheRowDoesNotReachTheTable() {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> joinWith(
                        "one",
                        pipeline.from(prices().onLate((_, row, _) -> row[0] *= 10))
                                .byKey()
                                .asTable(),
                        pipeline.from(topic("orders")).byKey()));

        assertThat(joinAfterALatePrice(rig)).containsExactly("ann one 1");
    }

    @Test
    void itTakesTheBranchesInTheirOwnOrderAndNotInThatOfTheJoins() {
        Rig rig = new Rig(Disruption.NONE, pipeline -> {
            Flow<String, byte[]> rows = pipeline.from(prices());
            Table<String, byte[]> plain = rows.filter(_ -> true).byKey().asTable();
            Table<String, byte[]> scaled = rows.map(row -> {
                        row[0] *= 10;
                        return row;
                    })
                    .byKey(Codecs.BYTES)
                    .asTable();
            KeyedFlow<String, String> orders = pipeline.from(topic("orders")).byKey();
            joinWith("scaled", scaled, orders);
            joinWith("plain", plain, orders);
        });

        assertThat(joinAfterALatePrice(rig)).containsExactlyInAnyOrder("ann plain 1", "ann scaled 10");
    }

    @Test
    void thatFunctionDoesNotSeeWhatAMapDoesToTheRow() {
        Rig rig = new Rig(Disruption.NONE, pipeline -> {
            Table<String, byte[]> scaled = pipeline.from(prices().writing(COPIES)
                            .onLate((key, row, context) -> context.emit(COPIES, key, "was " + row[0])))
                    .map(row -> {
                        row[0] *= 10;
                        return row;
                    })
                    .byKey(Codecs.BYTES)
                    .asTable();
            joinWith("scaled", scaled, pipeline.from(topic("orders")).byKey());
        });

        assertThat(joinAfterALatePrice(rig)).containsExactly("ann scaled 10");
        assertThat(rig.harness.take(COPIES)).extracting(Map.Entry::getValue).containsExactly("was 1");
    }

    private static Stage.Builder<String, byte[]> prices() {
        return Job.reading("rows", Codecs.STRING, Codecs.BYTES)
                .eventTime(EventTime.<byte[]>ofRecords(Duration.ZERO).lateTo("late"));
    }

    private static void joinWith(String name, Table<String, byte[]> table, KeyedFlow<String, String> orders) {
        orders.join(name, table, (_, row) -> name + " " + row.orElseThrow()[0]).to(Rig.OUT);
    }

    private static List<String> joinAfterALatePrice(Rig rig) {
        rig.harness.input("rows", Codecs.STRING, Codecs.BYTES).send("ann", new byte[] {2}, 900);
        rig.harness.input("rows", Codecs.STRING, Codecs.BYTES).send("ann", new byte[] {1}, 200);
        send(rig, "orders", "2000,ann,book");
        return rig.results();
    }

    private static Flow<String, String> shout(Flow<String, String> rows) {
        return rows.map(row -> row.toUpperCase(Locale.ROOT));
    }

    /** Also requires that no late change reaches another branch of the table's flow. */
    private static List<String> join(Function<Flow<String, String>, Table<String, String>> table) {
        Rig rig = new Rig(Disruption.NONE, pipeline -> {
            Flow<String, String> rows = pipeline.from(topic("rows"));
            rows.to(COPIES);
            pipeline.from(topic("orders"))
                    .byKey()
                    .joinAsOf("join", table.apply(rows), (_, row) -> row.orElse("none"))
                    .to(Rig.OUT);
        });

        for (String row :
                List.of("150,ann,mid", "300,bob,new", "900,cy,x", "200,ann,new", "100,bob,old", "9000,cy,x")) {
            send(rig, "rows", row);
        }
        List.of("2000,ann,book", "2001,bob,pen", "9000,cy,x").forEach(order -> send(rig, "orders", order));

        assertThat(rig.harness.take(COPIES)).hasSize(4);
        assertThat(rig.harness.takeRejects("late")).hasSize(2);
        return rig.harness.take(Rig.OUT).stream()
                .map(Map.Entry::getValue)
                .sorted()
                .toList();
    }

    private static void send(Rig rig, String topic, String value) {
        rig.send(topic, value.split(",", -1)[1], value, timeOf(value));
    }

    private static Stage.Builder<String, String> topic(String name) {
        return Job.reading(name, Codecs.STRING, Codecs.STRING)
                .eventTime(EventTime.of(LateRowsTest::timeOf, Duration.ofMillis(20))
                        .lateTo("late"));
    }

    private static long timeOf(String value) {
        return Long.parseLong(value.split(",", -1)[0]);
    }
}
