package dev.tidewater.node.state;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.api.spi.KeySpelling;
import dev.tidewater.api.spi.StoredState;
import dev.tidewater.engine.keyspace.PreloadOffsets;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.protocol.Request.Read;
import dev.tidewater.engine.protocol.Selection;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.schema.ReadersBytes;
import dev.tidewater.node.http.AnswerRoom;
import dev.tidewater.node.http.Request;
import dev.tidewater.node.http.Response;
import dev.tidewater.node.http.Route;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Reads a named state, or a stage's view, for some keys. Each key is read as it would be alone. */
public final class StateRoutes {
    private static final int MAX_KEYS = 1000;
    private static final int KEYS_AT_ONCE = 128;
    private static final int DEFAULT_LIMIT = 1000;
    private static final int MAX_ANSWER_BYTES = 32 << 20;

    /** About what one read takes while it is under way. */
    private static final int READ_BYTES = 1 << 10;

    private static final int MAX_DECODING = 2;
    private static final long DECODING_WAIT_SECONDS = 4;

    /** A value's objects may take many times its bytes, and cannot be counted. */
    private final Semaphore decoding = new Semaphore(MAX_DECODING, true);

    private final Job job;
    private final EngineAccess engine;

    public StateRoutes(Job job, EngineAccess engine) {
        this.job = job;
        this.engine = engine;
    }

    public List<Route> routes() {
        return List.of(Route.get("/v1/state", Route.Access.READ, this::read));
    }

    /**
     * The bytes of the key that a read of the job's view names.
     *
     * @param isTyped whether a number is given in decimal
     */
    public static Result<byte[]> keyOfView(
            Job job, byte[] given, boolean isTyped, Function<String, Result<KeySpelling>> spellings) {
        if (job.stages().stream().allMatch(stage -> stage.view() == null)) {
            throw new IllegalArgumentException(
                    "this job has no view; read a state by its name, with 'get --state NAME' or /v1/state");
        }
        Stage<?, ?> stage = job.stages().get(JobTopology.stageNamed(job, "").orElseThrow());
        if (!isTyped) {
            KeyText.requireRawKey(stage, given);
        }
        return spellingFor(stage, Optional.empty(), spellings)
                .map(spelling -> isTyped
                        ? KeyText.toKeyOfView(stage, given, spelling)
                        : KeyText.respelt(stage, given, spelling));
    }

    /** Only a read that could depend on it asks. */
    private static Result<KeySpelling> spellingFor(
            Stage<?, ?> stage, Optional<NamedState> state, Function<String, Result<KeySpelling>> spellings) {
        boolean matters = KeySpelling.mattersTo(stage.keyCodec())
                || state.map(NamedState::subKeyCodec)
                        .filter(KeySpelling::mattersTo)
                        .isPresent();
        return matters ? spellings.apply(stage.name()) : Result.ok(KeySpelling.AS_GIVEN);
    }

    private Response read(Request request) {
        Optional<String> name = request.parameter("name");
        Stage<?, ?> stage = stageFor(request.parameter("stage"), name);
        Optional<NamedState> state = name.map(it -> NamedState.of(stage, it));
        return Response.unlessFailed(
                spellingFor(stage, state, engine::keySpelling),
                spelling -> read(request, stage, state.map(it -> it.in(spelling)), spelling));
    }

