package dev.tidewater.node.state;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_PRECON_FAILED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.tidewater.api.Job;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.api.spi.KeySpelling;
import dev.tidewater.api.spi.StoredState;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Mend;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.protocol.Request.Read;
import dev.tidewater.engine.protocol.Scan;
import dev.tidewater.engine.protocol.Selection;
import dev.tidewater.node.document.Mended;
import dev.tidewater.node.document.ScanFrom;
import dev.tidewater.node.http.AnswerRoom;
import dev.tidewater.node.http.Request;
import dev.tidewater.node.http.Response;
import dev.tidewater.node.http.Route;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads a named state, or a stage's view, for some keys, scans a state of all keys, or mends one key. Each key is read as it would be alone. */
public final class StateRoutes {
    /** Writes an answer's results, ends their array, and may add fields. It returns what to answer instead if it fails. */
    private interface Results {
        Optional<Response> write(JsonGenerator out, LimitedBuffer body) throws IOException, InterruptedException;
    }

    private static final Duration SCAN_PAGE_TIME = Duration.ofSeconds(1);
    private static final int SCAN_PAGE_BYTES = 4 << 20;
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
        // Like an export, a scan gives away every key, which a token that only reads could not find out otherwise.
        return List.of(
                Route.get("/v1/state", Route.Access.READ, this::read),
                Route.get("/v1/scan", Route.Access.OPERATE, request -> scan(request, request.parameter("cursor"))),
                Route.post(
                                "/v1/scan",
                                Route.Access.OPERATE,
                                request -> scan(
                                        request,
                                        Optional.of(
                                                request.bodyAs(ScanFrom.class).cursor())))
                        .takingBodiesOf(ScanFrom.MAX_BYTES),
                Route.post("/v1/mend", Route.Access.OPERATE, this::mend));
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
                .map(key -> new Read(stage.name(), KeyText.toKey(stage, key, spelling), cells, allowStale).speltAs(key))
                .toList();
        if (reads.isEmpty() || reads.size() > MAX_KEYS) {
            throw new IllegalArgumentException("name from 1 to " + MAX_KEYS + " keys, as in ?key=a&key=b");
        }
        if (!request.room().take((long) READ_BYTES * reads.size())) {
            return Response.error(HTTP_UNAVAILABLE, AnswerRoom.FULL);
        }
        ResultWriter results = new ResultWriter(stage, state, request.isSet("versions"));
        return respond(stage, request.room(), (out, body) -> writeReads(out, body, results, reads, request.room()));
    }

    private Response mend(Request request) {
        String name = request.parameter("name")
                .orElseThrow(() -> new IllegalArgumentException("name the state to mend, as in ?name=total"));
        Stage<?, ?> stage = stageFor(request.parameter("stage"), Optional.of(name));
        return Response.unlessFailed(
                spellingFor(stage, Optional.of(NamedState.of(stage, name)), engine::keySpelling), spelling -> {
                    Mend mend = MendOrder.read(request, stage, name, spelling);
                    return Response.unlessFailed(engine.mend(mend), answer -> switch (answer.verdict()) {
                        case MADE -> Response.ok(new Mended(mend.id(), false));
                        case MADE_BEFORE -> Response.ok(new Mended(mend.id(), true));
                        case OUTDATED -> Response.error(HTTP_PRECON_FAILED, answer.why());
                        case REFUSED -> Response.error(HTTP_CONFLICT, Mend.REFUSED + answer.why());
                    });
                });
    }

    private Response scan(Request request, Optional<String> cursor) {
        String name = request.parameter("name")
                .orElseThrow(() -> new IllegalArgumentException("name the state to scan, as in ?name=total"));
        Stage<?, ?> stage = stageFor(request.parameter("stage"), Optional.of(name));
        NamedState state = NamedState.of(stage, name);
        Scan scan = new Scan(
                stage.name(),
                state.selectAll(
                        request.parameter("limit").map(StateRoutes::limit).orElse(DEFAULT_LIMIT)),
                request.bytesOf("prefix").findFirst().orElse(new byte[0]));
        Scan.Cursor from = cursor.map(text -> CursorText.parse(scan, text)).orElse(Scan.Cursor.START);
        ResultWriter results = new ResultWriter(stage, Optional.of(state), request.isSet("versions"));
        return respond(stage, request.room(), (out, body) -> writeScan(out, body, results, state, scan, from));
    }

    /** Joins the pages of several ranges, until it is full or its caller has waited long enough. */
    private Optional<Response> writeScan(
            JsonGenerator out, LimitedBuffer body, ResultWriter results, NamedState state, Scan scan, Scan.Cursor from)
            throws IOException, InterruptedException {
        long endNanos = System.nanoTime() + SCAN_PAGE_TIME.toNanos();
        int cellsLeft = scan.cells().limit();
        Optional<Scan.Cursor> next = Optional.of(from);
        do {
            Scan rest = new Scan(scan.stage(), state.selectAll(cellsLeft), scan.keyPrefix());
            switch (engine.scan(rest, next.orElseThrow())) {
                case Result.Failed<Scan.Page> failed -> {
                    return Optional.of(Response.error(failed));
                }
                case Result.Ok<Scan.Page>(Scan.Page page) -> {
                    if (!writeResults(out, results, page.rows())) {
                        return Optional.of(Response.error(HTTP_UNAVAILABLE, AnswerRoom.FULL));
                    }
                    cellsLeft -= page.cells();
                    next = page.next();
                }
            }
        } while (next.isPresent()
                && cellsLeft > 0
                && body.size() < SCAN_PAGE_BYTES
                && System.nanoTime() - endNanos < 0);
        out.writeEndArray();
        if (next.isPresent()) {
            out.writeStringField("next", CursorText.of(scan, next.get()));
        }
        return Optional.empty();
    }

    private static Response respond(Stage<?, ?> stage, AnswerRoom.Claim room, Results results) {
        LimitedBuffer body = new LimitedBuffer(MAX_ANSWER_BYTES, room::take);
        try {
            try (JsonGenerator out = JsonValues.FACTORY.createGenerator(body)) {
                out.writeStartObject();
                out.writeStringField("stage", stage.name());
                out.writeArrayFieldStart("results");
                Optional<Response> failure = results.write(out, body);
                if (failure.isPresent()) {
                    return failure.get();
                }
                out.writeEndObject();
            }
            return Response.ok("application/json", body.toByteArray());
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

    private Optional<Response> writeReads(
            JsonGenerator out, LimitedBuffer body, ResultWriter results, List<Read> reads, AnswerRoom.Claim room)
            throws IOException, InterruptedException {
        for (int from = 0; from < reads.size(); from += KEYS_AT_ONCE) {
            List<Read> some = reads.subList(from, Math.min(reads.size(), from + KEYS_AT_ONCE));
            switch (engine.readAll(some, MAX_ANSWER_BYTES - body.size(), room)) {
                case Result.Failed<List<ReadAnswer>> failed -> {
                    return Optional.of(Response.error(failed));
                }
                case Result.Ok<List<ReadAnswer>>(List<ReadAnswer> answers) -> {
                    List<Scan.Row> rows = IntStream.range(0, some.size())
                            .mapToObj(i -> new Scan.Row(some.get(i).key(), answers.get(i)))
                            .toList();
                    if (!writeResults(out, results, rows)) {
                        return Optional.of(Response.error(HTTP_UNAVAILABLE, AnswerRoom.FULL));
                    }
                }
            }
        }
        out.writeEndArray();
        return Optional.empty();
    }

    /** Returns false if others kept it from decoding them. */
    private boolean writeResults(JsonGenerator out, ResultWriter results, List<Scan.Row> rows)
            throws IOException, InterruptedException {
        if (!decoding.tryAcquire(DECODING_WAIT_SECONDS, TimeUnit.SECONDS)) {
            return false;
        }
        try {
            for (Scan.Row row : rows) {
                results.write(out, row.key(), row.answer());
            }
            return true;
        } finally {
            decoding.release();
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
