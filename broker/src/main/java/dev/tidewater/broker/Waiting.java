package dev.tidewater.broker;

import java.time.Duration;
import java.util.Collection;

/** The pause between two attempts, which tells the operator what is awaited whenever that changes. */
final class Waiting {
    private static final Duration PAUSE = Duration.ofMillis(100);

    private String told = "";

    void forBrokers(Collection<Integer> absent, String what) throws InterruptedException {
        because("brokers " + absent + " may have " + what
                + " that this disk lacks. Start them, with the same --peer-secret if any. If one is gone for good,"
                + " restart the others with --give-up ID, which loses whatever only that one had");
    }

    void because(String reason) throws InterruptedException {
        if (!reason.equals(told)) {
            System.out.println("Waiting: " + reason);
            told = reason;
        }
        pause();
    }

    static void pause() throws InterruptedException {
        Thread.sleep(PAUSE);
    }
}
