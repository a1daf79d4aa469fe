package dev.tidewater.examples.orders;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.Output;
import dev.tidewater.api.OutputRecord;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.flow.ChangeEvent;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Table;
import dev.tidewater.codecs.JsonCodec;
import java.math.BigDecimal;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Keeps a topic of a database's orders, each with the name that its customer had when the order last changed. */
public final class Orders implements JobProvider {
    /** Debezium's key is a row's primary key. */
    public record Id(long id) {}

    public record Customer(String name) {}

    public record CustomerChange(
            @Nullable String op, @Nullable Customer after) implements ChangeEvent<Customer> {}

    /** The connector sends a decimal as text, which loses no digits. */
    public record Order(
            long id, @JsonProperty("customer_id") long customerId, String amount) {}

    public record OrderChange(
            @Nullable String op,
            @Nullable Order before,
            @Nullable Order after) implements ChangeEvent<Order> {
        /** All of an order's changes must pass through one customer, or a delete could overtake the insert. */
        Order order() {
            Order order = row().orElse(before);
            if (order == null || (before != null && before.customerId() != order.customerId())) {
                throw new BadRecordException("an order must keep its customer, and a delete must have its 'before'");
            }
            return order;
        }
    }

    /** @param customer null if there was none */
    public record NamedOrder(long id, @Nullable String customer, BigDecimal amount) {}

    private static final Codec<Id> ID = JsonCodec.of(Id.class);
    private static final Codec<OrderChange> ORDER_CHANGE = JsonCodec.of(OrderChange.class);
    private static final String REJECTS = "shop.rejects";

    static final Output<Id, NamedOrder> NAMED = Output.upserts("named-orders", ID, JsonCodec.of(NamedOrder.class));

    @Override
    public String name() {
        return "orders";
    }

    @Override
    public Job job(Parameters parameters) {
        Pipeline pipeline = new Pipeline();
        Table<Id, Customer> customers = pipeline.changeTable(
                Job.reading("shop.public.customers", ID, JsonCodec.of(CustomerChange.class))
                        .deadLetters(REJECTS),
                ChangeEvent::row,
                JsonCodec.of(Customer.class));
        pipeline.from(Job.reading("shop.public.orders", ID, ORDER_CHANGE).deadLetters(REJECTS))
                .keyBy(change -> new Id(change.order().customerId()), ID, ORDER_CHANGE)
                .join("customer", customers, Orders::named)
                .toRecords(NAMED, (customer, record) -> record);
        return pipeline.job();
    }

    private static OutputRecord<Id, NamedOrder> named(OrderChange change, Optional<Customer> customer) {
        Order order = change.order();
        Id id = new Id(order.id());
        String name = customer.map(Customer::name).orElse(null);
        return change.row().isEmpty()
                ? OutputRecord.tombstone(id)
                : OutputRecord.of(id, new NamedOrder(order.id(), name, new BigDecimal(order.amount())));
    }
}
