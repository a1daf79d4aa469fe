package dev.tidewater.engine.port;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The job's own topics: journals, the control log, and the brokers' clocks, which appends to those topics reveal.
 * The rules in {@link Log} hold for every call.
 */
public interface JournalLog {
    /**
     * The time of day by the brokers' clocks, to within about a second either way. Until an append to a job's own topics
     * has been acknowledged, it is only this machine's. After a suspension it is behind, until the next one is.
     */
    long nowMillis();

    /**
     * Whether {@link #nowMillis} may be so wrong that a batch with that stamp would be refused. It is so from a
     * jump of this machine's clocks, or a refused stamp, until an append made after that to a job's own topics has been
     * acknowledged.
     */
    boolean isTimeInDoubt();

    /** How much later than {@link #nowMillis} the brokers' time may be, since they were slow to tell it. */
    long roughnessMillis();

    /** See {@link BrokerClock#leadMillis}. */
    long leadMillis();

    /**
     * Appends a record once for each broker that leads part of one of a job's own topics. For each that answers, it tells how far that
     * broker's clock is from this machine's. Once most agree, it leaves out the rest. It has no effect on {@link #nowMillis}.
     */
    void compareClocks(String topic, byte[] record, Consumer<Result<List<ClockGap>>> then);

    /** Says which client quota is delaying this process's calls, or did a few seconds ago, and how to raise it. */
    Optional<String> throttling();

    /**
     * Says at once how quick each broker has been since this was last called. It covers those that this node has used, those that were
     * slow last time, and from the next call on the others named. A wait for replicas or for records makes a broker seem slow only once.
     */
    void timeBrokers(Set<String> others, Consumer<Result<List<RoundTrip>>> then);

    /** Appends one record of up to {@link Log#MAX_APPEND_BYTES}, with no key, and answers with its offset. */
    void append(Partition partition, byte[] record, Consumer<Result<Long>> then);

    /**
     * Reads replicated records from an offset on, leaving out aborted transactions and stopping at open ones. The limit
     * is soft: one record always fits. At the end of the log it waits briefly, and may answer with no records. A read
     * that has records to return is not delayed by others that wait, even on the same partition. Finding no
     * records does not prove that there are none: for a few seconds the answer may come from a deposed leader. A read that a broker
     * leaves empty for its own reasons, as with slow tiered storage, fails with {@link Result.Fault#UNAVAILABLE}.
     */
    void read(Partition partition, long offset, int maxBytes, Consumer<Result<Records>> then);

    /**
     * Finds an end that is past every record acknowledged, to anybody, before this call. It fails rather than take the word
     * of a leader that may have been deposed, so like a write it needs the partition's replicas.
     */
    void extent(Partition partition, Consumer<Result<Log.Extent>> then);

    /** Deletes the records before an offset. A trim that may have waited here for {@link Log#MAX_TRIM_WAIT_NANOS} fails unsent. */
    void trim(Partition partition, long offset, Consumer<Result<Result.Done>> then);
}
