package dev.tidewater.node.remote;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.engine.controller.savepoints.SavepointScheduler;
import dev.tidewater.engine.controller.savepoints.SavepointTaker;
import dev.tidewater.node.document.Json;
import dev.tidewater.node.document.SavepointInfo;
import dev.tidewater.node.problem.ProblemException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** A running job's savepoints, over HTTP. */
public final class RemoteSavepoints {
    private static final Pattern LAST_LINE = Pattern.compile("\n\\{\"type\":\"end\",\"cells\":[0-9]+}\n\\z");
    private static final byte[] START_OF_A_WHOLE_EXPORT = "{\"type\":\"savepoint\"".getBytes(UTF_8);
    private static final int TAIL_BYTES = 64;
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(30);

    private final RemoteJob job;

    public RemoteSavepoints(RemoteJob job) {
        this.job = job;
    }

    /** A job takes one at a time. Nobody can know when the schedule begins one, so this waits for such a one to end. */
    public SavepointInfo take(Optional<String> label, boolean stop, Consumer<String> progress) {
        byte[] order = Json.write(new SavepointInfo.Order(label, Optional.of(stop)));
        while (true) {
            try {
                return job.send("POST", SavepointInfo.PATH, order, SavepointInfo.class);
            } catch (ProblemException refusal) {
                String id = scheduledCauseOf(refusal).orElseThrow(() -> refusal);
                do {
                    progress.accept("Waiting for the scheduled savepoint " + id + ". Deleting it ends the wait.");
                } while (!Poll.until(REPORT_INTERVAL, () -> !isUnderWay(id)));
            }
        }
    }

    private Optional<String> scheduledCauseOf(ProblemException refusal) {
        String reason = String.valueOf(refusal.getMessage());
        if (!reason.contains(SavepointTaker.BUSY)) {
            return Optional.empty();
        }
        return list().stream()
                .filter(info -> info.label().startsWith(SavepointScheduler.LABEL_PREFIX))
                .map(SavepointInfo::id)
                .filter(reason::contains)
                .findFirst();
    }

    private boolean isUnderWay(String id) {
        return list().stream().anyMatch(info -> info.id().equals(id) && info.isUnderWay());
    }

    public SavepointInfo find(String id) {
        return job.fetch(SavepointInfo.PATH + "/" + id, SavepointInfo.class);
    }

    public List<SavepointInfo> list() {
        return job.fetch(SavepointInfo.PATH, SavepointInfo.All.class).savepoints();
    }

    public SavepointInfo detach(String id) {
        return job.send("POST", SavepointInfo.DETACH_PATH + "/" + id, new byte[0], SavepointInfo.class);
    }

    public void delete(String id, boolean force) {
        job.send(
                "DELETE",
                SavepointInfo.PATH + "/" + id + (force ? "?force=true" : ""),
                new byte[0],
                SavepointInfo.Deleted.class);
    }

    public void export(String id, Query excerpt, OutputStream out) throws IOException {
        // Also finds a node that answers.
        find(id);
        String tail = "";
        try (InputStream in = new BufferedInputStream(job.open("/v1/exports/" + id + excerpt))) {
            if (!excerpt.toString().isEmpty()) {
                requireAnExcerpt(in);
            }
            byte[] buffer = new byte[1 << 16];
            for (int length = in.read(buffer); length >= 0; length = in.read(buffer)) {
                out.write(buffer, 0, length);
                tail = tail.substring(Math.max(0, tail.length() - TAIL_BYTES))
                        + new String(buffer, Math.max(0, length - TAIL_BYTES), Math.min(length, TAIL_BYTES), UTF_8);
            }
        }
        if (!LAST_LINE.matcher(tail).find()) {
            throw new ProblemException("the export was cut short; the node's log says why");
        }
    }

    /** A node ignores a parameter that it does not know. */
    private static void requireAnExcerpt(InputStream in) throws IOException {
        in.mark(START_OF_A_WHOLE_EXPORT.length);
        if (Arrays.equals(in.readNBytes(START_OF_A_WHOLE_EXPORT.length), START_OF_A_WHOLE_EXPORT)) {
            throw new ProblemException(
                    "this node's build exports only whole savepoints; leave out --stage and --state, or give --store");
        }
        in.reset();
    }
}
