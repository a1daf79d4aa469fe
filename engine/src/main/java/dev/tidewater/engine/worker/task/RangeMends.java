package dev.tidewater.engine.worker.task;

import dev.tidewater.engine.protocol.Mend;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.storage.schema.UndeclaredStates;
import dev.tidewater.engine.worker.call.MendCall;
import dev.tidewater.engine.worker.call.Outcome;
import dev.tidewater.engine.worker.commit.ChangedCells;
import dev.tidewater.engine.worker.order.Sequencer;
import dev.tidewater.engine.worker.state.KeyHandle;
import dev.tidewater.engine.worker.state.Pins;
import dev.tidewater.engine.worker.state.StateBackend;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/**
 * The mends that wait for a turn of one range. Each takes effect between two calls, as one more call of its key would, and is answered when
 * its commit counts. So whatever holds the range holds them too, and a stopped job makes none. A call that blocks the range does not hold them,
 * since a mend may be its cure.
 */
public final class RangeMends {
    private static final int MAX_WAITING = 64;
    private static final long MAX_PINNED_BYTES = 32 << 20;

    private static final class Waiting {
        final Mend mend;
        final Consumer<Response> reply;
        final Pins pins;
        boolean isLoading;

        Waiting(Mend mend, Consumer<Response> reply, Pins pins) {
            this.mend = mend;
            this.reply = reply;
            this.pins = pins;
        }
    }

    private final TaskContext taskContext;
    private final StateBackend backend;
    private final ChangedCells changes;
    private final CallWindow window;
    private final Sequencer sequencer;
    private final RangeCheckpoints checkpoints;
    private final RangeMarks marks;
    private final UndeclaredStates.OfRange undeclared;
    private final List<Waiting> waiting = new ArrayList<>(0);

    RangeMends(
            TaskContext taskContext,
            StateBackend backend,
            ChangedCells changes,
            CallWindow window,
            Sequencer sequencer,
            RangeCheckpoints checkpoints,
            RangeMarks marks,
            UndeclaredStates.OfRange undeclared) {
        this.taskContext = taskContext;
        this.backend = backend;
        this.changes = changes;
        this.window = window;
        this.sequencer = sequencer;
        this.checkpoints = checkpoints;
        this.marks = marks;
        this.undeclared = undeclared;
    }

    public void add(Mend mend, Consumer<Response> reply) {
        if (waiting.size() >= MAX_WAITING) {
            reply.accept(new Response.Declined("too many mends are waiting"));
            return;
        }
        Waiting added =
                new Waiting(mend, reply, taskContext.termContext().memory().newPins());
        waiting.add(added);
        // Its sender waits twice as long, and so hears why.
        Duration patience =
                taskContext.termContext().settings().failureTimeout().dividedBy(2);
        taskContext.termContext().ports().loop().schedule(patience, () -> decline(added, whyItWaits(added)));
        taskContext.wake().run();
    }

    /** For the start of a turn. */
    void makeReady() {
        if (waiting.isEmpty()) {
            return;
        }
        for (Waiting next : List.copyOf(waiting)) {
            if (!next.isLoading && taskContext.committer().hasRoom()) {
                attempt(next);
            }
        }
    }

    void stop() {
        List.copyOf(waiting).forEach(each -> decline(each, "the key's range is changing hands"));
    }

    private void attempt(Waiting next) {
        KeyHandle key = backend.open(next.mend.key());
        if (window.hasAskedFor(key)) {
            // That request rests on the state as it is, and cannot be taken back.
            return;
        }
        int partition = checkpoints.sealed().range().partition();
        MendCall<?> call = taskContext.stages().mendCallOf(partition);
        MendCall.Place place = new MendCall.Place(
                taskContext.stages().clock().nowMillis(),
                marks.watermarkOf(key.hash(), false),
                checkpoints.offsetOf(key.hash()),
                undeclared);
        // It pins again what it still needs, before anything can be evicted.
        next.pins.release();
        next.pins.removeLimit();
        taskContext.running().enterView(partition, key.bytes());
        if (taskContext.running().leave(call.run(next.mend, key, next.pins, place))
                instanceof Outcome.Missed(PageQuery query)) {
            load(next, key, query);
        } else {
            accept(next, key, call);
        }
        call.clear();
    }

    private void load(Waiting next, KeyHandle key, PageQuery query) {
        if (next.pins.bytes() > MAX_PINNED_BYTES) {
            decline(next, Mend.REFUSED + "it reads more than " + (MAX_PINNED_BYTES >> 20) + " MiB of the key's state");
            return;
        }
        next.isLoading = true;
        backend.load(key, query, () -> {
            if (waiting.contains(next)) {
                next.pins.add(backend.open(next.mend.key()), query);
                next.isLoading = false;
                taskContext.wake().run();
            }
        });
    }

    private void accept(Waiting next, KeyHandle key, MendCall<?> call) {
        Mend.Answer answer = call.answer();
        if (answer.verdict() == Mend.Verdict.MADE) {
            window.onMended(key);
        }
        changes.add(key, call.writes());
        changes.addOutputs(key, call.emitted());
        end(next);
        taskContext.committer().afterNextCommit(() -> next.reply.accept(new Response.Mended(answer)));
    }

    private String whyItWaits(Waiting next) {
        if (next.isLoading) {
            return "the key's state was not loaded in time";
        }
        return "the key's range has had no turn for it"
                + sequencer
                        .waitsFor()
                        .map(Wait::name)
                        .map(reason -> ", and waits for: " + reason.toLowerCase(Locale.ROOT))
                        .orElse("; a job that is stopped takes no mends");
    }

    private void decline(Waiting next, String why) {
        if (end(next)) {
            next.reply.accept(new Response.Declined(why));
        }
    }

    /** Returns false if it had ended already. */
    private boolean end(Waiting next) {
        next.pins.release();
        return waiting.remove(next);
    }
}
