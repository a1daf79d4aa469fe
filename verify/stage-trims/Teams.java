import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.Output;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.ValueSpec;

/**
 * Numbers each player's events, and in a second stage each team's. An event is {@code TEAM NUMBER}, and its result is
 * {@code PLAYER NUMBER COUNT_OF_PLAYER COUNT_OF_TEAM}.
 */
public final class Teams implements JobProvider {
    private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Codecs.LONG);
    private static final Output<String, String> BY_TEAM = Output.internal("by-team", Codecs.STRING, Codecs.STRING);
    private static final Output<String, String> RESULTS = Output.appends("results", Codecs.STRING, Codecs.STRING);

    @Override
    public String name() {
        return "teams";
    }

    @Override
    public Job job(Parameters parameters) {
        return Job.reading("events", Codecs.STRING, Codecs.STRING)
                .keeping(COUNT)
                .writing(BY_TEAM)
                .process((player, event, context) -> {
                    String[] words = event.split(" ", -1);
                    context.emit(BY_TEAM, words[0], player + " " + words[1] + " " + count(context));
                })
                .then(Job.reading(BY_TEAM)
                        .keeping(COUNT)
                        .writing(RESULTS)
                        .process((team, event, context) -> context.emit(RESULTS, team, event + " " + count(context))));
    }

    private static long count(Context context) {
        long count = context.state(COUNT).orElse(0L) + 1;
        context.state(COUNT).set(count);
        return count;
    }
}