    private Response read(Request request, Stage<?, ?> stage, Optional<NamedState> state, KeySpelling spelling) {
        Optional<Selection> cells = state.map(it -> it.select(
                request.bytesOf("from").findFirst(),
                request.bytesOf("until").findFirst(),
                request.parameter("limit").map(StateRoutes::limit).orElse(DEFAULT_LIMIT)));
        // Off by default. JobRoutes says what stale=true gains, why it is off and when to turn it on. See
        // journal/decisions/reads.md.
        boolean allowStale = request.isSet("stale");
        List<Read> reads = request.bytesOf("key")
                .map(key -> new Read(stage.name(), KeyText.toKey(stage, key, spelling), cells, allowStale))
                .toList();
        if (reads.isEmpty() || reads.size() > MAX_KEYS) {
            throw new IllegalArgumentException("name from 1 to " + MAX_KEYS + " keys, as in ?key=a&key=b");
        }
        if (!request.room().take((long) READ_BYTES * reads.size())) {
            return Response.error(HTTP_UNAVAILABLE, AnswerRoom.FULL);
        }
        try {
            return answer(stage, state, reads, request.room());
        } catch (LimitedBuffer.FullException e) {
            return e.isAtLimit()
                    ? Response.error(
                            HTTP_BAD_REQUEST, "the answer is over 32 MiB; ask for fewer keys, or with a lower limit")
                    : Response.error(HTTP_UNAVAILABLE, AnswerRoom.FULL);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return Response.error(HTTP_UNAVAILABLE, "this node is stopping");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Response answer(Stage<?, ?> stage, Optional<NamedState> state, List<Read> reads, AnswerRoom.Claim room)
            throws IOException, InterruptedException {
        LimitedBuffer body = new LimitedBuffer(MAX_ANSWER_BYTES, room::take);
        try (JsonGenerator out = JsonValues.FACTORY.createGenerator(body)) {
            out.writeStartObject();
            out.writeStringField("stage", stage.name());
            out.writeArrayFieldStart("results");
            for (int from = 0; from < reads.size(); from += KEYS_AT_ONCE) {
                List<Read> some = reads.subList(from, Math.min(reads.size(), from + KEYS_AT_ONCE));
                switch (engine.readAll(some, MAX_ANSWER_BYTES - body.size(), room)) {
                    case Result.Failed<List<ReadAnswer>> failed -> {
                        return Response.error(failed);
                    }
                    case Result.Ok<List<ReadAnswer>>(List<ReadAnswer> answers) -> {
                        if (!decoding.tryAcquire(DECODING_WAIT_SECONDS, TimeUnit.SECONDS)) {
                            return Response.error(HTTP_UNAVAILABLE, AnswerRoom.FULL);
                        }
                        try {
                            for (int i = 0; i < some.size(); i++) {
                                writeResult(out, stage, state, some.get(i).key(), answers.get(i));
                            }
                        } finally {
                            decoding.release();
                        }
                    }
                }
            }
            out.writeEndArray();
            out.writeEndObject();
        }
        return Response.ok("application/json", body.toByteArray());
    }

    private static void writeResult(
            JsonGenerator out, Stage<?, ?> stage, Optional<NamedState> state, byte[] key, ReadAnswer answer)
            throws IOException {
        out.writeStartObject();
        byte[] found = answer.view().orElse(new byte[0]);
        boolean mayDecode = found.length > 0 || ReadersBytes.areSafeFor(stage.keyCodec());
        out.writeFieldName("key");
        JsonValues.write(out, mayDecode ? stage.keyCodec() : Codecs.STRING, key, 0, key.length);
        out.writeNumberField("epoch", answer.epoch().number());
        out.writeNumberField("offset", PreloadOffsets.shown(answer.offset()));

        if (state.isPresent() && !state.get().isValue()) {
            writeEntries(out, state.get(), new CellReader().reset(found));
        } else {
            out.writeFieldName("value");
            CellReader cell = new CellReader().reset(found);
            if (found.length == 0) {
                out.writeNull();
            } else if (state.isPresent() && cell.next()) {
                state.get().writeValue(out, cell);
            } else if (!JsonValues.copyIfJson(out, found, 0, found.length)) {
                JsonValues.write(out, Codecs.STRING, found, 0, found.length);
            }
        }
        out.writeEndObject();
    }

    private static void writeEntries(JsonGenerator out, NamedState state, CellReader cell) throws IOException {
        out.writeArrayFieldStart("entries");
        boolean more = cell.next();
        for (; more && !cell.isDeletion(); more = cell.next()) {
            out.writeStartObject();
            out.writeFieldName("at");
            state.writeSubKey(out, cell);
            out.writeFieldName("value");
            state.writeValue(out, cell);
            out.writeEndObject();
        }
        out.writeEndArray();
        if (more) {
            out.writeFieldName("next");
            state.writeBound(out, cell);
        }
    }

    /** A stage need be named only if more than one could be meant. */
    private Stage<?, ?> stageFor(Optional<String> stageName, Optional<String> stateName) {
        List<Stage<?, ?>> named = job.stages().stream()
                .filter(stage -> stage.partitioner() != Partitioner.NONE && !stage.isFront())
                .filter(stage -> stageName.map(stage.name()::equals).orElse(true))
                .toList();
        List<Stage<?, ?>> fitting = named.stream()
                .filter(stage -> stateName
                        .map(name -> NamedState.of(stage, name).spec() != null)
                        .orElse(stage.view() != null))
                .toList();
        if (fitting.size() == 1) {
            return fitting.getFirst();
        }
        // Where a stage declares its state, any other name is likelier a slip than a state.
        if (named.size() == 1
                && stateName.isPresent()
                && named.getFirst().states().isEmpty()) {
            return named.getFirst();
        }
        String what = stateName.map(name -> "a state called '" + name + "'").orElse("a view");
        String where = stageName.map(name -> " called '" + name + "'").orElse("");
        throw new IllegalArgumentException((fitting.isEmpty() ? "no keyed stage" : "more than one stage") + where
                + " has " + what + "; the stages and their states are "
                + job.stages().stream()
                        .map(stage -> stage.name() + " " + StoredState.of(stage).keySet())
                        .collect(Collectors.joining(", ")));
    }

    private static int limit(String text) {
        if (!text.matches("[0-9]{1,9}")) {
            throw new IllegalArgumentException("the limit must be a number, not '" + text + "'");
        }
        return Integer.parseInt(text);
    }
}
