package dev.tidewater.engine.protocol;

import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Network;
import dev.tidewater.engine.port.Network.Lane;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.wire.MalformedException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's end of the network: notices, and calls that end in a reply or a timeout. */
public final class RpcEndpoint implements Network.Listener {
    /** Whatever the node is at the moment: a term, a leader, a standby. */
    public interface Handler {
        /** The job whose state it holds, if it holds any. */
        default String instance() {
            return "";
        }

        /** Why it will have nothing to do with a node of this job, if so, as the predicate of a sentence. */
        default Optional<String> objectionTo(JobId sender) {
            return Optional.empty();
        }

        default void onNotice(Message.Notice notice) {}

        default void onRequest(Request request, Consumer<Response> reply) {
            reply.accept(new Response.Declined("this node cannot answer that now"));
        }

        default void onDisconnect(Address peer) {}
    }

    private static final Logger LOG = LoggerFactory.getLogger(RpcEndpoint.class);

    /**
     * A source that is answering other calls is busy, not gone, and its twin is slower still. So a fetch from it is given
     * this many more timeouts.
     */
    private static final int FETCH_EXTENSIONS = 8;

    /** A smaller answer is packed in about the time that handing it to another thread would take. */
    private static final int LARGE_PIECE_BYTES = 32 << 10;

    /** Merely to check and copy this much takes longer than that. Only replies may be overtaken while a task does so. */
    private static final int HUGE_REPLY_BYTES = 320 << 10;

    private static final Duration BETWEEN_WARNINGS = Duration.ofSeconds(10);

    private record Pending(Address peer, Request request, Consumer<Result<Response>> then) {}

    private final Loop loop;
    private final Network network;
    private final Map<Long, Pending> pending = new LinkedHashMap<>();
    private final Map<Address, Long> lastReplyNanos = new HashMap<>();
    private final ReplyCodec replies = new ReplyCodec();
    private Handler handler = new Handler() {};
    private long nextId;

    /** Null while some node may not read compressed state. */
    private @Nullable Tasks compressing;

    private BooleanSupplier compressesFiles = () -> false;
    private volatile Optional<JobId> job = Optional.empty();
    private long nextWarningNanos = Long.MIN_VALUE;
    private volatile @Nullable Consumer<Message> eavesdropper;

    public RpcEndpoint(Loop loop, Network network, RandomGenerator random) {
        this.loop = loop;
        this.network = network;
        // A reply meant for an earlier process at this address must match no call.
        this.nextId = random.nextLong() >>> 2;
        network.listen(this);
    }

    public Address address() {
        return network.address();
    }

    /** The job that this node belongs to. May be called on any thread. */
    public Optional<JobId> job() {
        return job;
    }

    public void speakFor(JobId own) {
        job = Optional.of(own);
    }

    public void handleWith(Handler newHandler) {
        handler = newHandler;
    }

    /**
     * Has it compress the state that it sends. The pieces of files that no event waits for are packed
     * and unpacked by tasks.
     */
    public void compressState(Optional<Tasks> tasks) {
        compressing = tasks.orElse(null);
    }

    /** Files go as they lie, unless this says otherwise or their asker does. */
    public void compressFilesWhile(BooleanSupplier isWorthIt) {
        compressesFiles = isWorthIt;
    }

    /** For when the loop is stuck: from now on, urgent messages are also shown to this as they arrive, on any thread. */
    public void eavesdrop(@Nullable Consumer<Message> listener) {
        eavesdropper = listener;
    }

    /** May be called on any thread. */
    public void send(Address peer, Message.Notice notice) {
        network.send(peer, Lane.URGENT, Message.FORMAT.encode(notice));
    }

    public void sendToAll(Collection<Address> peers, Message.Notice notice) {
        if (!peers.isEmpty()) {
            byte[] message = Message.FORMAT.encode(notice);
            peers.forEach(peer -> network.send(peer, Lane.URGENT, message));
        }
    }

    /** Answers exactly once. {@link Result.Fault#REFUSED} means that the peer declined. */
    public <T extends Response> void call(
            Address peer,
            String instance,
            Request request,
            Class<T> answer,
            Duration timeout,
            Consumer<Result<T>> then) {
        long id = nextId++;
        pending.put(
                id,
                new Pending(
                        peer,
                        request,
                        result -> then.accept(
                                switch (result) {
                                    case Result.Ok<Response>(Response.Declined(String reason)) ->
                                        Result.failed(Result.Fault.REFUSED, reason);
                                    case Result.Ok<Response>(Response response)
                                    when answer.isInstance(response) -> Result.ok(answer.cast(response));
                                    case Result.Ok<Response> _ ->
                                        Result.failed(Result.Fault.REFUSED, peer + " gave the wrong kind of answer");
                                    case Result.Failed<Response>(Result.Fault fault, String detail) ->
                                        Result.failed(fault, detail);
                                })));
        // A call to a worker names the instance, which tells jobs apart already.
        Optional<JobId> sender = instance.isEmpty() ? job : Optional.empty();
        network.send(
                peer, Lane.URGENT, Message.FORMAT.encode(new Message.Call(id, address(), instance, request, sender)));
        boolean isFetch = request instanceof Request.Fetch || request instanceof Request.FetchBriefs;
        loop.schedule(timeout, () -> onTimeout(id, timeout, isFetch ? FETCH_EXTENSIONS : 0));
    }

