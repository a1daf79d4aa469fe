package dev.tidewater.examples.metering;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.Output;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.Timer;
import dev.tidewater.api.ValueSpec;
import java.time.Duration;

/**
 * The metering job with one more stage. Every reading is re-keyed to its {@link Account}, whose results go to {@code accounts} and whose
 * hours go to {@code hours}. A meter's id is its account's with one more digit.
 */
public final class MeteringAccounts implements JobProvider {
    /** A meter may report a day late. */
    public static final Duration LATENESS = Duration.ofHours(25);

    public static final Output<String, Charge> CHARGES = Output.internal("charges", Codecs.STRING, Charge.CODEC);
    public static final Output<String, byte[]> ACCOUNTS = Output.upserts("accounts", Codecs.STRING, Codecs.BYTES);
    public static final Output<String, byte[]> HOURS = Output.appends("hours", Codecs.STRING, Codecs.BYTES);

    private static final ValueSpec<Account> ACCOUNT = new ValueSpec<>("account", Account.CODEC);

    @Override
    public String name() {
        return "metering-accounts";
    }

    @Override
    public Job job(Parameters parameters) {
        MeteringFunction metering = new MeteringFunction();
        // Profiles go back and forth by weeks, and the benchmark sets the meters' clocks forward to close the hours.
        EventTime<Event> time = EventTime.of(Event::ts, LATENESS).allowingFutureTimes();
        Job meters = Metering.meters().eventTime(time).writing(CHARGES).process((id, event, context) -> {
            metering.process(id, event, context);
            if (event instanceof Event.Reading reading) {
                int last = id.length() - 1;
                int place = Math.floorMod(id.charAt(last) - '0', Account.METERS);
                context.emit(CHARGES, id.substring(0, last), new Charge(place, reading.ts(), reading.wh()));
            }
        });
        return meters.then(Job.reading(CHARGES)
                .named("accounts")
                .keeping(ACCOUNT)
                .writing(ACCOUNTS, HOURS)
                .onTimer(MeteringAccounts::closeHours)
                .process(MeteringAccounts::charge));
    }

    private static void charge(String id, Charge charge, Context context) {
        Account account = context.state(ACCOUNT).orElse(new Account());
        if (account.add(charge)) {
            context.timers().set(Timer.inEventTime(charge.endOfHour()));
        }
        context.state(ACCOUNT).set(account);
        context.emit(ACCOUNTS, id, account.result());
    }

    private static void closeHours(String id, Timer timer, Context context) {
        Account account = context.state(ACCOUNT).orElse(new Account());
        account.closeHoursThrough(timer.atMillis()).forEach(hour -> context.emit(HOURS, id, hour));
        context.state(ACCOUNT).set(account);
    }
}
