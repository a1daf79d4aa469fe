package dev.tidewater.bench.engine;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidewater.bench.engine.TidewaterApi.Status;
import dev.tidewater.bench.engine.TidewaterApi.Worker;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Drives Tidewater as an operator would: the launcher to start and stop it, and HTTP for the rest. */
final class Tidewater implements Engine, Operations {
    private static final String CLUSTER_FILE = "cluster.json";
    private static final int RESCALE_ATTEMPTS = 4;
    private static final List<Map.Entry<String, String>> COUNTER_LABELS = List.of(
            Map.entry("moved_bytes", Progress.MOVED_BYTES),
            Map.entry("first_touch_fetches", "first-touch fetches"),
            Map.entry("commits_before_landing", "commits before landing"),
            Map.entry("misses", Progress.MISSES),
            Map.entry("stopping_misses", Progress.STOPPING_MISSES),
            Map.entry("twin_reads", "twin reads"));

    private final EngineSpec spec;
    /** Counters start again in each term and vanish with it, so the last seen of every term are kept. */
    private final Map<Long, Map<String, Long>> countersByTerm = new HashMap<>();

    private final Map<String, ProcessHandle> processes = new LinkedHashMap<>();
    private final Set<Long> readyTerms = new HashSet<>();
    private final Set<String> ids = new HashSet<>();
    private final Set<String> failed = new HashSet<>();
    private @Nullable TidewaterApi api;
    private @Nullable Status status;
    private List<Worker> beforeRescale = List.of();
    private Credentials credentials = Credentials.NONE;
    private Map<String, Long> countersOfEarlierJobs = Map.of();
    private Path directory;
    private int wantedWorkers;
    private long plan;

    Tidewater(EngineSpec spec) {
        this.spec = spec;
        this.directory = spec.directory();
    }

    @Override
    public void start(int workers, int spares) throws InterruptedException {
        wantedWorkers = workers;
        if (spec.url().isPresent()) {
            startRemote(workers);
            return;
        }
        List<String> origin = new ArrayList<>(List.of("--unflushed"));
        spec.bootstrap().ifPresent(bootstrap -> origin.addAll(List.of("--bootstrap=" + bootstrap, "--create-input")));
        if (spec.job().history().isPresent()) {
            origin.addAll(importHistory());
        } else {
            spec.store().ifPresent(_ -> origin.add(store()));
        }
        if (spec.secure()) {
            run(List.of(spec.launcher().toString(), "certs", secrets().toString()));
        }
        up(workers, spares, origin);
    }

    @Override
    public void attach() throws InterruptedException {
        api = new TidewaterApi(spec.url().orElseThrow(), credentials);
        awaitRunning();
    }

    @Override
    public int warmingUp() {
        // All at once, for there may be hundreds. One that has been ready stays so.
        Map<Long, CompletableFuture<Boolean>> answers = new HashMap<>();
        status().spares().stream()
                .filter(spare -> !readyTerms.contains(spare.term()))
                .forEach(spare -> answers.put(spare.term(), api().isReady(spare)));
        answers.forEach((term, ready) -> {
            if (ready.join()) {
                readyTerms.add(term);
            }
        });
        answers.keySet().removeAll(readyTerms);
        return answers.size();
    }

    @Override
    public boolean lacksWorkers(int workers) {
        return status().everyone().size() < workers;
    }

    @Override
    public void provideWorkers(int workers) throws InterruptedException {
        if (spec.url().isEmpty()) {
            run(command("up", "--workers=" + wantedWorkers, "--spares=" + Math.max(0, workers - wantedWorkers)));
        }
        Awaiting.status(
                api(), workers + " workers to join", now -> now.everyone().size() >= workers);
    }

    @Override
    public String bootstrap() {
        return spec.bootstrap().orElseGet(() -> status().bootstrap());
    }

    @Override
    public Credentials credentials() {
        return credentials;
    }

    @Override
    public Optional<URI> keys() {
        return Optional.of(api().keys());
    }

