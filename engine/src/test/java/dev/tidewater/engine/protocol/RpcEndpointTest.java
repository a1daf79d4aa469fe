package dev.tidewater.engine.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Network;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.storage.cell.PackedKey;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.worker.migration.ManualLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** One endpoint calls itself. The test plays its network and its tasks. */
class RpcEndpointTest implements Network, Tasks {
    private static final byte[] PIECE = new byte[256 << 10];

    static {
        Random random = new Random(1);
        for (int at = 0; at < PIECE.length; at += 4) {
            PIECE[at] = (byte) random.nextInt();
        }
    }

    private final Queue<Task<?>> tasks = new ArrayDeque<>();
    private final List<Integer> sentSizes = new ArrayList<>();
    private final List<byte[]> received = new ArrayList<>();
    private final RpcEndpoint endpoint = new RpcEndpoint(new ManualLoop(), this, new Random(1));

    @Test
    void aPieceThatNoEventWaitsForIsPackedAndUnpackedByTasks() throws IOException {
        askForThePiece(false, true);
        assertThat(sentSizes).hasSize(1);

        tasks.remove().run();
        assertThat(sentSizes).hasSize(2).allMatch(size -> size < PIECE.length / 2);
        assertThat(received).isEmpty();

        tasks.remove().run();
        assertThat(received).containsExactly(PIECE);
    }

    @Test
    void aPieceThatEventsWaitForWaitsBehindNoTask() {
        askForThePiece(true, true);

        assertThat(received).containsExactly(PIECE);
    }

    @Test
    void aFileGoesAsItLiesUnlessEitherLinkIsNarrow() {
        askForThePiece(true, false);
        assertThat(sentSizes.getLast()).isGreaterThan(PIECE.length);

        endpoint.compressFilesWhile(() -> true);
        askForThePiece(true, false);
        assertThat(sentSizes.getLast()).isLessThan(PIECE.length / 2);
        assertThat(received).containsExactly(PIECE, PIECE);
    }

    @Test
    void largePagesArePackedAndUnpackedByTasksToo() throws IOException {
        answerWith(new Response.Pages(List.of(new PackedKey(new byte[1], PIECE))));
        endpoint.call(
                address(),
                "job",
                new Request.Fetch(new Epoch(1), List.of()),
                Response.Pages.class,
                Duration.ofSeconds(1),
                result -> ((Result.Ok<Response.Pages>) result)
                        .value()
                        .packedKeys()
                        .forEach(key -> received.add(key.pages())));

        assertThat(tasks.remove().run()).isEqualTo(Kind.LOCAL_WORK);
        assertThat(tasks.remove().run()).isEqualTo(Kind.LOCAL_WORK);
        assertThat(received).containsExactly(PIECE);
    }

    @Test
    void aHugeReplyIsDecodedByATaskButAHugeCallKeepsItsPlace() throws IOException {
        byte[] huge = new byte[700 << 10];
        new Random(2).nextBytes(huge);
        answerWith(new Response.Bytes(huge, Optional.empty()));
        endpoint.call(
                address(),
                "job",
                new Request.FetchBriefs(List.of(new Request.KeysOfEpoch(new Epoch(1), List.of(huge)))),
                Response.Bytes.class,
                Duration.ofSeconds(1),
                result -> received.add(
                        ((Result.Ok<Response.Bytes>) result).value().bytes()));

        tasks.remove().run();
        assertThat(sentSizes).as("that task has packed the reply").hasSize(2);
        assertThat(received).isEmpty();

        tasks.remove().run();
        assertThat(received).containsExactly(huge);
    }

    private void answerWith(Response response) {
        endpoint.compressState(Optional.of(this));
        endpoint.handleWith(new RpcEndpoint.Handler() {
            @Override
            public String instance() {
                return "job";
            }

            @Override
            public void onRequest(Request request, Consumer<Response> reply) {
                reply.accept(response);
            }
        });
    }

    private void askForThePiece(boolean awaited, boolean compressed) {
        answerWith(new Response.Bytes(PIECE, Optional.empty()));
        SstView file = SstView.of(new SstFile("file", PIECE.length, 1, Slice.ALL, ColumnFamily.ENTRIES));
        endpoint.call(
                address(),
                "job",
                new Request.ReadRun(file, 0, PIECE.length, awaited, compressed),
                Response.Bytes.class,
                Duration.ofSeconds(1),
                result -> received.add(
                        ((Result.Ok<Response.Bytes>) result).value().bytes()));
    }

    @Override
    public <T> void submit(Kind kind, Task<T> task, Consumer<Result<T>> then) {
        tasks.add(() -> {
            then.accept(Result.ok(task.run()));
            return kind;
        });
    }

    @Override
    public Address address() {
        return new Address("worker:1");
    }

    @Override
    public void listen(Listener listener) {}

    @Override
    public void connect(Address peer) {}

    @Override
    public void send(Address peer, Lane lane, byte[] message) {
        sentSizes.add(message.length);
        endpoint.onMessage(message);
    }
}
