package dev.tidewater.engine.controller.starts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Table;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Which inputs a {@code --start} goes for if it names none. Each job joins "questions" with a table that is made from "rows". */
class StartWithoutATopicTest {
    private static final Output<String, String> OUT = Output.appends("out", Codecs.STRING, Codecs.STRING);
    private static final StartAt LATEST = new StartAt.Latest();
    private static final StartAt FILE = new StartAt.Offsets("the file", _ -> List.of());

    private interface TableMaker extends Function<Pipeline, Table<String, String>> {}

    static List<TableMaker> tables() {
        return List.of(
                pipeline -> pipeline.table(topic("rows")),
                pipeline -> pipeline.from(topic("rows")).byKey().asTable(),
                pipeline -> rekeyed(pipeline.from(topic("rows"))).asTable(),
                pipeline -> reduced(pipeline.from(topic("rows").readingTable()).byKey()));
    }

    static List<TableMaker> streams() {
        return List.of(
                pipeline -> reduced(pipeline.from(topic("rows")).byKey()),
                pipeline -> reduced(rekeyed(pipeline.from(topic("rows")))),
                pipeline -> {
                    Flow<String, String> rows = pipeline.from(topic("rows"));
                    rows.to(OUT);
                    return rows.byKey().asTable();
                });
    }

    @ParameterizedTest
    @MethodSource("tables")
    void aTableIsLeftOut(TableMaker table) {
        Job job = joining(table);

        assertThat(bare(FILE).kindsIn(job).keySet()).containsExactly("questions");
        assertThat(bare(LATEST).doubtAbout(job.stages())).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("streams")
    void offsetsHoldForAStreamThatAlsoMakesATableOnceThatIsNamed(TableMaker table) {
        Job job = joining(table);

        InputStarts named = new InputStarts(Map.of("rows", FILE), Optional.of(FILE));

        assertThat(bare(FILE).doubtAbout(job.stages())).get().asString().contains("--start rows=WHERE");
        assertThat(named.kindsIn(job).keySet()).containsExactlyInAnyOrder("questions", "rows");
        assertThat(named.doubtAbout(job.stages())).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("streams")
    void latestIsRefusedForSuchAStreamUntilThatIsNamed(TableMaker table) {
        Job job = joining(table);
        InputStarts asAdvised = new InputStarts(Map.of("rows", new StartAt.Earliest()), Optional.of(LATEST));

        assertThat(bare(LATEST).doubtAbout(job.stages())).get().asString().contains("Add --start rows=earliest");
        assertThat(asAdvised.doubtAbout(job.stages())).isEmpty();
    }

    private static InputStarts bare(StartAt start) {
        return new InputStarts(Map.of(), Optional.of(start));
    }

    private static Job joining(TableMaker table) {
        Pipeline pipeline = new Pipeline();
        pipeline.from(topic("questions"))
                .byKey()
                .join("answer", table.apply(pipeline), (_, row) -> row.orElse(""))
                .to(OUT);
        return pipeline.job();
    }

    private static KeyedFlow<String, String> rekeyed(Flow<String, String> rows) {
        return rows.keyBy(row -> row, Codecs.STRING, Codecs.STRING);
    }

    private static Table<String, String> reduced(KeyedFlow<String, String> rows) {
        return rows.reduce("all", String::concat).byKey().asTable();
    }

    private static Stage.Builder<String, String> topic(String name) {
        return Job.reading(name, Codecs.STRING, Codecs.STRING);
    }
}
