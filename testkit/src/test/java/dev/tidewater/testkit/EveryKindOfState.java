package dev.tidewater.testkit;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofSeconds;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Output;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.ProcessFunction;
import dev.tidewater.api.flow.Windowed;
import dev.tidewater.api.flow.Windows;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The job of the savepoints that are checked in. It shows all its state in its answers, and no answer depends on how its
 * partitions interleave. Old savepoints hold what it did, so what it does must not change.
 */
public final class EveryKindOfState implements JobProvider {
    static final Output<String, String> ANSWERS = Output.appends("answers", Codecs.STRING, Codecs.STRING);

    /** In the year 2128. */
    static final long FAR_OFF_MILLIS = 5_000_000_000_000L;

    private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Codecs.LONG);
    private static final MapSpec<String, Long> ITEMS = new MapSpec<>("items", Codecs.STRING, Codecs.LONG);
    private static final ListSpec<Long> TIMES = new ListSpec<>("times", Codecs.LONG);
    static final ValueSpec<Long> FIRST = new ValueSpec<>("first", Codecs.LONG);
    private static final ValueSpec<Long> LEASE = new ValueSpec<>("lease", Codecs.LONG);
    private static final MapSpec<Long, String> RECENT_ITEMS = new MapSpec<>("recent-items", Codecs.LONG, Codecs.STRING);
    private static final ListSpec<Long> RECENT_TIMES = new ListSpec<>("recent-times", Codecs.LONG);

    /** Each is a user and "time,item", a second after the last. */
    static List<Map.Entry<String, String>> events(int from, int until) {
        return IntStream.range(from, until)
                .mapToObj(n -> Map.entry("u" + n % 7, n * 1000L + ",i" + (n * n + n / 13) % 5))
                .toList();
    }

    @Override
    public String name() {
        return "every-kind";
    }

    @Override
    public Job job(Parameters parameters) {
        Pipeline pipeline = new Pipeline();
        Flow<String, String> events = pipeline.from(Job.reading("events", Codecs.STRING, Codecs.STRING)
                .eventTime(EventTime.of(EveryKindOfState::timeOf, ofSeconds(10)).lateTo("late")));
        events.byKey()
                .process("user", new User())
                .inStage(stage -> stage.keeping(COUNT, ITEMS, TIMES)
                        .expiring(FIRST, Ttl.inProcessingTime(ofDays(36_500)))
                        .expiring(LEASE, Ttl.inEventTime(ofSeconds(40)))
                        .expiring(RECENT_ITEMS, Ttl.inEventTime(ofSeconds(30)))
                        .expiring(RECENT_TIMES, Ttl.inEventTime(ofSeconds(45))))
                .to(ANSWERS);

        KeyedFlow<String, String> byItem = events.keyBy(EveryKindOfState::itemOf, Codecs.STRING, Codecs.STRING);
        count(byItem, "tumbling", Windows.tumbling(ofSeconds(70)));
        count(byItem, "sliding", Windows.sliding(ofSeconds(60), ofSeconds(20)));
        count(byItem, "session", Windows.session(ofSeconds(9)));
        byItem.inTimeOrder()
                .aggregate("running", Aggregate.sum(EveryKindOfState::timeOf))
                .map(sum -> "running " + sum)
                .to(ANSWERS);

        KeyedFlow<String, String> even = events.filter(event -> timeOf(event) % 2000 == 0)
                .keyBy(event -> "k" + timeOf(event) % 3000, Codecs.STRING, Codecs.STRING);
        KeyedFlow<String, String> odd = events.filter(event -> timeOf(event) % 2000 != 0)
                .keyBy(event -> "k" + timeOf(event) % 3000, Codecs.STRING, Codecs.STRING);
        even.intervalJoin("near", odd, ofSeconds(-20), ofSeconds(5), (left, right) -> "near " + left + " " + right)
                .to(ANSWERS);
        even.joinAsOf("as-of", odd.asTable(), (event, row) -> "as-of " + event + " " + row)
                .to(ANSWERS);
        return pipeline.job();
    }

    private static void count(KeyedFlow<String, String> flow, String name, Windows windows) {
        flow.window(windows)
                .aggregate(name, Aggregate.count())
                .map((Windowed<String, Long> it) ->
                        name + " " + it.startMillis() + "-" + it.endMillis() + " " + it.value())
                .to(ANSWERS);
    }

    static long timeOf(String event) {
        return Long.parseLong(event.substring(0, event.indexOf(',')));
    }

    static String itemOf(String event) {
        return event.substring(event.indexOf(',') + 1);
    }

    private static final class User implements ProcessFunction<String, String, String> {
        @Override
        public void process(String user, String event, Context context, Consumer<String> out) {
            long time = timeOf(event);
            String item = itemOf(event);
            context.state(COUNT).set(context.state(COUNT).orElse(0L) + 1);
            context.state(ITEMS).put(item, context.state(ITEMS).getOrDefault(item, 0L) + 1);
            context.state(TIMES).add(time);
            if (context.state(FIRST).get() == null) {
                context.state(FIRST).set(time);
            }
            if (context.state(LEASE).get() == null) {
                context.state(LEASE).set(time);
            }
            context.state(RECENT_ITEMS).put(time, item);
            context.state(RECENT_TIMES).add(time);
            context.timers().set(Timer.inEventTime(time + 25_500).tagged(item));
            context.timers().set(Timer.inProcessingTime(FAR_OFF_MILLIS).tagged("far off"));
            out.accept("user " + time + " " + describe(context));
        }

        @Override
        public void onTimer(String user, Timer timer, Context context, Consumer<String> out) {
            out.accept("timer " + timer.domain() + " " + timer.atMillis() + " " + timer.tag());
        }

        private static String describe(Context context) {
            return "count=" + context.state(COUNT).get()
                    + " items=" + context.state(ITEMS).entries()
                    + " times=" + context.state(TIMES).get()
                    + " first=" + context.state(FIRST).get()
                    + " lease=" + context.state(LEASE).get()
                    + " recent=" + context.state(RECENT_ITEMS).entries()
                    + context.state(RECENT_TIMES).get();
        }
    }
}
