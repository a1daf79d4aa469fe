package dev.tidewater.engine.port;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/**
 * Ports that fall silent when the thing using them ends. A fenced term or controller is dropped whole, so none of its
 * parts has to ask whether it is still alive.
 */
public final class Lifetime {
    private final Ports outer;
    private final Ports ports;
    private volatile boolean ended;

    public Lifetime(Ports outer) {
        this.outer = outer;
        this.ports = new Ports(
                new ScopedLoop(),
                new ScopedLog(),
                outer.network(),
                new ScopedTasks(),
                new ScopedDisk(),
                outer.store(),
                outer.random(),
                outer.witness());
    }

    public Ports ports() {
        return ports;
    }

    public void end() {
        ended = true;
    }

    private <T> Consumer<T> whileAlive(Consumer<T> action) {
        return value -> {
            if (!ended) {
                action.accept(value);
            }
        };
    }

    private final class ScopedLoop implements Loop {
        @Override
        public long nanos() {
            return outer.loop().nanos();
        }

        @Override
        public long jobNanos() {
            return outer.loop().jobNanos();
        }

        @Override
        public long idleNanos() {
            return outer.loop().idleNanos();
        }

        @Override
        public long cpuNanos() {
            return outer.loop().cpuNanos();
        }

        @Override
        public long phaseNanos(long periodNanos) {
            return outer.loop().phaseNanos(periodNanos);
        }

        @Override
        public boolean hasIdleCore() {
            return outer.loop().hasIdleCore();
        }

        @Override
        public ProcessorTime processorTime() {
            return outer.loop().processorTime();
        }

        @Override
        public Coroutine coroutine(Runnable code) {
            return outer.loop().coroutine(code);
        }

        @Override
        public long wallMillis() {
            return outer.loop().wallMillis();
        }

        @Override
        public void schedule(long delayNanos, Runnable action) {
            outer.loop().schedule(delayNanos, () -> {
                if (!ended) {
                    action.run();
                }
            });
        }
    }

    private final class ScopedTasks implements Tasks {
        @Override
        public void callService(Callable<?> request, Duration timeout, Consumer<ServiceReply> then) {
            outer.tasks().callService(request, timeout, whileAlive(then));
        }

        @Override
        public void callService(Callable<?> request, Duration timeout, Consumer<ServiceReply> then, Runnable onEnded) {
            outer.tasks().callService(request, timeout, whileAlive(then), () -> {
                if (!ended) {
                    onEnded.run();
                }
            });
        }

        @Override
        public void runSideBySide(List<Runnable> reads) throws IOException {
            outer.tasks().runSideBySide(reads);
        }

        @Override
        public void pause(long nanos) throws IOException {
            outer.tasks().pause(nanos);
        }

        @Override
        public <T> void submit(Kind kind, Task<T> task, Consumer<Result<T>> then) {
            outer.tasks().submit(kind, task, whileAlive(then));
        }
    }

    /** Tasks run on after the end, and a file that one of them created then would be nobody's to delete. */
    private final class ScopedDisk implements Disk {
        @Override
        public byte[] read(String name, long position, int length) throws IOException {
            return outer.disk().read(name, position, length);
        }

        @Override
        public void write(String name, long position, byte[] bytes, int length) throws IOException {
            if (ended) {
                throw new IOException(name + " belongs to a term that has ended");
            }
            outer.disk().write(name, position, bytes, length);
        }

        @Override
        public void delete(String name) throws IOException {
            outer.disk().delete(name);
        }

        @Override
        public Optional<Usage> usage() throws IOException {
            return outer.disk().usage();
        }

        @Override
        public List<String> list() throws IOException {
            return outer.disk().list();
        }
    }

    private final class ScopedLog implements Log {
        @Override
        public long nowMillis() {
            return outer.log().nowMillis();
        }

        @Override
        public int firstSequence() {
            return outer.log().firstSequence();
        }

        @Override
        public Duration reconnectTime() {
            return outer.log().reconnectTime();
        }

        @Override
        public long roughnessMillis() {
            return outer.log().roughnessMillis();
        }

        @Override
        public boolean isTimeInDoubt() {
            return outer.log().isTimeInDoubt();
        }

        @Override
        public void compareClocks(String topic, byte[] record, Consumer<Result<List<ClockGap>>> then) {
            outer.log().compareClocks(topic, record, whileAlive(then));
        }

        @Override
        public void timeBrokers(Set<String> others, Consumer<Result<List<RoundTrip>>> then) {
            outer.log().timeBrokers(others, whileAlive(then));
        }

        @Override
        public void allowZstd() {
            outer.log().allowZstd();
        }

        @Override
        public Optional<String> throttling() {
            return outer.log().throttling();
        }

        @Override
        public void append(Partition partition, byte[] record, Consumer<Result<Long>> then) {
            outer.log().append(partition, record, whileAlive(then));
        }

        @Override
        public void read(Partition partition, long offset, int maxBytes, Consumer<Result<Records>> then) {
            outer.log().read(partition, offset, maxBytes, whileAlive(then));
        }

        @Override
        public void readOn(
                Partition partition, long offset, int leaderEpoch, int maxBytes, Consumer<Result<Records>> then) {
            outer.log().readOn(partition, offset, leaderEpoch, maxBytes, whileAlive(then));
        }

        @Override
        public void timeFollowers(String topic, int partitions, Consumer<Result<Long>> then) {
            outer.log().timeFollowers(topic, partitions, whileAlive(then));
        }

        @Override
        public void confirmEnd(Partition partition, Consumer<Result<Long>> then) {
            outer.log().confirmEnd(partition, whileAlive(then));
        }

        @Override
        public void confirmPosition(Partition partition, Consumer<Result<Position>> then) {
            outer.log().confirmPosition(partition, whileAlive(then));
        }

