package dev.tidewater.engine.worker;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Context;
import dev.tidewater.api.Job;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.ListState;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.OnFailure;
import dev.tidewater.api.Output;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.ValueState;
import dev.tidewater.api.View;
import dev.tidewater.engine.cell.PageQuery;
import dev.tidewater.engine.commit.OutputBuffer;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.Layout;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.state.CachedKey;
import dev.tidewater.engine.state.RangeCache;
import dev.tidewater.engine.state.StateAccess;
import dev.tidewater.engine.state.Unencoded;
import dev.tidewater.engine.state.WriteSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Calls the job's code for one key and keeps what it did apart, so that a call takes effect whole or not at all. */
final class JobCall<K, V> implements Context {
    sealed interface Outcome {
        Outcome DONE = new Done();

        /** Its writes and outputs are there to be taken, until the next call. */
        record Done() implements Outcome {}

        record Missed(PageQuery query) implements Outcome {}

        record Rejected(String reason) implements Outcome {}

        record Failed(Throwable error) implements Outcome {}
    }

    /** A record for the output with this place among the job's. */
    sealed interface Emitted {
        record Encoded(int output, byte[] key, byte[] value) implements Emitted {}

        record LateUpsert(int output, Unencoded<?> value) implements Emitted {}
    }

    private final Job<K, V> job;
    private final int partitions;
    private final StateAccess access = new StateAccess();
    private final List<Emitted> emitted = new ArrayList<>();
    private long emittedBytes;
    private long timestampMillis;
    private boolean rehearsing;
    private boolean keyIsHot;

    JobCall(Job<K, V> job, Layout layout) {
        this.job = job;
        this.partitions = layout.inputPartitions();
    }

    int partitionOf(byte[] key) {
        return Keys.partition(job.partitioner(), key, 0, key.length, partitions);
    }

    boolean belongsIn(int partition, Records records, int index) {
        return partition
                == Keys.partition(
                        job.partitioner(),
                        records.data(),
                        records.keyStarts()[index],
                        records.keyLengths()[index],
                        partitions);
    }

    /** @param hot whether more of the key's events are to be expected in this commit, so that encoding is best put off */
    Outcome run(CachedKey key, Records records, int index, boolean hot) {
        rehearsing = false;
        keyIsHot = hot;
        return call(key, records, index);
    }

    /** Runs an event only to see whether it misses. */
    Outcome rehearse(CachedKey key, Records records, int index) {
        rehearsing = true;
        keyIsHot = true;
        return call(key, records, index);
    }

    /** Runs the job's view. If it is done, {@code then} has had the answer. */
    Outcome view(CachedKey key, Consumer<Optional<byte[]>> then) {
        View<K> view = job.view();
        if (view == null) {
            return new Outcome.Failed(
                    new UnsupportedOperationException("this job has no view, so it answers no reads"));
        }
        access.begin(key, RangeCache.NO_EVENT);
        byte[] answer;
        try {
            answer = view.read(job.keyCodec().decode(key.bytes(), 0, key.bytes().length), access);
        } catch (BadRecordException e) {
            answer = null;
        } catch (Exception | StateAccess.Miss | AssertionError | LinkageError | StackOverflowError e) {
            return unlessMissed(new Outcome.Failed(e));
        }
        if (access.missed() == null) {
            then.accept(Optional.ofNullable(answer));
        }
        return unlessMissed(Outcome.DONE);
    }

    WriteSet writes() {
        return access.writes();
    }

    List<Emitted> emitted() {
        return emitted;
    }

    @Override
    public <OK, OV> void emit(Output<OK, OV> output, OK key, OV value) {
        if (rehearsing) {
            return;
        }
        int index = job.outputs().indexOf(output);
        if (index < 0) {
            throw new IllegalArgumentException(
                    "the job emits to " + output.topic() + " but does not list it in writing(...)");
        }
        byte[] keyBytes = output.keyCodec().encode(key);
        Unencoded<OV> late = keyIsHot && output.upserts() ? Unencoded.of(keyBytes, output.valueCodec(), value) : null;
        if (late != null && late.mostBytes() <= OutputBuffer.MAX_RECORD_BYTES) {
            keep(output, new Emitted.LateUpsert(index, late), late.mostBytes());
        } else {
            byte[] valueBytes = output.valueCodec().encode(value);
            keep(output, new Emitted.Encoded(index, keyBytes, valueBytes), keyBytes.length + valueBytes.length);
        }
    }

    @Override
    public long timestampMillis() {
        return timestampMillis;
    }

    @Override
    public <T> ValueState<T> state(ValueSpec<T> spec) {
        return access.state(spec);
    }

    @Override
    public <MK, MV> MapState<MK, MV> state(MapSpec<MK, MV> spec) {
        return access.state(spec);
    }

    @Override
    public <T> ListState<T> state(ListSpec<T> spec) {
        return access.state(spec);
    }

    private Outcome call(CachedKey key, Records records, int index) {
        if (records.valueLengths()[index] < 0) {
            return new Outcome.Rejected("no value");
        }
        access.begin(key, records.offsets()[index]);
        if (keyIsHot) {
            access.expectMoreEvents();
        }
        emitted.clear();
        emittedBytes = 0;
        timestampMillis = records.timestamps()[index];
        try {
            job.function()
                    .process(
                            job.keyCodec()
                                    .decode(records.data(), records.keyStarts()[index], records.keyLengths()[index]),
                            job.valueCodec()
                                    .decode(
                                            records.data(),
                                            records.valueStarts()[index],
                                            records.valueLengths()[index]),
                            this);
            if (key.bytes().length + emittedBytes + access.writes().bytes() > Settings.MOST_EVENT_BYTES) {
                if (keyIsHot) {
                    // Unencoded values were counted at their most. Only real sizes may fail an event, or its outcome
                    // would depend on where a commit happened to begin.
                    keyIsHot = false;
                    return call(key, records, index);
                }
                throw new IllegalStateException(
                        "one event wrote and emitted more than " + Settings.MOST_EVENT_BYTES + " bytes");
            }
            return unlessMissed(Outcome.DONE);
        } catch (StateAccess.Miss e) {
            return unlessMissed(Outcome.DONE);
        } catch (BadRecordException e) {
            return unlessMissed(new Outcome.Rejected(String.valueOf(e.getMessage())));
        } catch (Exception | AssertionError | LinkageError | StackOverflowError e) {
            return unlessMissed(
                    job.onFailure() == OnFailure.DEAD_LETTER
                            ? new Outcome.Rejected("the function threw " + e)
                            : new Outcome.Failed(e));
        }
    }

    private void keep(Output<?, ?> output, Emitted record, int bytes) {
        if (bytes > OutputBuffer.MAX_RECORD_BYTES) {
            throw new IllegalArgumentException("a record of " + bytes + " bytes is too large for " + output.topic());
        }
        emitted.add(record);
        emittedBytes += bytes + 16;
    }

    private Outcome unlessMissed(Outcome outcome) {
        PageQuery query = access.missed();
        return query == null ? outcome : new Outcome.Missed(query);
    }
}
