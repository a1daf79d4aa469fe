package dev.tidewater.engine.protocol.client;

import dev.tidewater.api.Job;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.spi.KeySpelling;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Network;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.Grant;
import dev.tidewater.engine.protocol.JobId;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Mend;
import dev.tidewater.engine.protocol.Observation;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.RpcEndpoint;
import dev.tidewater.engine.protocol.Scan;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.Verdict;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Finds the leading controller or a key's owner, and tries again while either is changing. Used on the loop. */
public final class Client {
    /** How a standby's answer ends, unless it goes on to say what keeps it from leading. */
    public static final String NOT_LEADING = " is not leading";

    /** Is in the answer of a controller that will not take up the job until an operator acts. */
    public static final String REFUSES = "refuses to start the job";

    /** In the answer of a controller that is at work on a table, for as long as the size of that takes. */
    public static final String PREPARES_TABLE = "is preparing the table";

    /** Is in the answer of a controller while a savepoint is rewritten, which workers can help with. */
    public static final String MOVES_STATE = "is moving the savepoint's state to other partitions";

    /** Is in the answer of a standby with a new graph, until the job has stopped for the change. */
    public static final String NEEDS_OLD_CODE = "takes a leader with the job's old code";

    private static final String NO_OWNER = "the key's range has no owner now";
    private static final Duration PATIENCE = Duration.ofSeconds(4);
    private static final Duration PAUSE = Duration.ofMillis(20);

    /** A step of a scan may have to read several files from the store. */
    private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(5);

    /** Every node asks, and after a plan each answer lists every range. */
    private static final Duration ROUTES_INTERVAL = Duration.ofSeconds(10);

    private final Loop loop;
    private final RpcEndpoint exchange;
    private final RandomGenerator random;
    private final Duration callTimeout;
    private final List<Address> controllers;
    private int likelyLeader;
    private boolean isSeekingLeader;

    /** By stage. Old routes are kept until replaced, so that reads go on while there is no controller. */
    private final Map<String, Routes> routes = new HashMap<>();

    /** By stage, the last plan for which it was given all routes. */
    private final Map<String, Long> routedPlans = new HashMap<>();

    private String instance = "";

    /** The stage that a read means if it names none, once this client knows the job. */
    private String defaultStage = "";

    private final List<Partitioner> partitioners = new ArrayList<>(Partitioner.known());

    /** The job that the routes are of. */
    private Optional<JobId> routedJob = Optional.empty();

    private Optional<KeySpelling> keySpelling = Optional.empty();

    private boolean answersScans;

    /** The owners of those of a stage's partitions that have been asked for. */
    private record Routes(Partitioner partitioner, int partitions, Map<Integer, List<Grant.Source>> owners) {
        int partitionOf(byte[] key) {
            return Keys.partition(partitioner, key, 0, key.length, partitions);
        }

        Optional<Address> ownerOf(int partition, int hash) {
            return owners.getOrDefault(partition, List.of()).stream()
                    .filter(owner -> owner.range().slice().contains(hash))
                    .map(Grant.Source::address)
                    .findFirst();
        }
    }

    public Client(
            Loop loop, RpcEndpoint exchange, RandomGenerator random, Settings settings, List<Address> controllers) {
        this.loop = loop;
        this.exchange = exchange;
        this.random = random;
        this.callTimeout = settings.failureTimeout();
        this.controllers = List.copyOf(controllers);
    }

    /** A client that is a node of its own. */
    public static Client start(
            Loop loop, Network network, RandomGenerator random, Settings settings, List<Address> controllers) {
        return new Client(loop, new RpcEndpoint(loop, network, random), random, settings, controllers);
    }

    /**
     * Reads a key's committed view. Unless it may be stale, it is at least as new as every read that ended before this
     * one began.
     */
    public void read(byte[] key, boolean allowStale, Consumer<Result<ReadAnswer>> then) {
        read(new Request.Read(key, allowStale), then);
    }

    /** Reads any stage's view or cells, with the same guarantees. */
    public void read(Request.Read request, Consumer<Result<ReadAnswer>> then) {
        read(request, () -> true, then);
    }

    /** @param isWanted once it is false, the read is not tried again, and may never be answered */
    public void read(Request.Read request, BooleanSupplier isWanted, Consumer<Result<ReadAnswer>> then) {
        this.<Response.Value>persist(
                attempt -> {
                    if (isWanted.getAsBoolean()) {
                        tryRead(request, attempt);
                    }
                },
                deadline(),
                result -> then.accept(result.map(Response.Value::answer)));
    }