        @Override
        public void idleExtent(Partition partition, int partitions, Consumer<Result<Extent>> then) {
            outer.log().idleExtent(partition, partitions, whileAlive(then));
        }

        @Override
        public void extent(Partition partition, Consumer<Result<Extent>> then) {
            outer.log().extent(partition, whileAlive(then));
        }

        @Override
        public void estimateExtent(Partition partition, Consumer<Result<Extent>> then) {
            outer.log().estimateExtent(partition, whileAlive(then));
        }

        @Override
        public void findStableEnd(Partition partition, Consumer<Result<Long>> then) {
            outer.log().findStableEnd(partition, whileAlive(then));
        }

        @Override
        public void isPlainRecord(Partition partition, long offset, Consumer<Result<Boolean>> then) {
            outer.log().isPlainRecord(partition, offset, whileAlive(then));
        }

        @Override
        public void findFirstSince(Partition partition, long millis, Consumer<Result<Long>> then) {
            outer.log().findFirstSince(partition, millis, whileAlive(then));
        }

        @Override
        public void trim(Partition partition, long offset, Consumer<Result<Result.Done>> then) {
            outer.log().trim(partition, offset, whileAlive(then));
        }

        @Override
        public void describeTopic(String topic, Consumer<Result<TopicInfo>> then) {
            outer.log().describeTopic(topic, whileAlive(then));
        }

        @Override
        public void checkSettings(String topic, TopicUse use, Consumer<Result<List<String>>> then) {
            outer.log().checkSettings(topic, use, whileAlive(then));
        }

        @Override
        public void guardOutput(String topic, boolean mayChange, Consumer<Result<Optional<String>>> then) {
            outer.log().guardOutput(topic, mayChange, whileAlive(then));
        }

        @Override
        public void checkFutureStamps(String topic, Duration mostAhead, Consumer<Result<Optional<String>>> then) {
            outer.log().checkFutureStamps(topic, mostAhead, whileAlive(then));
        }

        @Override
        public void findTombstoneRetention(String topic, Consumer<Result<Long>> then) {
            outer.log().findTombstoneRetention(topic, whileAlive(then));
        }

        @Override
        public void findStampLimit(String topic, Consumer<Result<Long>> then) {
            outer.log().findStampLimit(topic, whileAlive(then));
        }

        @Override
        public void estimateEnd(Partition partition, Consumer<Result<Position>> then) {
            outer.log().estimateEnd(partition, whileAlive(then));
        }

        @Override
        public void isAnnounced(Partition partition, Consumer<Result<Boolean>> then) {
            outer.log().isAnnounced(partition, whileAlive(then));
        }

        @Override
        public void exists(Partition partition, Consumer<Result<Boolean>> then) {
            outer.log().exists(partition, whileAlive(then));
        }

        @Override
        public void growTopic(String topic, int partitions, Consumer<Result<Result.Done>> then) {
            outer.log().growTopic(topic, partitions, whileAlive(then));
        }

        @Override
        public void newProducerId(Consumer<Result<Long>> then) {
            outer.log().newProducerId(whileAlive(then));
        }

        @Override
        public void publish(
                Partition partition,
                long producerId,
                int firstSequence,
                int count,
                byte[] records,
                Compression compression,
                long stampMillis,
                Consumer<Result<Position>> then) {
            outer.log()
                    .publish(
                            partition,
                            producerId,
                            firstSequence,
                            count,
                            records,
                            compression,
                            stampMillis,
                            whileAlive(then));
        }

        @Override
        public void publish(
                Partition partition,
                long producerId,
                int firstSequence,
                int count,
                byte[] records,
                Compression compression,
                long stampMillis,
                Binding binding,
                Consumer<Result<Position>> then) {
            outer.log()
                    .publish(
                            partition,
                            producerId,
                            firstSequence,
                            count,
                            records,
                            compression,
                            stampMillis,
                            binding,
                            whileAlive(then));
        }

        @Override
        public int tightBytes(int count, byte[] records) {
            return outer.log().tightBytes(count, records);
        }

        @Override
        public void traceProducer(
                Partition partition, long producerId, Position floor, Consumer<Result<ProducerTrace>> then) {
            outer.log().traceProducer(partition, producerId, floor, whileAlive(then));
        }

        @Override
        public void fenceProducer(Partition partition, long producerId, int sequence, Consumer<Result<Boolean>> then) {
            outer.log().fenceProducer(partition, producerId, sequence, whileAlive(then));
        }

        @Override
        public void recheck(Partition partition, long offset, long lastBatch, Consumer<Result<Result.Done>> then) {
            outer.log().recheck(partition, offset, lastBatch, whileAlive(then));
        }

        @Override
        public void findBatchOf(Receipt receipt, Consumer<Result<Optional<Receipt.Batch>>> then) {
            outer.log().findBatchOf(receipt, whileAlive(then));
        }

        @Override
        public long unseenRestarts() {
            return outer.log().unseenRestarts();
        }

        @Override
        public void hasLost(Receipt receipt, Consumer<Result<Boolean>> then) {
            outer.log().hasLost(receipt, whileAlive(then));
        }

        @Override
        public void findRepeats(LateCopy copy, Position from, Consumer<Result<List<LateCopy.Repeat>>> then) {
            outer.log().findRepeats(copy, from, whileAlive(then));
        }

        @Override
        public void estimateEnds(String topic, int partitions, Consumer<Result<List<Position>>> then) {
            outer.log().estimateEnds(topic, partitions, whileAlive(then));
        }

        @Override
        public void maxMessageBytes(String topic, Consumer<Result<Integer>> then) {
            outer.log().maxMessageBytes(topic, whileAlive(then));
        }
    }
}
