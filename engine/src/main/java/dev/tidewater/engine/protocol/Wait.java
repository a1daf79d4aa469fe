package dev.tidewater.engine.protocol;

import dev.tidewater.engine.wire.Case;

/** What a range that has work to do is waiting for. Most waits last milliseconds; the controller reports those that go on. */
public enum Wait {
    @Case(1)
    OWNER("a worker to own it; no owner is at work"),
    @Case(2)
    PREDECESSOR("its last owner to hand it over, or to be failed over"),
    @Case(3)
    COMMIT("Kafka to take a commit; check the brokers that hold the journal"),
    @Case(4)
    OUTPUTS("Kafka to take its worker's outputs; check the brokers that hold the output topics"),
    @Case(5)
    STORE("a snapshot or a compaction to finish; check the snapshot store and the worker's disk"),
    @Case(6)
    MEMORY("memory, which only a snapshot can free; check the snapshot store, or give workers a larger heap"),
    @Case(7)
    STATE("state to be loaded; check the worker's disk, the snapshot store and the range's last owner"),
    @Case(8)
    CALL("the job's code to get past a record or a timer"),
    @Case(9)
    INPUT("Kafka to answer a read; check the brokers that hold the input"),
    @Case(10)
    TRANSACTION("a producer to end an open transaction in the input; kafka-transactions.sh finds one that hangs"),
    @Case(11)
    TIMERS("the timers that are due, which fire before its next record"),
    @Case(12)
    SAVEPOINT("a savepoint to be cut; 'tidewater savepoint delete' gives up on it"),
    @Case(13)
    TURN("its turn on a busy worker; rebalance or rescale the job"),
    @Case(14)
    SERVICE("a service that the job calls to answer; check that system, and the service's timeout and limit"),
    @Case(40)
    OUTPUT_SETUP("an output topic to be ready for it; the problem that names the topic says what to do"),
    @Case(47)
    TABLE("the table that it is joined with to be loaded or to catch up; see how the table's stages are doing"),
    @Case(70)
    STOP("a new job to take over, since this one is being stopped, or has stopped, at a savepoint"),
    @Case(900)
    EARLIER_STAGE("the stages before it to catch up, so that its overdue timers may fire; see what those wait for");

    private final String words;

    Wait(String words) {
        this.words = words;
    }

    /** Follows "it waits for", and says where to look. */
    public String words() {
        return words;
    }
}
