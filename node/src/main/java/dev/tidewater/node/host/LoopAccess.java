package dev.tidewater.node.host;

import dev.tidewater.api.Job;
import dev.tidewater.api.spi.KeySpelling;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Mend;
import dev.tidewater.engine.protocol.Observation;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.Scan;
import dev.tidewater.engine.protocol.Verdict;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.node.http.AnswerRoom;
import dev.tidewater.node.http.JobAccess;
import dev.tidewater.node.state.EngineAccess;
import dev.tidewater.node.state.StateRoutes;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Carries calls from HTTP threads to the engine's loop, and their answers back. */
final class LoopAccess implements JobAccess, EngineAccess {
    /** The client answers sooner by itself, unless the loop is stuck. */
    private static final long TIMEOUT_SECONDS = 12;

    private final Job job;
    private final Executor loop;
    private final Client client;
    private final BooleanSupplier warm;

    LoopAccess(Job job, Executor loop, Client client, BooleanSupplier warm) {
        this.job = job;
        this.loop = loop;
        this.client = client;
        this.warm = warm;
    }

    @Override
    public boolean isWarm() {
        return warm.getAsBoolean();
    }

    @Override
    public Result<ReadAnswer> read(byte[] key, byte[] given, boolean allowStale, AnswerRoom.Claim room) {
        return readAll(List.of(new Request.Read(key, allowStale).speltAs(given)), Long.MAX_VALUE, room)
                .map(List::getFirst);
    }

    @Override
    public Result<byte[]> keyOf(byte[] given, boolean isTyped) {
        return StateRoutes.keyOfView(job, given, isTyped, this::keySpelling);
    }

    @Override
    public Result<KeySpelling> keySpelling(String stage) {
        return ask(then -> client.keySpelling(stage, then));
    }

    @Override
    public Result<JobStatus> status() {
        return ask(client::status);
    }

    @Override
    public Result<Verdict> command(Command command) {
        return ask(then -> client.command(command, then));
    }

    @Override
    public Result<Verdict> preview(Command command) {
        return ask(then -> client.preview(command, then));
    }

    @Override
    public Result<RemedyAnswer> remedy(Remedy remedy, boolean confirmed) {
        return ask(then -> client.remedy(remedy, confirmed, then));
    }

    Result<Observation> observe(Duration samples) {
        return ask(then -> client.observe(samples.toMillis(), then));
    }

    @Override
    public Result<List<ReadAnswer>> readAll(List<Request.Read> reads, long mostBytes, AnswerRoom.Claim room) {
        return ask(then -> {
            ReadBatch batch = new ReadBatch(reads.size(), mostBytes, room, then);
            for (int i = 0; i < reads.size(); i++) {
                int index = i;
                client.read(reads.get(i), batch::isOpen, result -> batch.add(index, result));
            }
        });
    }

    @Override
    public Result<Scan.Page> scan(Scan scan, Scan.Cursor from) {
        return ask(then -> client.scan(scan, from, then));
    }

    @Override
    public Result<Mend.Answer> mend(Mend mend) {
        return ask(then -> client.mend(mend, then));
    }

    @Override
    public Result<Response.Saves> save(String label, boolean stop) {
        return ask(then -> client.save(label, stop, then));
    }

    @Override
    public Result<Response.Saves> saves(Request.OfSavepoints request) {
        return ask(then -> client.saves(request, then));
    }

    private <T> Result<T> ask(Consumer<Consumer<Result<T>>> call) {
        CompletableFuture<Result<T>> answer = new CompletableFuture<>();
        loop.execute(() -> call.accept(answer::complete));
        Result<T> late = Result.failed(Result.Fault.UNAVAILABLE, "this node is too busy; ask another");
        return answer.completeOnTimeout(late, TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    }
}
