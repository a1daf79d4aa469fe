package dev.tidewater.engine.worker.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.engine.port.Coroutine;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.FeatureGate;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.PackedKey;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.schema.Trust;
import dev.tidewater.engine.time.ProgressClock;
import dev.tidewater.engine.time.Watermark;
import dev.tidewater.engine.worker.cache.CacheBudget;
import dev.tidewater.engine.worker.cache.CachedKey;
import dev.tidewater.engine.worker.cache.RangeCache;
import dev.tidewater.engine.worker.cache.StateAccess;
import dev.tidewater.engine.worker.call.JobCall;
import dev.tidewater.engine.worker.call.Outcome;
import dev.tidewater.engine.worker.call.UnreadKeyFields;
import dev.tidewater.engine.worker.join.Joins;
import java.util.List;
import java.util.function.Consumer;

/** One range's way from a job's function into a commit, where a test gives the function anew for each event. */
final class OneCommit {
    final CommitDraft draft;
    final ChangedCells changes;
    int topicLimit = Integer.MAX_VALUE;
    private final JobCall<?, ?> call;
    private final RangeCache cache = new RangeCache(new CacheBudget(1 << 30), (_, _, _, _) -> {});
    private Consumer<Context> function = _ -> {};

    /** @param outputs all to the topic "out" */
    OneCommit(Output<?, ?>... outputs) {
        this("test", outputs);
    }

    OneCommit(String instance, Output<?, ?>... outputs) {
        Job job = Job.reading("in", Codecs.STRING, Codecs.BYTES)
                .writing(outputs)
                .process((_, _, context) -> function.accept(context));
        JobTopology layout = new JobTopology(
                instance,
                List.of(new JobTopology.Input("in", "in", 1, false)),
                List.of(new JobTopology.Topic("out", 1)));
        draft = new CommitDraft(job, layout, 1, new FeatureGate(layout.featureLevel()));
        call = new JobCall<>(
                job,
                job.stages().getFirst(),
                layout,
                () -> 0,
                new Joins(job, layout, new ProgressClock(() -> 0, () -> 0), () -> 0),
                output -> Math.min(topicLimit, draft.maxRecordBytes(output)),
                new UnreadKeyFields(job.stages().getFirst(), Trust.USUAL),
                new StateAccess.Shared(),
                Coroutine::plain);
        changes = new ChangedCells(cache, draft);
    }

    /** A key that is known to have no state yet, so that nothing misses. */
    CachedKey newKey(String name) {
        byte[] bytes = Codecs.STRING.encode(name);
        cache.inherit(PackedKey.of(bytes, List.of(new Page(CellNames.FIRST, CellNames.LAST, new byte[0]))));
        return cache.open(bytes);
    }

    CachedKey unloadedKey(String name) {
        return cache.open(Codecs.STRING.encode(name));
    }

    /** Runs an event, and takes its writes and outputs into the commit. */
    void accept(CachedKey key, Consumer<Context> action) {
        assertThat(run(key, changes.mayPutOffEncoding(key), action)).isEqualTo(Outcome.DONE);
        changes.add(key, call.writes());
        changes.addOutputs(key, call.emitted());
    }

    /** Runs an event and takes nothing from it. */
    Outcome run(CachedKey key, boolean hot, Consumer<Context> action) {
        function = action;
        int[] zero = {0};
        int[] keyLength = {key.bytes().length};
        Records one = new Records(1, key.bytes(), new long[1], new long[1], zero, keyLength, zero, zero, 1, 1);
        return call.run(key, 0, one, 0, Watermark.NONE, hot);
    }
}
