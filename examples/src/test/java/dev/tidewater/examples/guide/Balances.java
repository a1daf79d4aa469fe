package dev.tidewater.examples.guide;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Service;

final class Balances {
    static final Output<String, Long> ROWS_CHANGED = Output.appends("rows-changed", Codecs.STRING, Codecs.LONG);

    record Balance(String account, long cents) {}

    interface Database {
        int update(String statement, Object... parameters);
    }

    private Balances() {}

    static Job job(Database database) {
        String update = "UPDATE balances SET cents = ?, token = ? WHERE account = ? AND token < ?";
        Service<Balance, Integer> save = Service.fenced("save", (balance, token) -> {
            String text = token.toString();
            return database.update(update, balance.cents(), text, balance.account(), text);
        });
        return Job.reading("balances", Codecs.STRING, Codecs.LONG)
                .writing(ROWS_CHANGED)
                .process((account, cents, context) -> context.emit(
                        ROWS_CHANGED,
                        account,
                        context.call(save, new Balance(account, cents)).longValue()));
    }
}
