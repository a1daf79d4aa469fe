package dev.tidewater.engine.worker;

import dev.tidewater.api.StateSpec;
import dev.tidewater.api.spi.StoredState;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.Mend;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.worker.call.JobCall;
import dev.tidewater.engine.worker.task.RangeProcessor;
import dev.tidewater.engine.worker.task.RangeTask;
import dev.tidewater.engine.worker.task.TaskContext;
import java.util.Collection;
import java.util.Optional;
import java.util.function.Consumer;

/** Hands a mend to its key's range, unless this worker is not the one to make it just now. */
record MendHandler(TaskContext taskContext, Collection<RangeTask> ranges) {
    void serve(Mend mend, Consumer<Response> reply) {
        Optional<JobCall<?, ?>> call = taskContext.stages().named(mend.stage());
        int partition = call.map(it -> it.partitionOf(mend.key())).orElse(-1);
        Optional<RangeProcessor> owner = RangeTask.ownerAmong(ranges, partition, Keys.hash(mend.key()));
        Optional<String> objection = owner.isEmpty()
                ? Optional.of("the key's range is changing hands")
                : objectionTo(mend, call.orElseThrow(), partition);
        objection.ifPresentOrElse(
                why -> reply.accept(new Response.Declined(why)),
                () -> owner.orElseThrow().mends().add(mend, reply));
    }

    private Optional<String> objectionTo(Mend mend, JobCall<?, ?> call, int partition) {
        if (mend.flaw().isPresent()) {
            return mend.flaw().map(Mend.REFUSED::concat);
        }
        if (!taskContext.termContext().features().has(Feature.MENDS)) {
            return Optional.of("the key's owner has yet to hear of feature level " + Feature.MENDS.level());
        }
        StateSpec stored = StoredState.of(call.stage()).get(mend.state());
        if (stored == null || !JobSchema.formatsOf(stored).equals(mend.writer())) {
            return Optional.of(
                    "the key's owner has other code for the state '" + mend.state() + "'; wait for the upgrade to end");
        }
        // The job's code runs in a mend as it does in a view, and is held to the same record of hangs.
        return call.objectionToUsing(stored.name())
                .or(() ->
                        taskContext.skips().objectionToView(taskContext.stages().siteOfView(partition, mend.key())));
    }
}
