package dev.tidewater.engine.worker;

import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.api.spi.StoredExpiry;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.Scan;
import dev.tidewater.engine.protocol.Selection;
import dev.tidewater.engine.storage.cell.CellPosition;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.sst.SstFiles;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.storage.sst.StateScan;
import dev.tidewater.engine.worker.call.JobCall;
import dev.tidewater.engine.worker.call.Stages;
import dev.tidewater.engine.worker.lsm.LocalSstFiles;
import dev.tidewater.engine.worker.lsm.RangeManifest;
import dev.tidewater.engine.worker.task.RangeProcessor;
import dev.tidewater.engine.worker.task.RangeTask;
import dev.tidewater.engine.worker.task.TaskContext;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;

/**
 * Answers the steps of scans. A step waits for the next commit to count, which shows that the term was not fenced when it came. At that
 * moment the range's lineage is exactly that commit, and none of its parts ever changes. So a task reads it while events go on, and the
 * cache is neither asked nor disturbed.
 */
final class ScanHandler {
    /** Each takes a thread, and a few megabytes for each layer. */
    private static final int MAX_RUNNING = 2;

    private static final int MAX_WAITING = 64;

    private record Step(Request.ScanStep request, Consumer<Response> reply) {}

    private final TaskContext taskContext;
    private final Collection<RangeTask> ranges;
    private final Queue<Step> waiting = new ArrayDeque<>();
    private int running;

    ScanHandler(TaskContext taskContext, Collection<RangeTask> ranges) {
        this.taskContext = taskContext;
        this.ranges = ranges;
    }

    void serve(Request.ScanStep request, Consumer<Response> reply) {
        if (waiting.size() >= MAX_WAITING) {
            reply.accept(new Response.Declined("too many scans are waiting"));
            return;
        }
        waiting.add(new Step(request, reply));
        startNext();
    }

    private void startNext() {
        if (running == MAX_RUNNING || waiting.isEmpty()) {
            return;
        }
        running++;
        Step step = waiting.remove();
        Consumer<Response> reply = response -> {
            running--;
            step.reply().accept(response);
            startNext();
        };
        // By a later time, a value could seem expired that a call after the commit had renewed.
        long nowMillis = taskContext.stages().clock().nowMillis();
        Runnable begin = () -> begin(step.request(), nowMillis, reply);
        taskContext.committer().checkFence(begin);
    }

    private void begin(Request.ScanStep request, long nowMillis, Consumer<Response> reply) {
        Optional<RangeTask> range = ranges.stream()
                .filter(task -> task.whileOpen().isPresent() && holdsStartOf(request, task))
                .findFirst();
        if (range.isEmpty()) {
            reply.accept(new Response.Declined("the next range is changing hands"));
            return;
        }
        RangeProcessor owner = range.get().whileOpen().orElseThrow();
        JobCall<?, ?> call = taskContext.stages().of(range.get().range().partition());
        Selection cells = request.scan().cells();
        Optional<String> objection = owner.state().lineage().isReadable()
                ? NamedCells.objectionTo(call, cells)
                : Optional.of(
                        "the last changes of " + range.get().range() + " are still on their way to its new owner");
        if (objection.isPresent()) {
            reply.accept(new Response.Declined(objection.get()));
            return;
        }
        StateScan.Filter living = livingIn(call.stage(), cells, nowMillis, owner);
        read(
                owner,
                request.from(),
                new StateScan.Query(request.scan().keyPrefix(), cells.from(), cells.until(), cells.limit(), living),
                reply);
    }

    private boolean holdsStartOf(Request.ScanStep request, RangeTask task) {
        Stages stages = taskContext.stages();
        int partition = task.range().partition();
        return task.range().slice().contains(request.from().hash())
                && stages.layout().ids().indexOf(partition) == request.partition()
                && stages.of(partition).stage().name().equals(request.scan().stage());
    }

    private static StateScan.Filter livingIn(Stage<?, ?> stage, Selection cells, long nowMillis, RangeProcessor owner) {
        StoredExpiry expiry = NamedCells.expiryOf(stage, cells).orElse(null);
        if (expiry == null) {
            return (_, _) -> true;
        }
        IntToLongFunction time =
                expiry.domain() == Timer.Domain.EVENT_TIME ? owner.marks().sealedWatermarks() : _ -> nowMillis;
        return (hash, cell) -> NamedCells.outlives(
                expiry.hidesThrough(time.applyAsLong(hash)), cell.array(), cell.valueStart(), cell.valueLength());
    }

    private void read(RangeProcessor owner, CellPosition from, StateScan.Query query, Consumer<Response> reply) {
        RangeManifest lineage = owner.state().lineage();
        Checkpoint position = owner.checkpoints().sealed();
        BiFunction<byte[], byte[], ReadAnswer> answers = owner.checkpoints().sealedAnswers();
        List<SstView> layers = lineage.readableState();
        List<byte[]> sections =
                lineage.recent().stream().map(RangeManifest.Change::groups).toList();
        LocalSstFiles localFiles = taskContext.termContext().localFiles();
        SstFiles files = localFiles.files();
        Slice slice = lineage.slice();
        layers.forEach(layer -> localFiles.hold(layer.run().name()));
        Tasks.Task<Response> task =
                () -> answer(StateScan.run(files, layers, sections, slice, from, query), answers, slice);
        taskContext.termContext().ports().tasks().submit(Tasks.Kind.REMOTE_READ, task, result -> {
            layers.forEach(layer -> localFiles.release(layer.run().name()));
            reply.accept(
                    switch (result) {
                        case Result.Ok<Response>(Response answer) -> answer;
                        case Result.Failed<Response> failed ->
                            new Response.Declined(
                                    "cannot read the state of " + position.range() + ": " + failed.detail());
                    });
        });
    }

    private static Response answer(StateScan.Step step, BiFunction<byte[], byte[], ReadAnswer> answers, Slice slice) {
        List<Scan.Row> rows = step.rows().stream()
                .map(row -> new Scan.Row(row.key(), answers.apply(row.key(), row.cells())))
                .toList();
        Optional<CellPosition> nextRange =
                slice.until() < Keys.HASH_LIMIT ? Optional.of(CellPosition.startOf(slice.until())) : Optional.empty();
        return new Response.Scanned(rows, step.next().or(() -> nextRange));
    }
}
