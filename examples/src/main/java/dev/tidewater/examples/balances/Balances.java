package dev.tidewater.examples.balances;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.Output;
import dev.tidewater.api.Parameters;
import dev.tidewater.codecs.JsonCodec;

/** Keeps the balance of every account, in one map for each bank. Deposits are keyed by their bank. */
public final class Balances implements JobProvider {
    public record Deposit(long account, long amount) {}

    public record Balance(long account, long balance) {}

    static final MapSpec<Long, Long> ACCOUNTS = new MapSpec<>("accounts", Codecs.LONG, Codecs.LONG);
    private static final Output<String, Balance> BALANCES =
            Output.appends("balances", Codecs.STRING, JsonCodec.of(Balance.class));

    @Override
    public String name() {
        return "balances";
    }

    @Override
    public Job job(Parameters parameters) {
        return Job.reading("deposits", Codecs.STRING, JsonCodec.of(Deposit.class))
                .keeping(ACCOUNTS)
                .writing(BALANCES)
                .process((bank, deposit, context) -> {
                    MapState<Long, Long> accounts = context.state(ACCOUNTS);
                    long balance = accounts.getOrDefault(deposit.account(), 0L) + deposit.amount();
                    accounts.put(deposit.account(), balance);
                    context.emit(BALANCES, bank, new Balance(deposit.account(), balance));
                });
    }
}
