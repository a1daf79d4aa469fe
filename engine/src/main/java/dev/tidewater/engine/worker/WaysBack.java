package dev.tidewater.engine.worker;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.worker.commit.Committer;
import dev.tidewater.engine.worker.lsm.RangeManifest;
import dev.tidewater.engine.worker.migration.JournalReplay;
import dev.tidewater.engine.worker.task.RangeTask;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Acts on what the leader's listings say of a term's newer runs. Those that it has seen need no way back any more. If one is
 * in no store and on no disk, the range restates its way back as its lineage, and the term ends, so that a failover rebuilds it.
 */
final class WaysBack {
    private static final Logger LOG = LoggerFactory.getLogger(WaysBack.class);

    /** A worker that has a copy of the run uploads it at the first. */
    private static final int NOTICES_UNTIL_GOING_BACK = 3;

    private final Ports ports;
    private final Committer committer;
    private final JournalReplay replay;
    private final Map<Epoch, RangeTask> ranges;
    private final Runnable endTerm;
    private final Map<Epoch, Integer> notices = new HashMap<>();
    private boolean ending;

    WaysBack(Ports ports, JournalReplay replay, Committer committer, Map<Epoch, RangeTask> ranges, Runnable endTerm) {
        this.ports = ports;
        this.committer = committer;
        this.replay = replay;
        this.ranges = ranges;
        this.endTerm = endTerm;
    }

    /** @param mayEnd false if this worker could not join again */
    void onListing(Message.LostRuns listing, boolean mayEnd) {
        for (Checkpoint seen : listing.seen()) {
            if (lineageOf(seen.epoch()).filter(lineage -> lineage.onSeen(seen)).isPresent()) {
                committer.restateSoon();
            }
        }
        notices.keySet().retainAll(listing.strayed());
        for (Epoch epoch : listing.strayed()) {
            if (notices.merge(epoch, 1, Integer::sum) >= NOTICES_UNTIL_GOING_BACK && mayEnd) {
                findNeedy(epoch, listing.runs())
                        .ifPresent(needy -> ifAnyIsLostHereToo(
                                needy.lackedOf(listing.runs()), () -> goBackIfKept(epoch, listing.runs())));
            }
        }
    }

    /** It may be the leader that has a replica, or a late listing. A range that can fetch its runs needs no way back. */
    private void ifAnyIsLostHereToo(List<SstFile> runs, Runnable action) {
        Tasks.Task<Boolean> task = () -> {
            for (SstFile run : runs) {
                if (!ports.store().size(run.name()).equals(OptionalLong.of(run.size()))) {
                    return true;
                }
            }
            return false;
        };
        ports.tasks().submit(Tasks.Kind.RECOVERY, task, result -> {
            if (result.equals(Result.ok(true))) {
                action.run();
            }
        });
    }

    /** Going back gives up the lost run, so it must be sure to succeed. */
    private void goBackIfKept(Epoch epoch, List<SstFile> lost) {
        findNeedy(epoch, lost)
                .ifPresent(needy -> replay.ifKept(
                        needy.spansOfWayBack(),
                        () -> findNeedy(epoch, lost).ifPresent(lineage -> goBack(epoch, lineage))));
    }

    private Optional<RangeManifest> findNeedy(Epoch epoch, List<SstFile> lost) {
        return lineageOf(epoch).filter(lineage -> committer.isJournaling() && lineage.needsWayBack(lost));
    }

    private void goBack(Epoch epoch, RangeManifest lineage) {
        LOG.warn(
                "{} needs a run that never reached the job's store. This term ends, and the range is rebuilt from the journal",
                epoch);
        lineage.goBack(true);
        committer.restateNow();
        if (!ending) {
            ending = true;
            committer.afterNextCommit(this::end);
        }
    }

    /** If the journal was lost meanwhile, only this term can save what its other ranges have. */
    private void end() {
        if (committer.isJournaling()) {
            endTerm.run();
        } else {
            ranges.keySet().forEach(epoch -> lineageOf(epoch).ifPresent(lineage -> lineage.goBack(false)));
            committer.restateNow();
        }
    }

    private Optional<RangeManifest> lineageOf(Epoch epoch) {
        return Optional.ofNullable(ranges.get(epoch))
                .flatMap(RangeTask::whileOpen)
                .map(open -> open.state().lineage());
    }
}
