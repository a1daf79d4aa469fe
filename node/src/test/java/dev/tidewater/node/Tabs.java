package dev.tidewater.node;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Output;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.SavepointWriter;
import dev.tidewater.api.StateGenerator;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import java.time.Duration;
import java.util.List;

/** A job that shows all of a guest's state in each answer, and a generator of the state that it starts with. */
public final class Tabs implements JobProvider {
    static final int GUESTS = 500;

    private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Codecs.LONG);
    private static final MapSpec<Long, Long> PRICES = new MapSpec<>("prices", Codecs.LONG, Codecs.LONG);
    private static final ListSpec<String> ORDERS = new ListSpec<>("orders", Codecs.STRING);
    private static final ValueSpec<String> COUPON = new ValueSpec<>("coupon", Codecs.STRING);
    private static final MapSpec<String, Long> OFFERS = new MapSpec<>("offers", Codecs.STRING, Codecs.LONG);
    private static final ListSpec<String> NOTES = new ListSpec<>("notes", Codecs.STRING);
    private static final Output<String, String> TABS = Output.appends("tabs", Codecs.STRING, Codecs.STRING);
    private static final Output<String, String> CALLS = Output.appends("calls", Codecs.STRING, Codecs.STRING);

    /** What is called stale has expired already. */
    public static final class Opening implements StateGenerator {
        @Override
        public void generate(Parameters arguments, SavepointWriter savepoint) {
            for (long next = 0; next < GUESTS; next++) {
                long guest = next;
                savepoint.write("guests", "g" + guest, state -> {
                    state.set(COUNT, guest);
                    for (long item = 0; item < 200; item++) {
                        state.put(PRICES, item, guest + item);
                    }
                    state.add(ORDERS, "old");
                    state.setTimer(Timer.inProcessingTime(1).tagged("wake"));
                    state.expiringAt(1).set(COUPON, "stale");
                    state.expiringAt(1).put(OFFERS, "stale", 1L);
                    state.expiringAt(1).add(NOTES, "stale");
                    state.expiringAt(Long.MAX_VALUE / 2).put(OFFERS, "standing", guest);
                    state.expiringAt(Long.MAX_VALUE / 2).add(NOTES, "regular");
                });
            }
        }
    }

    /** The answer to a guest's order of this number, counted from 0. */
    static String answer(int guest, int order) {
        return "%d %d %d old..o%d null [standing=%d] %d"
                .formatted(guest + order + 1, guest + order % 200, order + 2, order, guest, order + 2);
    }

    @Override
    public String name() {
        return "tabs";
    }

    @Override
    public Job job(Parameters parameters) {
        Ttl day = Ttl.inProcessingTime(Duration.ofDays(1));
        return Job.reading("guests", Codecs.STRING, Codecs.STRING)
                .keeping(COUNT, PRICES, ORDERS)
                .expiring(COUPON, day)
                .expiring(OFFERS, day)
                .expiring(NOTES, day)
                .writing(TABS, CALLS)
                .onTimer((guest, timer, context) -> context.emit(CALLS, guest, timer.tag()))
                .process((guest, order, context) -> {
                    context.state(COUNT).set(context.state(COUNT).orElse(0L) + 1);
                    context.state(ORDERS).add("o" + order);
                    context.state(NOTES).add(order);
                    List<String> orders = context.state(ORDERS).get();
                    context.emit(
                            TABS,
                            guest,
                            "%d %d %d %s..%s %s %s %d"
                                    .formatted(
                                            context.state(COUNT).get(),
                                            context.state(PRICES).get(Long.parseLong(order) % 200),
                                            orders.size(),
                                            orders.getFirst(),
                                            orders.getLast(),
                                            context.state(COUPON).get(),
                                            context.state(OFFERS).entries(),
                                            context.state(NOTES).size()));
                });
    }
}