    /** Fails the calls that wait for a peer, rather than let each run to its timeout. */
    public void giveUpOn(Address peer) {
        pending.entrySet().stream()
                .filter(entry -> entry.getValue().peer().equals(peer))
                .map(Map.Entry::getKey)
                .toList()
                .forEach(id -> fail(id, "is unreachable"));
    }

    @Override
    public void onMessage(byte[] bytes) {
        if (bytes.length >= HUGE_REPLY_BYTES && Message.FORMAT.beginsAs(Message.Reply.class, bytes)) {
            perform(
                    Optional.of(Tasks.Kind.LOCAL_WORK),
                    () -> ifSound(() -> Message.FORMAT.decode(bytes)),
                    message -> message.ifPresent(this::unpack));
        } else {
            ifSound(() -> Message.FORMAT.decode(bytes)).ifPresent(this::unpack);
        }
    }

    private void unpack(Message packed) {
        Optional<Tasks.Kind> kind = packed instanceof Message.Reply(long id, Response.Compressed reply)
                ? Optional.ofNullable(pending.get(id)).flatMap(call -> kindOfTask(call.request(), reply))
                : Optional.empty();
        perform(kind, () -> ifSound(() -> replies.unpack(packed)), message -> message.ifPresent(this::act));
    }

    /** Empty if the loop had better pack it. Packing a whole history takes about as long as the call that reads it. */
    private static Optional<Tasks.Kind> kindOfTask(Request request, Response response) {
        Optional<Tasks.Kind> kind = switch (request) {
            case Request.ReadRun read when !read.awaited() -> Optional.of(Tasks.Kind.COPY);
            case Request.Fetch _, Request.FetchBriefs _, Request.ReadWorkingSet _ -> Optional.of(Tasks.Kind.LOCAL_WORK);
            default -> Optional.empty();
        };
        return kind.filter(_ -> ReplyCodec.payloadBytesOf(response) >= LARGE_PIECE_BYTES);
    }

    private <T> void perform(Optional<Tasks.Kind> kind, Supplier<T> work, Consumer<T> then) {
        if (kind.isEmpty() || compressing == null) {
            then.accept(work.get());
            return;
        }
        compressing.submit(kind.get(), work::get, result -> {
            if (result instanceof Result.Ok<T>(T done)) {
                then.accept(done);
            }
        });
    }

    private static Optional<Message> ifSound(Supplier<Message> decoding) {
        try {
            return Optional.of(decoding.get());
        } catch (MalformedException e) {
            LOG.warn("Dropped a message: {}", e.getMessage());
            return Optional.empty();
        }
    }

    private void act(Message message) {
        Optional<String> objection = message.sender().flatMap(handler::objectionTo);
        if (objection.isPresent()) {
            turnAway(message, "the controller at " + address() + " " + objection.get());
            return;
        }
        switch (message) {
            case Message.Notice notice -> handler.onNotice(notice);
            case Message.Call call
            when !call.instance().equals(handler.instance()) ->
                reply(call, new Response.Declined(address() + " is not, or no longer, the node that was meant"));
            case Message.Call call -> handler.onRequest(call.request(), response -> reply(call, response));
            case Message.Reply reply -> {
                Pending call = pending.remove(reply.id());
                if (call != null) {
                    lastReplyNanos.put(call.peer(), loop.nanos());
                    call.then().accept(Result.ok(reply.response()));
                }
            }
        }
    }

    @Override
    public void onArrival(byte[] bytes) {
        Consumer<Message> listener = eavesdropper;
        if (listener != null) {
            ifSound(() -> Message.FORMAT.decode(bytes)).ifPresent(listener);
        }
    }

    @Override
    public void onDisconnect(Address peer) {
        lastReplyNanos.remove(peer);
        giveUpOn(peer);
        handler.onDisconnect(peer);
    }

    private void turnAway(Message message, String why) {
        if (message instanceof Message.Call call) {
            reply(call, new Response.Declined(why));
        } else if (loop.nanos() >= nextWarningNanos) {
            nextWarningNanos = loop.nanos() + BETWEEN_WARNINGS.toNanos();
            LOG.warn("Ignored a worker, since {}", why);
        }
    }

    private void reply(Message.Call call, Response response) {
        Lane lane = switch (response) {
            case Response.Bytes _, Response.Sections _, Response.WorkingSet _, Response.Scanned _ -> Lane.BULK;
            case Response.Value(ReadAnswer answer) when answer.bytes() > ReadAnswer.SMALL_BYTES -> Lane.BULK;
            default -> Lane.URGENT;
        };
        boolean compresses = compressing != null
                && (call.request() instanceof Request.ReadRun read
                        ? read.compressed() || compressesFiles.getAsBoolean()
                        : call.request() instanceof Request.OfSource);
        perform(
                kindOfTask(call.request(), response),
                () -> replies.encode(call.id(), response, compresses),
                message -> network.send(call.caller(), lane, message));
    }

    private void onTimeout(long id, Duration timeout, int extensions) {
        Pending call = pending.get(id);
        Long replied = call == null ? null : lastReplyNanos.get(call.peer());
        if (extensions > 0 && replied != null && loop.nanos() - replied < timeout.toNanos()) {
            loop.schedule(timeout, () -> onTimeout(id, timeout, extensions - 1));
        } else {
            fail(id, "did not answer in time");
        }
    }

    private void fail(long id, String why) {
        Pending call = pending.remove(id);
        if (call != null) {
            call.then().accept(Result.failed(Result.Fault.UNAVAILABLE, call.peer() + " " + why));
        }
    }
}
