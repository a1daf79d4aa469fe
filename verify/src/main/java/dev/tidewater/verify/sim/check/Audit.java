package dev.tidewater.verify.sim.check;

import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.verify.sim.jobs.LedgerOracle;
import dev.tidewater.verify.sim.jobs.LedgerOracle.History;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Reads every key's whole state once all its results are out, for the {@link ExactlyOnceChecker} to compare. */
public final class Audit {
    private static final long RETRY_NANOS = 100 * Timeline.MILLIS;

    /** A read that may not be stale. */
    public interface Reader {
        void read(History key, Consumer<Result<ReadAnswer>> then);
    }

    private final Timeline timeline;
    private final ExactlyOnceChecker checker;
    private final Reader reader;
    private final Set<String> unread = new LinkedHashSet<>();

    private Audit(Timeline timeline, ExactlyOnceChecker checker, Reader reader) {
        this.timeline = timeline;
        this.checker = checker;
        this.reader = reader;
    }

    public static Audit begin(Timeline timeline, LedgerOracle oracle, ExactlyOnceChecker checker, Reader reader) {
        Audit audit = new Audit(timeline, checker, reader);
        oracle.histories().forEach(audit::read);
        return audit;
    }

    /** Names a key that has yet to be read, if there is one. */
    public Optional<String> missing() {
        return unread.stream().findFirst().map(key -> "cannot read " + key);
    }

    private void read(History key) {
        unread.add(key.key());
        reader.read(key, result -> {
            if (result instanceof Result.Ok<ReadAnswer>(ReadAnswer answer)) {
                checker.audit(key, answer.view());
                unread.remove(key.key());
            } else {
                timeline.after(RETRY_NANOS, () -> read(key));
            }
        });
    }
}
