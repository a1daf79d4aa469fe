package dev.tidewater.verify.chaos.check.shop;

import dev.tidewater.verify.chaos.check.Findings;
import dev.tidewater.verify.chaos.record.Entry;
import java.util.List;
import java.util.Map;

/** P3 for reads of named state, several keys at a time. Each key is held to what a read of it alone is promised. */
record StateReadCheck(ShopOracle oracle, Outputs outputs, List<Entry.StateRead> reads, Findings findings) {
    void run(Sightings sightings) {
        for (Entry.StateRead read : reads) {
            if (read.code() != 200) {
                findings.require(read.code() == 0 || read.code() == 503, read, " is neither an answer nor a refusal");
                continue;
            }
            List<String> answered =
                    read.answers().stream().map(Entry.Answer::key).toList();
            findings.require(answered.equals(read.keys()), read, " does not answer for its keys, in order");
            for (Entry.Answer answer : read.answers()) {
                long step = Sightings.stepOf(answer.cells());
                checkState(read.state(), answer, step);
                long seen = sightings.furthestBefore(answer.key(), read.startNanos());
                findings.require(read.stale() || step >= seen, answer, " went back from step ", seen, " in ", read);
            }
        }
    }

    private void checkState(String state, Entry.Answer answer, long step) {
        Customer customer = oracle.customer(answer.key());
        Map<String, String> expected = switch (state) {
            case "account" -> customer.accountAfter(step);
            case "pending" -> customer.pendingAfter(step);
            default -> outputs.soldAfter(answer.key(), step);
        };
        findings.require(answer.cells().equals(expected), state, " ", answer, " should show ", expected);
        // The offsets of an internal topic are the engine's own business.
        findings.require(
                state.equals("sold") || customer.mayBeAt(step, answer.offset()), answer, " is not of its offset");
    }
}
