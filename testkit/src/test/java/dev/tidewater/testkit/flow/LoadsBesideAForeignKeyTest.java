package dev.tidewater.testkit.flow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Table;
import dev.tidewater.testkit.JobHarness;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Orders need their customers loaded first, and the customers refer to a table that is made of the orders. */
class LoadsBesideAForeignKeyTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBackfillGetsItsRowsWhicheverJoinIsDeclaredFirst(boolean isForeignKeyFirst) {
        Consumer<Pipeline> joins = pipeline -> {
            Flow<String, String> orders = pipeline.from(Job.reading("orders", Codecs.STRING, Codecs.STRING));
            Table<String, String> customers = pipeline.table(Job.reading("customers", Codecs.STRING, Codecs.STRING));
            Table<String, String> sold = orders.keyBy(product -> product, Codecs.STRING, Codecs.STRING)
                    .asTable();
            Runnable byForeignKey = () -> customers
                    .leftJoin("likes", sold, product -> product, (product, sale) -> product, Codecs.STRING)
                    .to(Output.upserts("liked", Codecs.STRING, Codecs.STRING));
            Runnable plain = () -> orders.byKey()
                    .join("named", customers, (order, customer) -> customer.orElse("none"))
                    .to(Rig.OUT);
            (isForeignKeyFirst ? byForeignKey : plain).run();
            (isForeignKeyFirst ? plain : byForeignKey).run();
        };

        JobHarness job = JobHarness.runUntil(() -> Rig.job(joins), 10_000, before -> {
            before.input("orders", Codecs.STRING, Codecs.STRING).send("ann", "tea", 1_000);
            before.input("customers", Codecs.STRING, Codecs.STRING).send("ann", "coffee", 30_000);
        });

        assertThat(job.take(Rig.OUT)).containsExactly(Map.entry("ann", "coffee"));
    }
}