    @Override
    public Optional<URI> console() {
        return Optional.of(api().keys().resolve("/"));
    }

    @Override
    public void announcePartitions(int partitions) throws InterruptedException {
        followInput("\"partition_counts\":[" + partitions + "]");
    }

    @Override
    public void confirmPartitions(int partitions) throws InterruptedException {
        followInput("\"all_producers_use\":" + partitions);
    }

    private void followInput(String field) throws InterruptedException {
        try {
            api().followInput(field);
        } catch (IOException e) {
            throw new BenchException("follow-input with " + field + " was not accepted: " + e, e);
        }
    }

    @Override
    public void rescale(int workers) throws InterruptedException {
        beforeRescale = status().active();
        wantedWorkers = workers;
        for (int attempt = 1; ; attempt++) {
            try {
                plan = api().rescale(workers);
                return;
            } catch (IOException e) {
                // The controller may be failing over, and a rescale that is carried out twice moves nothing more.
                if (attempt == RESCALE_ATTEMPTS) {
                    throw new BenchException("the rescale to " + workers + " workers was not accepted: " + e, e);
                }
            }
        }
    }

    @Override
    public String fail(Failure failure) throws InterruptedException {
        Worker victim = chooseVictim();
        Processes.fail(processOf(victim), failure);
        return discard(victim);
    }

    @Override
    public Operations operations() {
        return this;
    }

    @Override
    public Path directory() {
        return spec.directory();
    }

    @Override
    public void terminateWorker() throws InterruptedException {
        Worker victim = chooseVictim();
        processOf(victim).destroy();
        awaitExit(victim);
        discard(victim);
    }

    private void awaitExit(Worker victim) throws InterruptedException {
        while (Processes.running(processOf(victim))) {
            Thread.sleep(20);
        }
    }

    @Override
    public String takeSavepoint(boolean stop) throws InterruptedException {
        List<String> take = command("savepoint", "take", "--json");
        if (stop) {
            take.add("--stop");
        }
        String remarksAndJson = run(take);
        try {
            return TidewaterApi.JSON
                    .readTree(remarksAndJson.substring(remarksAndJson.indexOf('{')))
                    .path("id")
                    .asText();
        } catch (IOException e) {
            throw new BenchException("cannot read the savepoint's id: " + e, e);
        }
    }

    @Override
    public void restore(String savepoint) throws InterruptedException {
        List<String> origin =
                List.of("--name=restored", "--bootstrap=" + bootstrap(), store(), "--from-savepoint=" + savepoint);
        for (Worker worker : status().everyone()) {
            Processes.fail(processOf(worker), Failure.KILLED);
            discard(worker);
        }
        countersOfEarlierJobs = counters();
        Stream.of(ids, failed, readyTerms, processes.keySet(), countersByTerm.keySet())
                .forEach(Set::clear);
        directory = spec.directory().resolve("restored");
        plan = 0;
        up(wantedWorkers, 0, origin);
    }

    private Worker chooseVictim() {
        Map<String, Long> bytesNow = new HashMap<>();
        status().active().forEach(worker -> bytesNow.put(worker.id(), worker.bytes()));
        // The worst one to lose: the source of most of a move, or else the owner of most state.
        return status().plan().finished() || beforeRescale.isEmpty()
                ? status().active().stream()
                        .filter(worker -> !failed.contains(worker.id()))
                        .max(Comparator.comparingLong(Worker::bytes))
                        .orElseThrow()
                : Collections.max(
                        beforeRescale,
                        Comparator.comparingLong(worker -> worker.bytes() - bytesNow.getOrDefault(worker.id(), 0L)));
    }

    private ProcessHandle processOf(Worker victim) {
        ProcessHandle process = processes.get(victim.id());
        if (process == null) {
            throw new BenchException("the bench fails only workers that it started; leave out --url");
        }
        return process;
    }

    private String discard(Worker victim) throws InterruptedException {
        failed.add(victim.id());
        Processes.deleteTree(Path.of(victim.dir()));
        return victim.id();
    }

