package dev.tidewater.verify.chaos.check;

import dev.tidewater.verify.chaos.record.Entry;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** P2: a key's events apply in log order, and its outputs come in that order. */
record OrderCheck(History history, Oracle oracle, Findings findings) {
    void run() {
        checkResults();
        checkNotices();
    }

    /** The digest depends on the order of all events so far. */
    private void checkResults() {
        Map<String, Long> latest = new HashMap<>();
        for (Entry.Result result : history.results()) {
            Usage.parse(result.value()).ifPresent(shown -> {
                Optional<Usage> expected = oracle.meter(result.key()).after(shown.events());
                findings.require(expected.equals(Optional.of(shown)), result, " should be ", expected);
                long most = latest.merge(result.key(), shown.events(), Math::max);
                findings.require(shown.events() == most, result, " came after the result of event ", most);
            });
        }
    }

    /** Notices that are missing, repeated or wrong are P1's to report. */
    private void checkNotices() {
        Map<String, Map<String, Integer>> ranks = new HashMap<>();
        Map<String, Integer> latest = new HashMap<>();
        for (Entry.Notice notice : history.notices()) {
            Integer rank =
                    ranks.computeIfAbsent(notice.key(), this::rankNotices).get(Canonical.textOf(notice.value()));
            if (rank != null) {
                int most = latest.merge(notice.key(), rank, Math::max);
                findings.require(rank == most, notice, " came after a later one");
            }
        }
    }

    private Map<String, Integer> rankNotices(String key) {
        Map<String, Integer> ranks = new HashMap<>();
        oracle.meter(key).notices().forEach(notice -> ranks.put(notice, ranks.size()));
        return ranks;
    }
}
