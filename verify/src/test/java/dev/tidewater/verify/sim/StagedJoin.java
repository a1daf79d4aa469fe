package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.storage.checkpoint.JoinOrder;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;

/** One worker runs a join of one key. A row is a number, and a result is the row that its event saw, or 0. */
abstract class StagedJoin extends StagedCounts {
    static final String ROWS = "rows";

    private static final Pattern ADVICE = Pattern.compile("tidewater order-join --stage (\\S+) --by (stamps|arrival)");

    StagedJoin(Job job) {
        super(job);
    }

    /** A job's first event ends the load of its table. */
    @BeforeEach
    void start() {
        startOneWorker();
        produce(INPUT, 0, 0);
        pass(2);
    }

    List<Long> laterResults() {
        return counts().stream().skip(1).toList();
    }

    void answerAsAdvised(JoinOrder answer) {
        assertThat(laterResults()).isEmpty();
        Remedy advised = problems().stream()
                .flatMap(problem -> ADVICE.matcher(problem).results())
                .map(command -> new Remedy.OrderJoin(command.group(1), JoinOrder.named(command.group(2))))
                .filter(remedy -> remedy.order() == answer)
                .findFirst()
                .orElseThrow();
        order(advised);
    }

    void assertHealthyWith(Long... rows) {
        assertThat(problems()).isEmpty();
        assertThat(laterResults()).containsExactly(rows);
    }

    void produce(String topic, int value, long ageMillis) {
        Entry record = new Entry(Codecs.STRING.encode("key"), Codecs.STRING.encode("" + value), List.of());
        only(topic).produce(List.of(record), world.timeline().wallMillis() - ageMillis, 0);
    }

    static Job withRows(Pipeline pipeline, KeyedFlow<String, String> events) {
        events.join(
                        "joined",
                        pipeline.table(Job.reading(ROWS, Codecs.STRING, Codecs.STRING)),
                        (_, row) -> row.map(Long::parseLong).orElse(0L))
                .to(COUNTS);
        return pipeline.job();
    }
}
