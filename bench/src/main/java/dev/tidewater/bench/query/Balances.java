package dev.tidewater.bench.query;

import dev.tidewater.bench.oracle.Mix;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;

/**
 * Deposits into accounts, which the job keeps in one map for each bank. Each account starts with its number as its
 * balance, and deposits go to accounts drawn at random.
 * A lost or doubled one shows in the next balance.
 */
public final class Balances implements Query {
    private static final String DEPOSITS = "deposits";

    private final long seed;
    private final long[] balances;
    private final LongUnaryOperator bankOfAccount;

    record Deposit(long account, long amount) {}

    record Balance(long account, long balance) {}

    public Balances(long seed, int accounts, LongUnaryOperator bankOfAccount) {
        this.seed = seed;
        this.balances = new long[accounts];
        Arrays.setAll(balances, account -> account);
        this.bankOfAccount = bankOfAccount;
    }

    @Override
    public List<String> inputs() {
        return List.of(DEPOSITS);
    }

    @Override
    public String output() {
        return "balances";
    }

    @Override
    public Class<? extends Record> resultType() {
        return Balance.class;
    }

    @Override
    public long historyEvents() {
        return 0;
    }

    @Override
    public Row event(long number) {
        long luck = Mix.mix(seed, number);
        long account = Math.floorMod(luck, balances.length);
        return new Row(DEPOSITS, bankOfAccount.applyAsLong(account), new Deposit(account, 1 + (luck >>> 44)));
    }

    @Override
    public void apply(Row event, int partition, Consumer<Row> due) {
        Deposit deposit = (Deposit) event.value();
        int account = Math.toIntExact(deposit.account());
        balances[account] += deposit.amount();
        due.accept(new Row(output(), event.key(), new Balance(account, balances[account])));
    }

    @Override
    public long liveEntries() {
        return balances.length;
    }
}
