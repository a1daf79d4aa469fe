package dev.tidewater.verify.chaos;

import dev.tidewater.verify.chaos.clients.Routine;
import dev.tidewater.verify.chaos.record.Entry;
import dev.tidewater.verify.chaos.record.Recorder;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Waits for what the job must do by itself. A condition is a function that names what is still in the way. */
record Goals(Duration patience, Recorder recorder) {
    Optional<String> await(Supplier<Optional<String>> obstacle) {
        long deadlineNanos = recorder.nanos() + patience.toNanos();
        Optional<String> found = obstacle.get();
        while (found.isPresent() && recorder.nanos() < deadlineNanos) {
            Routine.sleep(100);
            found = obstacle.get();
        }
        return found;
    }

    /** Records the outcome for the checkers, and says whether the goal was reached. */
    boolean require(Entry.Goal.Kind kind, String name, Supplier<Optional<String>> obstacle) {
        long startNanos = recorder.nanos();
        Optional<String> found = await(obstacle);
        record(kind, name, startNanos, found);
        return found.isEmpty();
    }

    /** For a goal that its caller has waited for. */
    void record(Entry.Goal.Kind kind, String name, long startNanos, Optional<String> found) {
        long millis = TimeUnit.NANOSECONDS.toMillis(recorder.nanos() - startNanos);
        recorder.add(new Entry.Goal(kind, name, millis, found.orElse(null)));
        found.ifPresent(_ -> recorder.add(new Entry.Missed(startNanos, recorder.nanos(), name)));
        recorder.note(
                found.map(why -> "gave up waiting until " + name + ": " + why).orElse(name));
    }
}
