package dev.tidewater.node;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Output;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A job of two stages in several versions: it counts each customer's orders, and then each item's. */
public class Shop implements JobProvider {
    private static final Output<String, String> BY_ITEM = Output.internal("by-item", Codecs.STRING, Codecs.STRING);
    private static final MapSpec<String, Long> ITEMS = new MapSpec<>("items", Codecs.STRING, Codecs.LONG);
    private static final ListSpec<String> HISTORY = new ListSpec<>("history", Codecs.STRING);
    private static final ValueSpec<String> LAST = new ValueSpec<>("last", Codecs.STRING);
    private static final ValueSpec<Long> SOLD = new ValueSpec<>("sold", Codecs.LONG);

    /** Reads what the first version wrote, which cannot read what this writes. */
    public static class Second extends Shop {
        @Override
        Codec<Long> counts() {
            return new Text("count/2", Set.of("count/1"), "#", "#?");
        }
    }

    /** Gives the first stage its first timers. */
    public static final class Third extends Second {
        @Override
        Stage.Builder<String, String> orders() {
            return super.orders().expiring(LAST, Ttl.inProcessingTime(Duration.ofHours(1)));
        }

        @Override
        void onOrder(String item, Context context) {
            context.state(LAST).set(item);
        }
    }

    /** Says that it has a format of its own. */
    public static final class Incompatible extends Shop {
        @Override
        Codec<Long> counts() {
            return new Text("count/3", Set.of(), "!", "!");
        }
    }

    /** Has a format of its own, and does not say so. */
    public static final class Careless extends Shop {
        @Override
        Codec<Long> counts() {
            return new Text("count/1", Set.of(), "!", "!");
        }
    }

    private record Text(String format, Set<String> olderFormats, String writtenMark, String readMarks)
            implements Codec<Long> {
        @Override
        public byte[] encode(Long count) {
            return Codecs.STRING.encode(writtenMark + count);
        }

        @Override
        public Long decode(byte[] bytes, int offset, int length) {
            Matcher matcher =
                    Pattern.compile(readMarks + "([0-9]+)").matcher(Codecs.STRING.decode(bytes, offset, length));
            if (!matcher.matches()) {
                throw new BadRecordException("not a count");
            }
            return Long.valueOf(matcher.group(1));
        }

        /** The unsound versions give none, so that the other checks have to find them. */
        @Override
        public Map<String, Long> examples() {
            return writtenMark.equals("!") ? Map.of() : Map.of("dozen", 12L);
        }
    }

    Codec<Long> counts() {
        return new Text("count/1", Set.of(), "", "");
    }

    Stage.Builder<String, String> orders() {
        return Job.reading("orders", Codecs.STRING, Codecs.STRING);
    }

    void onOrder(String item, Context context) {}

    @Override
    public String name() {
        return "shop";
    }

    @Override
    public Job job(Parameters parameters) {
        ValueSpec<Long> count = new ValueSpec<>("count", counts());
        Output<String, String> sales = Output.appends(parameters.text("sales", "sales"), Codecs.STRING, Codecs.STRING);
        return orders().keeping(count, ITEMS, HISTORY)
                .writing(BY_ITEM)
                .process((customer, item, context) -> {
                    context.state(count).set(context.state(count).orElse(0L) + 1);
                    context.state(ITEMS).put(item, context.state(ITEMS).getOrDefault(item, 0L) + 1);
                    context.state(HISTORY).add(item);
                    onOrder(item, context);
                    context.emit(BY_ITEM, item, customer);
                })
                .then(Job.reading(BY_ITEM)
                        .keeping(SOLD)
                        .writing(sales)
                        .onTimer((item, timer, context) -> {})
                        .process((item, customer, context) -> {
                            long sold = context.state(SOLD).orElse(0L) + 1;
                            context.state(SOLD).set(sold);
                            context.timers()
                                    .set(Timer.inProcessingTime(Long.MAX_VALUE / 2)
                                            .tagged("restock"));
                            context.emit(sales, item, Long.toString(sold));
                        }));
    }
}
