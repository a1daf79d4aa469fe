package dev.tidewater.api.flow;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Output;
import dev.tidewater.api.spi.SourceMark;
import dev.tidewater.testkit.Disruption;
import dev.tidewater.testkit.JobHarness;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class MarkedRecordsTest {
    private static final Name NAME = new Name("order");
    private static final MapSpec<Long, Long> COUNTS = new MapSpec<>("counts", Codecs.LONG, Codecs.LONG);
    private static final MapSpec<byte[], String> RECORDS = new MapSpec<>("records", Codecs.BYTES, Codecs.STRING);
    private static final Output<String, String> OUT = Output.appends("out", Codecs.STRING, Codecs.STRING);

    @ParameterizedTest
    @EnumSource
    void aRecordThatIsStoredUnderItsTicketsOwnBytesComesInItsTurn(Disruption disruption) {
        JobHarness harness = JobHarness.start(MarkedRecordsTest::job, disruption);

        harness.input("in", Codecs.STRING, Codecs.LONG).send("held", 1L).send("later", 50L);

        assertThat(harness.take(OUT)).containsExactly(entry("held", "record"));
        assertThat(harness.state("in", "held", RECORDS)).isEmpty();
    }

    private static Job job() {
        MarkedRecords<String> marked = new MarkedRecords<>(NAME, COUNTS, RECORDS);
        return Job.reading("in", Codecs.STRING, Codecs.LONG)
                .eventTime(EventTime.of(Long::longValue, Duration.ZERO).lateTo("late"))
                .writing(OUT)
                .onTimer((key, timer, context) ->
                        marked.take(timer, context).ifPresent(value -> context.emit(OUT, key, value)))
                .process((_, millis, context) -> {
                    Ticket ticket = new Ticket(millis + 10, new SourceMark(0, 0, millis + 10, 0), 0, millis);
                    context.state(RECORDS).put(ticket.toBytes(), "record");
                    context.timers().set(ticket.toTimer(NAME.tag("~")));
                });
    }
}
