package dev.tidewater.api;

import java.util.Map;

/**
 * Makes the state that a new job is to start with, for {@code tidewater savepoint import --generator}. It needs a public
 * constructor without arguments.
 *
 * <pre>{@code
 * public void generate(Parameters arguments, SavepointWriter savepoint) throws Exception {
 *     for (Account account : readAccounts(arguments.text("database"))) {
 *         savepoint.write("payments", account.id(), state -> {
 *             state.set(BALANCE, account.balance());
 *             account.limits().forEach((card, limit) -> state.put(LIMITS, card, limit));
 *         });
 *     }
 * }
 * }</pre>
 */
public interface StateGenerator {
    /**
     * Gives each key once, in any order. If the import is split into shards, each runs this, and it must give them all the same keys.
     *
     * @param arguments those of {@code --arg}
     * @throws Exception to give the import up, which then leaves no savepoint
     */
    void generate(Parameters arguments, SavepointWriter savepoint) throws Exception;

    /** Generates as the import does, which refuses any argument that was not asked for. */
    default void generateWith(Map<String, String> values, SavepointWriter savepoint) throws Exception {
        Parameters arguments = Parameters.of(values);
        generate(arguments, savepoint);
        arguments.refuseUnasked();
    }
}