    @Override
    public Progress progress() throws InterruptedException {
        try {
            refresh();
        } catch (IOException e) {
            return new Progress(status().active().size(), false, false, 0, counters(), List.of("no status: " + e));
        }
        Status now = status();
        List<Worker> active = now.active();
        // After a failure, more workers or fewer may share the job until its state has landed.
        boolean isAtSize =
                active.size() == Math.min(wantedWorkers, now.everyone().size());
        boolean carrying = now.running()
                && now.plan().number() >= plan
                && (!failed.isEmpty() || isAtSize)
                && active.stream().noneMatch(worker -> failed.contains(worker.id()))
                && active.stream()
                        .flatMap(worker -> worker.ranges().stream())
                        .noneMatch(range -> range.phase().equals("waiting"));
        boolean finished = carrying && isAtSize && now.plan().finished() && releasedHaveExited(now);
        return new Progress(active.size(), carrying, finished, now.plan().bytesLeft(), counters(), now.problems());
    }

    @Override
    public Map<String, Set<Integer>> partitionsByWorker() {
        Map<String, Set<Integer>> held = new HashMap<>();
        for (Worker worker : status().active()) {
            worker.ranges()
                    .forEach(range -> held.computeIfAbsent(worker.id(), _ -> new HashSet<>())
                            .add(range.partition()));
        }
        return held;
    }

    @Override
    public List<StateSize> stateSizes() {
        return status().active().stream()
                .map(worker -> new StateSize(worker.bytes(), worker.counters().getOrDefault("cache_bytes", 0L)))
                .toList();
    }

    @Override
    public List<ProcessHandle> workerProcesses() {
        return List.copyOf(processes.values());
    }

    @Override
    public List<ProcessHandle> brokerProcesses() {
        return started("broker");
    }

    @Override
    public List<ProcessHandle> controllerProcesses() {
        return started("controller");
    }

    private List<ProcessHandle> started(String kind) {
        if (spec.url().isPresent()) {
            return List.of();
        }
        try {
            JsonNode cluster = TidewaterApi.JSON.readTree(clusterFile().toFile());
            return cluster.path("processes")
                    .valueStream()
                    .filter(process -> process.path("kind").asText().equals(kind))
                    .flatMap(process -> ProcessHandle.of(process.path("pid").asLong()).stream())
                    .toList();
        } catch (IOException e) {
            throw new BenchException("cannot read " + clusterFile() + ": " + e, e);
        }
    }

    @Override
    public void stop() throws InterruptedException {
        // An `up` that is still at work takes its own processes with it.
        for (ProcessHandle child : ProcessHandle.current().children().toList()) {
            child.destroy();
            child.onExit().join();
        }
        // A restored job goes first, since the broker is the first cluster's.
        for (Path each : new LinkedHashSet<>(List.of(directory, spec.directory()))) {
            directory = each;
            if (Files.exists(each.resolve(CLUSTER_FILE))) {
                run(command("down"));
            }
        }
    }

    /** Gives the first rescale, unless the job has had one, and returns once the job runs. */
    private void startRemote(int workers) throws InterruptedException {
        api = new TidewaterApi(spec.url().orElseThrow(), credentials);
        status = Awaiting.status(
                api(),
                workers + " workers to join",
                now -> now.wantedWorkers() > 0 || now.everyone().size() >= workers);
        if (status.wantedWorkers() == 0) {
            rescale(workers);
        }
        awaitRunning();
    }

    private void awaitRunning() throws InterruptedException {
        status = Awaiting.status(
                api(), "the job to run", now -> now.running() && now.plan().finished());
    }

