package dev.tidewater.examples.balances;

import dev.tidewater.api.Parameters;
import dev.tidewater.api.SavepointWriter;
import dev.tidewater.api.StateGenerator;

/**
 * Opens so many {@code accounts}, each with its number as its balance. They are dealt in turn to the {@code banks}, a list
 * with commas. Without that list, each account is a bank of its own.
 */
public final class OpenAccounts implements StateGenerator {
    @Override
    public void generate(Parameters arguments, SavepointWriter savepoint) {
        long accounts = arguments.integer("accounts");
        if (arguments.isGiven("banks")) {
            String[] banks = arguments.text("banks").split(",", -1);
            for (int bank = 0; bank < banks.length; bank++) {
                open(savepoint, banks[bank], bank, accounts, banks.length);
            }
        } else {
            for (long account = 0; account < accounts; account++) {
                open(savepoint, Long.toString(account), account, account + 1, 1);
            }
        }
    }

    private static void open(SavepointWriter savepoint, String bank, long from, long until, int step) {
        savepoint.write("deposits", bank, state -> {
            for (long account = from; account < until; account += step) {
                state.put(Balances.ACCOUNTS, account, account);
            }
        });
    }
}