    /** One page of a scan. Each of its keys has the guarantees of a read. If it fails, the same cursor can be given again. */
    public void scan(Scan scan, Scan.Cursor from, Consumer<Result<Scan.Page>> then) {
        persist(attempt -> tryScan(scan, from, attempt), deadline(), then);
    }

    /** If this fails and is no {@linkplain #isRefusal refusal}, the change may or may not be made. The same request can be sent again. */
    public void mend(Mend mend, Consumer<Result<Mend.Answer>> then) {
        this.<Response.Mended>persist(
                attempt -> tryMend(mend, attempt),
                deadline(),
                result -> then.accept(result.map(Response.Mended::answer)));
    }

    /** How the job spells its keys. That comes with the routes, so it needs a controller no more than a read of this stage does. */
    public void keySpelling(String stage, Consumer<Result<KeySpelling>> then) {
        persist(
                attempt -> {
                    Consumer<String> answer = why -> attempt.accept(
                            knownSpelling().map(Result::ok).orElse(Result.failed(Result.Fault.UNAVAILABLE, why)));
                    if (knownSpelling().isPresent()) {
                        answer.accept("");
                    } else {
                        locate(new Request.Locate(stage, new byte[0]), answer);
                    }
                },
                deadline(),
                then);
    }

    private Optional<KeySpelling> knownSpelling() {
        return keySpelling.filter(_ -> routedJob.equals(exchange.job()));
    }

    public void status(Consumer<Result<JobStatus>> then) {
        this.<Response.Status>persist(
                attempt -> tryController(new Request.Describe(), Response.Status.class, attempt),
                deadline(),
                result -> then.accept(result.map(Response.Status::status)));
    }

    /** The status and more, with samples that go this far back. */
    public void observe(long lastMillis, Consumer<Result<Observation>> then) {
        this.<Response.Observed>persist(
                attempt -> tryController(new Request.Observe(lastMillis), Response.Observed.class, attempt),
                deadline(),
                result -> then.accept(result.map(Response.Observed::observation)));
    }

    /** If this fails, the command may or may not have been carried out. */
    public void command(Command command, Consumer<Result<Verdict>> then) {
        askVerdict(new Request.Order(random.nextLong(), command), then);
    }

    /** Finds out what a command would do, and changes nothing. */
    public void preview(Command command, Consumer<Result<Verdict>> then) {
        askVerdict(new Request.Preview(command), then);
    }

    /** Unless it is confirmed, this changes nothing. If a confirmed one fails, it may or may not have been applied. */
    public void remedy(Remedy remedy, boolean confirmed, Consumer<Result<RemedyAnswer>> then) {
        Request request = new Request.ApplyRemedy(random.nextLong(), remedy, confirmed);
        this.<Response.Remedied>persist(
                attempt -> tryController(request, Response.Remedied.class, attempt),
                deadline(),
                result -> then.accept(result.map(Response.Remedied::answer)));
    }

    private void askVerdict(Request request, Consumer<Result<Verdict>> then) {
        this.<Response.Decided>persist(
                attempt -> tryController(request, Response.Decided.class, attempt),
                deadline(),
                result -> then.accept(result.map(Response.Decided::verdict)));
    }

    /** Lets it read the keys of stages that have partitioners of their own. */
    public Client knowing(Job job) {
        job.stages().forEach(stage -> partitioners.add(stage.partitioner()));
        JobTopology.stageNamed(job, "")
                .ifPresent(stage -> defaultStage = job.stages().get(stage).name());
        return this;
    }

    /** Has it learn every route ahead of need, so that it can read any key while there is no controller. */
    public void keepRoutesOf(Job job) {
        job.stages().stream()
                .filter(stage -> stage.partitioner() != Partitioner.NONE)
                .forEach(stage -> refreshRoutes(stage.name(), callTimeout));
    }

    private void refreshRoutes(String stage, Duration delay) {
        loop.schedule(
                delay,
                () -> locate(
                        new Request.Locate(
                                stage, new byte[0], Optional.of(routedPlans.getOrDefault(stage, 0L)), Optional.empty()),
                        _ -> refreshRoutes(
                                stage,
                                routedPlans.containsKey(stage) && !isSeekingLeader ? ROUTES_INTERVAL : callTimeout)));
    }

    /** Begins a savepoint. If this fails, it may or may not have been begun. */
    public void save(String label, Consumer<Result<Response.Saves>> then) {
        save(label, false, then);
    }

    /** @param stop whether the job is to process nothing after the savepoint, unless that fails */
    public void save(String label, boolean stop, Consumer<Result<Response.Saves>> then) {
        long nonce = random.nextLong();
        saves(
                new Request.Save(nonce, label, stop),
                result -> then.accept(result.map(all -> all.only(SavepointId.of(all.job(), nonce)))));
    }