    /** @param origin the options that say where the job's input and state come from */
    private void up(int workers, int spares, List<String> origin) throws InterruptedException {
        List<String> up = command("up", "--workers=" + workers, "--spares=" + spares);
        up.addAll(spec.job().options());
        up.add("--partitions=" + spec.partitions());
        up.addAll(origin);
        spec.workerHeap().ifPresent(heap -> up.add("--worker-heap=" + heap));
        spec.settings().forEach(setting -> up.add("--set=" + setting));
        spec.workerJvmOptions().forEach(option -> up.add("--worker-jvm-option=" + option));
        if (spec.secure()) {
            up.add("--secrets=" + secrets());
        }
        run(up);
        String json = run(command("status", "--json"));
        try {
            if (spec.secure()) {
                credentials = Credentials.read(secrets(), spec.directory().resolve("kafka.properties"));
            }
            api = new TidewaterApi(
                    URI.create(TidewaterApi.JSON.readValue(json, Status.class).http()), credentials);
            refresh();
        } catch (IOException e) {
            throw new BenchException("cannot get the job's status: " + e, e);
        }
    }

    private String store() {
        return "--store="
                + spec.store().orElse(spec.directory().resolve("store").toString());
    }

    /** Returns the options that start a job from it. */
    private List<String> importHistory() throws InterruptedException {
        List<String> recipe = new ArrayList<>(spec.job().importOptions());
        recipe.add("--partitions=" + spec.partitions());
        String id = spec.keptHistory().isPresent() ? KeptHistory.SAVEPOINT : "history-" + UUID.randomUUID();
        if (spec.keptHistory().isPresent()) {
            KeptHistory.provide(
                    spec.keptHistory().get(),
                    recipe,
                    spec.directory().resolve("store"),
                    kept -> importSavepoint(recipe, "--store=" + kept, id));
        } else {
            importSavepoint(recipe, store(), id);
        }
        return List.of(store(), "--from-savepoint=" + id, "--skip-savepoint-check");
    }

    private void importSavepoint(List<String> recipe, String store, String id) throws InterruptedException {
        List<String> command = new ArrayList<>(List.of(spec.launcher().toString(), "savepoint", "import", store));
        command.addAll(recipe);
        command.addAll(List.of("--scratch=" + spec.directory(), "--id=" + id));
        run(command);
    }

    private void refresh() throws IOException, InterruptedException {
        status = api().status();
        for (Worker worker : status.everyone()) {
            ids.add(worker.id());
            Map<String, Long> counters = countersByTerm.computeIfAbsent(worker.term(), _ -> new HashMap<>());
            worker.counters().forEach((name, value) -> counters.merge(name, value, Math::max));
            if (spec.url().isEmpty() && !processes.containsKey(worker.id())) {
                ProcessHandle.of(worker.pid()).ifPresent(process -> processes.put(worker.id(), process));
            }
        }
    }

    private boolean releasedHaveExited(Status now) {
        Set<String> staying = new HashSet<>(failed);
        Stream.concat(now.active().stream(), now.spares().stream()).forEach(worker -> staying.add(worker.id()));
        return processes.entrySet().stream()
                .allMatch(worker -> staying.contains(worker.getKey()) || !Processes.running(worker.getValue()));
    }

    private Map<String, Long> counters() {
        Map<String, Long> totals = new LinkedHashMap<>(countersOfEarlierJobs);
        for (Map.Entry<String, String> label : COUNTER_LABELS) {
            countersByTerm
                    .values()
                    .forEach(term -> totals.merge(label.getValue(), term.getOrDefault(label.getKey(), 0L), Long::sum));
        }
        totals.put(Progress.REJOINS, (long) countersByTerm.size() - ids.size());
        return totals;
    }

    private String run(List<String> command) throws InterruptedException {
        return Processes.run(command, spec.environment());
    }

    private List<String> command(String... words) {
        List<String> command = new ArrayList<>(List.of(spec.launcher().toString()));
        command.addAll(List.of(words));
        command.add("--dir=" + directory);
        return command;
    }

    private Path secrets() {
        return spec.directory().resolve("secrets");
    }

    private Path clusterFile() {
        return spec.directory().resolve(CLUSTER_FILE);
    }

    private TidewaterApi api() {
        return Objects.requireNonNull(api, "not started");
    }

    private Status status() {
        return Objects.requireNonNull(status, "not started");
    }
}
