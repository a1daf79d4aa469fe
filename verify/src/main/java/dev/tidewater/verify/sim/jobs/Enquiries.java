package dev.tidewater.verify.sim.jobs;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Output;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.ValueSpec;

/**
 * A job whose calls wait for different things when they are run again. On its key's even turns an event reads an entry of a
 * map, and on the odd ones it calls a service. So a call that was started ahead of its turn, on an older count, often leaves a
 * page on its way and then waits for a service.
 */
public final class Enquiries {
    /** Each event's turn, and the note that it read. */
    public static final Output<String, String> ANSWERS = Output.appends("answers", Codecs.STRING, Codecs.STRING);

    private static final ValueSpec<Long> TURNS = new ValueSpec<>("turns", Codecs.LONG);
    private static final MapSpec<Long, String> NOTES = new MapSpec<>("notes", Codecs.LONG, Codecs.STRING);
    private static final int SLOTS = 64;

    private Enquiries() {}

    /** An event's value is its id. */
    public static Job job(Partitioner partitioner) {
        return Job.reading(Ledger.INPUT, Codecs.STRING, Codecs.LONG)
                .partitionedBy(partitioner)
                .writing(ANSWERS)
                .process(Enquiries::take);
    }

    public static boolean asksOn(long turn) {
        return turn % 2 == 1;
    }

    public static long slotReadBy(long id) {
        return id * 7 % SLOTS;
    }

    /** Names an event in its requests. Some go to a service that only reads. */
    public static String callOf(long id) {
        return (id % 5 == 0 ? Lookups.READ : "") + id;
    }

    public static long slotWrittenBy(long id) {
        return id % SLOTS;
    }

    /** Long enough that the notes do not all stay in a small cache. */
    public static String noteOf(long id) {
        return (id + ".").repeat(10);
    }

    private static void take(String key, long id, Context context) {
        long turn = context.state(TURNS).orElse(0L);
        context.state(TURNS).set(turn + 1);
        String seen = "";
        if (asksOn(turn)) {
            Lookups.ask(context, key, callOf(id), turn, 0, 0);
        } else {
            seen = context.state(NOTES).getOrDefault(slotReadBy(id), "");
        }
        context.state(NOTES).put(slotWrittenBy(id), noteOf(id));
        context.emit(ANSWERS, key, turn + " " + seen);
    }
}
