package dev.tidewater.examples.orders;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.testkit.Disruption;
import dev.tidewater.testkit.JobHarness;
import dev.tidewater.testkit.Reject;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class OrdersTest {
    private static final String ORDER = "{'id':1,'customer_id':7,'amount':'9.50'}";

    private JobHarness harness;

    @ParameterizedTest
    @EnumSource
    void anOrderMeetsItsCustomersLatestChangeAndItsDeleteIsATombstone(Disruption disruption) {
        harness = JobHarness.start(() -> new Orders().job(Parameters.none()), disruption, 3);

        assertThat(nameAfter("{'op':'r','before':null,'after':{'id':7,'name':'Ann'}}"))
                .isEqualTo("Ann");
        assertThat(nameAfter("{'op':'u','before':null,'after':{'id':7,'name':'Anne'}}"))
                .isEqualTo("Anne");
        assertThat(nameAfter("{'op':'d','before':{'id':7,'name':''},'after':null}"))
                .isNull();
        assertThat(nameAfter("{'op':'c','after':{'id':7,'name':'Bo'}}")).isEqualTo("Bo");
        assertThat(nameAfter(null))
                .as("after compaction has left only the tombstone")
                .isNull();
        send("orders", 1, "{'op':'d','before':" + ORDER + "}");

        assertThat(harness.take(Orders.NAMED)).singleElement().satisfies(record -> {
            assertThat(record.getKey()).isEqualTo(new Orders.Id(1));
            assertThat(record.getValue()).isNull();
        });
        assertThat(harness.takeRejects("shop.rejects")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'id':7,'name':'Bare'}                                | no change event
            {'op':'t'}                                            | no change of one row
            {'op':'u','after':null}                               | no row in 'after'
            {'schema':{},'payload':{'op':'d','after':null}}       | Kafka Connect envelope
            """)
    void aRecordOfAnotherShapeDeletesNothing(String value, String cause) {
        harness = JobHarness.start(() -> new Orders().job(Parameters.none()));
        nameAfter("{'op':'c','after':{'name':'Ann'}}");

        assertThat(nameAfter(value)).isEqualTo("Ann");
        assertThat(harness.takeRejects("shop.rejects"))
                .map(Reject::reason)
                .singleElement()
                .asString()
                .contains(cause);
    }

    @Test
    void aTableOfChangesCannotTakeItsTimeFromAField() {
        var source = Job.reading("changes", Codecs.STRING, Codecs.LONG)
                .eventTime(EventTime.of(Long::longValue, Duration.ZERO));

        assertThatThrownBy(() -> new Pipeline().changeTable(source, Optional::of, Codecs.LONG))
                .hasMessageContaining("EventTime.ofRecords");
    }

    private String nameAfter(String customerChange) {
        send("customers", 7, customerChange);
        send("orders", 1, "{'op':'u','before':" + ORDER + ",'after':" + ORDER + "}");
        List<Orders.NamedOrder> named = harness.take(Orders.NAMED).stream()
                .map(record -> record.getValue())
                .toList();
        assertThat(named).hasSize(1);
        return named.get(0).customer();
    }

    private void send(String table, int id, String json) {
        harness.advance(Duration.ofSeconds(1));
        harness.input("shop.public." + table, Codecs.STRING, Codecs.STRING)
                .send("{\"id\":" + id + "}", json == null ? null : json.replace('\'', '"'));
    }
}