    public void saves(Request.OfSavepoints request, Consumer<Result<Response.Saves>> then) {
        persist(attempt -> tryController(request, Response.Saves.class, attempt), deadline(), then);
    }

    private void tryRead(Request.Read request, Consumer<Result<Response.Value>> then) {
        tryOwner(new Request.Locate(stageOf(request), request.key()), request, Response.Value.class, then);
    }

    /** Mends came at the feature level of scans. */
    private void tryMend(Mend mend, Consumer<Result<Response.Mended>> then) {
        Request.Locate key = new Request.Locate(mend.stage(), mend.key());
        Runnable ask = () -> tryOwner(key, new Request.MakeMend(mend), Response.Mended.class, then);
        if (answersScans) {
            ask.run();
            return;
        }
        locate(key, why -> {
            if (answersScans) {
                ask.run();
            } else {
                String reason = why.equals(NO_OWNER) ? Mend.REFUSED + lackOf(Feature.MENDS) : why;
                then.accept(Result.failed(Result.Fault.UNAVAILABLE, reason));
            }
        });
    }

    private <T extends Response> void tryOwner(
            Request.Locate key, Request request, Class<T> answer, Consumer<Result<T>> then) {
        Optional<Address> known = ownerOf(key);
        if (known.isEmpty()) {
            locate(
                    key,
                    why -> ownerOf(key)
                            .ifPresentOrElse(
                                    owner -> exchange.call(owner, instance, request, answer, callTimeout, then),
                                    () -> then.accept(Result.failed(Result.Fault.UNAVAILABLE, why))));
            return;
        }
        exchange.call(known.get(), instance, request, answer, callTimeout, result -> {
            if (isFinal(result)) {
                then.accept(result);
            } else {
                locate(key, _ -> then.accept(result));
            }
        });
    }

    private static String lackOf(Feature feature) {
        return "the job needs feature level " + feature.level()
                + " for that; once all its nodes are upgraded, run 'tidewater raise-feature-level'";
    }

    private void tryScan(Scan scan, Scan.Cursor from, Consumer<Result<Scan.Page>> then) {
        Request.Locate route =
                new Request.Locate(scan.stage(), new byte[0], Optional.empty(), Optional.of(from.partition()));
        Consumer<Address> ask = owner -> {
            Routes known = routesOf(scan.stage()).orElseThrow();
            String layout = layoutOf(known);
            Request step = new Request.ScanStep(scan, from.partition(), from.position());
            exchange.call(owner, instance, step, Response.Scanned.class, SCAN_TIMEOUT, answer -> {
                Result<Scan.Page> page =
                        answer.map(it -> new Scan.Page(it.rows(), from.advance(layout, known.partitions(), it.next())));
                if (isFinal(page)) {
                    then.accept(page);
                } else {
                    locate(route, _ -> then.accept(page));
                }
            });
        };
        Consumer<String> onLocated = why -> ownerOf(scan, from)
                .ifPresentOrElse(
                        ask,
                        () -> then.accept(Result.failed(
                                Result.Fault.UNAVAILABLE, why.equals(NO_OWNER) ? whyUnrouted(scan, from) : why)));
        ownerOf(scan, from).ifPresentOrElse(ask, () -> locate(route, onLocated));
    }

    /** Just after a leader has answered. */
    private String whyUnrouted(Scan scan, Scan.Cursor from) {
        if (!answersScans) {
            return Scan.REFUSED + lackOf(Feature.SCANS);
        }
        return routesOf(scan.stage())
                        .filter(it -> !from.fits(layoutOf(it), it.partitions()))
                        .isPresent()
                ? Scan.REFUSED
                        + "the cursor is of another job, or the stage has been laid out anew; begin again without it"
                : "the next range of partition " + from.partition() + " has no owner now";
    }

