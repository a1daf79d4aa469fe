package dev.tidewater.engine.journal.output;

import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.problem.KafkaProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Has the log learn the brokers' time afresh, by appending a probe to a term's journal. Waiting for some other append
 * would not do, since a finisher may have none to make. All of a publisher's queues share one probe.
 */
final class TimeInquiry {
    private final Ports ports;
    private final Backoff backoff;
    private final List<Runnable> waiters = new ArrayList<>();
    private Partition journal;

    TimeInquiry(Ports ports, Partition journal) {
        this.ports = ports;
        this.journal = journal;
        this.backoff = new Backoff(ports.loop());
    }

    /** The topic that has taken the journal's name tells the time as well, and its readers skip probes. */
    void onJournalLost() {
        journal = new Partition(journal.topic(), 0);
    }

    void whenLearnt(Runnable action) {
        waiters.add(action);
        if (waiters.size() == 1) {
            probe();
        }
    }

    Optional<Problem> problem() {
        return backoff.problem()
                .map(why -> KafkaProblem.KAFKA_UNAVAILABLE.of(
                        journal, "cannot publish until " + journal + " tells the brokers' time: " + why));
    }

    private void probe() {
        ports.log().append(journal, JournalRecord.FORMAT.encode(new JournalRecord.Probe()), result -> {
            if (!ports.log().isTimeInDoubt()) {
                backoff.succeeded();
                List<Runnable> waiting = List.copyOf(waiters);
                waiters.clear();
                waiting.forEach(Runnable::run);
            } else if (result instanceof Result.Failed<Long> failed) {
                backoff.retry(failed.detail(), this::probe);
            } else {
                backoff.retry("check that this clock is steady and that the topic uses LogAppendTime", this::probe);
            }
        });
    }
}