    /** Refreshes a key's route, and passes on what to say if there still is none. */
    private void locate(Request.Locate read, Consumer<String> then) {
        Optional<JobId> asking = exchange.job();
        tryController(read, Response.Owners.class, result -> {
            switch (result) {
                case Result.Ok<Response.Owners>(Response.Owners owners) -> {
                    if (!instance.equals(owners.instance())) {
                        routes.clear();
                        routedPlans.clear();
                        instance = owners.instance();
                    }
                    routedJob = asking;
                    keySpelling = Optional.of(KeySpelling.of(owners.hasCanonicalKeys()));
                    Optional<Partitioner> partitioner = partitioners.stream()
                            .filter(each -> each.name().equals(owners.partitioner()))
                            .findFirst();
                    if (partitioner.isEmpty()) {
                        then.accept("this client lacks the partitioner " + owners.partitioner()
                                + "; ask one of the job's nodes");
                        return;
                    }
                    Routes known = routes.computeIfAbsent(
                            read.stage(), _ -> new Routes(partitioner.get(), owners.partitions(), new HashMap<>()));
                    answersScans = owners.answersScans();
                    int partition = read.partition().filter(_ -> answersScans).orElse(known.partitionOf(read.key()));
                    known.owners().put(Math.min(partition, known.partitions() - 1), owners.owners());
                    owners.all().ifPresent(all -> {
                        routedPlans.put(read.stage(), all.plan());
                        known.owners()
                                .putAll(all.owners().stream()
                                        .collect(Collectors.groupingBy(owner ->
                                                all.ids().indexOf(owner.range().partition()))));
                    });
                    then.accept(NO_OWNER);
                }
                case Result.Failed<Response.Owners> failed -> then.accept(failed.detail());
            }
        });
    }

    private String stageOf(Request.Read read) {
        return read.stage().isEmpty() ? defaultStage : read.stage();
    }

    private Optional<Address> ownerOf(Request.Locate route) {
        return routesOf(route.stage())
                .flatMap(known -> known.ownerOf(known.partitionOf(route.key()), Keys.hash(route.key())));
    }

    private Optional<Address> ownerOf(Scan scan, Scan.Cursor from) {
        return routesOf(scan.stage())
                .filter(known -> answersScans && from.fits(layoutOf(known), known.partitions()))
                .flatMap(
                        known -> known.ownerOf(from.partition(), from.position().hash()));
    }

    /** A growth of the input leaves it as it is, since keys keep their home partitions. */
    private String layoutOf(Routes known) {
        return instance + "/" + known.partitioner().name() + "/" + known.partitions();
    }

    private Optional<Routes> routesOf(String stage) {
        return Optional.ofNullable(routes.get(stage)).filter(_ -> routedJob.equals(exchange.job()));
    }

    private <T extends Response> void tryController(Request request, Class<T> answer, Consumer<Result<T>> then) {
        int asked = likelyLeader;
        exchange.call(controllers.get(asked), "", request, answer, callTimeout, result -> {
            isSeekingLeader = !(result instanceof Result.Ok<T>(T response))
                    || (response instanceof Response.Owners owners && owners.mayBeDeposed());
            if (isSeekingLeader && likelyLeader == asked) {
                likelyLeader = (asked + 1) % controllers.size();
            }
            then.accept(result);
        });
    }

    private long deadline() {
        return loop.nanos() + PATIENCE.toNanos();
    }

    private <T> void persist(Consumer<Consumer<Result<T>>> attempt, long deadlineNanos, Consumer<Result<T>> then) {
        persist(attempt, deadlineNanos, Optional.empty(), then);
    }

    /** Whether to ask again would only get the same. */
    private static boolean isFinal(Result<?> result) {
        return !(result instanceof Result.Failed<?> failed) || isRefusal(failed);
    }

    /** Whether the request itself is at fault, and not the moment. */
    public static boolean isRefusal(Result.Failed<?> failed) {
        return failed.detail().startsWith(ReadAnswer.TOO_LARGE)
                || failed.detail().startsWith(Scan.REFUSED)
                || failed.detail().startsWith(Mend.REFUSED);
    }

    /** A refusal to start explains every other failure. After it come a leader's, a standby's trouble, and silence. */
    private static int worth(Result<?> result) {
        return switch (result) {
            case Result.Ok<?> _ -> 5;
            case Result.Failed<?> failed when isFinal(failed) -> 5;
            case Result.Failed<?> failed when failed.detail().contains(REFUSES) -> 4;
            case Result.Failed<?> failed when failed.detail().endsWith(NOT_LEADING) -> 0;
            case Result.Failed<?> failed when failed.fault() != Result.Fault.REFUSED -> 1;
            case Result.Failed<?> failed -> failed.detail().contains(NOT_LEADING) ? 2 : 3;
        };
    }

    /** Of the failures, the last of those that say most is passed on. */
    private <T> void persist(
            Consumer<Consumer<Result<T>>> attempt,
            long deadlineNanos,
            Optional<Result<T>> earlier,
            Consumer<Result<T>> then) {
        attempt.accept(latest -> {
            Result<T> result = earlier.filter(it -> worth(it) > worth(latest)).orElse(latest);
            if (isFinal(result) || loop.nanos() >= deadlineNanos) {
                then.accept(result);
            } else {
                loop.schedule(PAUSE, () -> persist(attempt, deadlineNanos, Optional.of(result), then));
            }
        });
    }
}
