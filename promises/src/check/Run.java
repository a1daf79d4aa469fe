package check;

import static check.Tape.*;

import check.Cluster.Code;
import check.Cluster.Node;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.*;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;

/** Arguments DIR SEED SECONDS [TRAP]: runs a cluster through storms of faults, one trap or the trials, and writes the record. */
public final class Run {
    static final int RATE = Integer.parseInt(System.getenv().getOrDefault("RATE", "1000"));
    /** Divides the keys and the reads, for a machine with few cores. */
    static final int SHRINK = Integer.parseInt(System.getenv().getOrDefault("SHRINK", "1"));

    final Cluster cluster;
    final Clients clients;
    final Faults faults;
    final long seed;
    final Random random;
    private final Set<String> exported = new HashSet<>();

    Run(Path work, long seed, String trap) throws Exception {
        this.seed = seed;
        random = new Random(job.Rules.mix(seed, 3));
        boolean useS3 = seed % 3 != 0 || trap.equals("journal-lost-in-a-savepoint") || trap.contains("store-outage");
        cluster = new Cluster(
                work,
                useS3,
                trap.startsWith("trials") ? Code.ALMANAC : trap.startsWith("changes") ? Code.UTILITY : Code.LEDGER,
                trap.equals("full-disks"));
        cluster.settings.addAll(List.of(
                "cache-bytes=" + (seed % 2 == 0 ? "4MiB" : "12MiB"),
                "transfer-bytes-per-second=" + (seed % 2 == 0 ? "8MiB" : "4MiB")));
        if (seed % 4 != 1) {
            cluster.settings.addAll(List.of(
                    "snapshot-journal-bytes=" + (seed % 4 == 0 ? "1MiB" : "4MiB"),
                    "snapshot-age=6s",
                    "collection-interval=2s"));
        }
        Strains.prepare(cluster, trap);
        if (trap.startsWith("trials=level")) {
            cluster.controllerOptions.addAll(List.of("--feature-level", "1"));
        }
        cluster.brokerSettings.addAll(Traps.brokerSettings(trap));
        note(
                "setup",
                "seed " + seed + ", " + (cluster.s3 == null ? "a directory" : "S3") + ", " + cluster.settings + " "
                        + cluster.brokerSettings + " " + trap);
        List<Node> order = new ArrayList<>(cluster.all);
        Collections.shuffle(order, random);
        if (cluster.code == Code.UTILITY) {
            // Its inputs must have a history before the job starts.
            order.removeAll(cluster.nodes());
        }
        order.forEach(Node::start);
        clients = new Clients(cluster, seed);
        faults = new Faults(clients, seed);
    }

    public static void main(String[] args) throws Exception {
        // It changes routes and packet rules, and signals processes by their ids.
        if (!Files.readString(Path.of("/proc/1/cmdline")).contains("check.Run")) {
            throw new IllegalStateException("start this with check.sh, which gives it namespaces of its own");
        }
        Path work = Path.of(args[0]);
        Tape.dir = Files.createDirectories(work.resolve("record"));
        String trap = args.length > 3 ? args[3] : "";
        Run run = new Run(work, Long.parseLong(args[1]), trap);
        try {
            int seconds = Integer.parseInt(args[2]);
            switch (run.cluster.code) {
                case LEDGER -> run.ledger(trap, seconds);
                case ALMANAC -> new Trials(run).run(trap, seconds);
                case UTILITY -> new Changes(run).run(trap, seconds);
            }
            note("phase", "done");
        } catch (Throwable e) {
            note("harness-error", e);
            e.printStackTrace();
        }
        run.cluster.all.forEach(Node::kill);
        Tape.close();
        System.exit(0);
    }

    private void ledger(String trap, int seconds) throws Exception {
        begin();
        boolean alive = true;
        if (trap.isEmpty()) {
            rescaleWithoutFaults();
            storms(seconds);
        } else if (Losses.NAMES.contains(trap)) {
            alive = new Losses(this).spring(trap);
        } else if (Strains.areAll(trap)) {
            alive = new Strains(this).spring(trap);
        } else {
            alive = new Traps(this).spring(trap);
        }
        end(alive);
        restore();
    }

    static void join(Thread thread) {
        try {
            thread.join();
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    private void begin() {
        spawn("clock", () -> {
            for (; true; sleep(500)) {
                write("clock", System.currentTimeMillis(), now());
            }
        });
        spawn("watch", clients::watch);
        spawn("service", clients::serve);
        startJob();
        cluster.nodes().forEach(node -> spawn("reader", () -> clients.readFrom(node)));
        spawn("load", clients::load);
        spawn("transactions", clients::transact);
    }

    void startJob() {
        for (long end = now() + 240_000_000;
                clients.status.path("spares").size() < 3 || !faults.awaitKafka(0);
                sleep(300)) {
            if (now() > end) {
                throw new IllegalStateException("job " + cluster.job + " did not start: " + clients.status);
            }
        }
        faults.spreadLeaders();
        for (int attempt = 0;
                attempt < 50 && clients.order("rescale", "{\"workers\":3}").code() != 200;
                attempt++) {
            sleep(300);
        }
        if (cluster.code == Code.LEDGER) {
            spawn("follow", () -> clients.follow(cluster.job));
        }
    }

    void fill() {
        clients.fill();
        clients.rate = RATE;
        calm("after filling");
    }

    private void rescaleWithoutFaults() {
        clients.steady = true;
        fill();
        note("phase", "steady");
        sleep(10_000);
        for (int workers : List.of(5, 3)) {
            note("phase", "rescale");
            clients.order("rescale", "{\"workers\":" + workers + "}");
            sleep(2000);
            calm("after a rescale");
        }
        note("phase", "rescaled");
        clients.steady = false;
    }

    List<Thread> storm(int seconds) {
        long end = now() + seconds * 1_000_000L;
        return IntStream.range(0, 2)
                .mapToObj(i -> new Faults(clients, random.nextLong()))
                .map(dealer -> spawn("dealer", () -> dealer.dealUntil(end)))
                .toList();
    }

    /** Waits until no result has come for so long, and the consumer has had them all. */
    void awaitSilence(List<TopicPartition> outputs, int seconds) {
        long start = now();
        await(
                180,
                () -> now() - Math.max(start, clients.lastResult.get()) > seconds * 1_000_000L
                        && clients.ends(outputs).entrySet().stream()
                                .allMatch(it -> clients.positions.getOrDefault(
                                                it.getKey().toString(), 0L)
                                        >= it.getValue()));
    }

    private void storms(int seconds) {
        List<Faults> dealers = List.of(new Faults(clients, seed * 10 + 1), new Faults(clients, seed * 10 + 2));
        long last = now() + seconds * 1_000_000L;
        for (int round = 0; now() < last; round++) {
            note("phase", "storm");
            long end = Math.min(last, now() + 80_000_000);
            List<Thread> threads = new ArrayList<>();
            dealers.forEach(dealer -> threads.add(spawn("dealer", () -> dealer.dealUntil(end))));
            threads.add(spawn("old disks", () -> {
                for (int turn = 0; now() < end; turn++) {
                    Node node = cluster.workers.get(turn % cluster.workers.size());
                    Cluster.sh("rm -rf %2$s; cp -a %1$s %2$s 2>/dev/null; true", node.dir, node.old);
                    sleep(4000);
                }
            }));
            threads.add(spawn("savepoints", () -> {
                for (sleep(8000); now() < end; sleep(8000)) {
                    clients.takeSavepoint();
                }
            }));
            threads.subList(0, 3).forEach(Run::join);
            if (!calm("after a storm")) {
                return;
            }
            join(threads.getLast());
            exportAndPrune();
            if (round % 2 == 0) {
                withoutControllers();
            } else {
                faults.move();
                disaster();
            }
            if (!calm("after losing every " + (round % 2 == 0 ? "controller" : "node"))) {
                return;
            }
        }
    }

    /** Exports each new savepoint, and deletes all but three. */
    private void exportAndPrune() {
        List<String> ids = new ArrayList<>(clients.savepoints.keySet());
        ids.sort(Comparator.comparing(clients.savepoints::get));
        ids.stream().filter(exported::add).forEach(id -> export(id, "first"));
        while (ids.size() > 3) {
            delete(ids.remove(random.nextInt(ids.size())));
        }
    }

    void delete(String id) {
        note(
                "savepoint-deleted",
                id + " "
                        + clients.call(clients.anyNode(), "DELETE", "/v1/savepoints/" + id, null, 20)
                                .code());
        clients.savepoints.remove(id);
    }

    private void export(String id, String when) {
        for (int attempt = 0; attempt < 6; attempt++) {
            if (clients.export(id, when)) {
                return;
            }
            sleep(2000);
        }
        note("export-failed", id + "/" + when);
    }

    private void withoutControllers() {
        note("fault", "kill c1 c2 (no-controller)");
        cluster.controllers.forEach(Node::kill);
        sleep(3000);
        long from = now();
        sleep(6000);
        note("no-controller", from);
        cluster.controllers.forEach(Node::start);
    }

    void disaster() {
        note("fault", "kill-empty every worker and controller (disaster)");
        cluster.nodes().forEach(node -> node.signal("STOP"));
        cluster.nodes().forEach(Node::kill);
        cluster.workers.forEach(Node::emptyDisk);
        cluster.nodes().forEach(Node::start);
    }

    /** A disaster, after which no earlier status counts. */
    void restartEverything() {
        disaster();
        clients.status = Clients.JSON.missingNode();
    }

    /** Waits until the job says that it is at rest, and is past all that had been acknowledged when the faults stopped. */
    boolean calm(String when) {
        long start = now();
        long[] ends = new long[Clients.PARTITIONS];
        Arrays.setAll(ends, clients.ackedEnds::get);
        String unrest = "no status";
        for (; now() < start + 180_000_000; sleep(250)) {
            JsonNode status = clients.status;
            if (clients.statusTime > start && (unrest = unrest(status, ends)) == null) {
                note("calm", when + ", in " + Math.floorDiv(now() - start, 100_000) / 10.0 + " s");
                note("processor-seconds", cluster.processorSeconds());
                for (JsonNode worker : status.path("workers")) {
                    if (worker.path("ranges").isEmpty()) {
                        note("idle-worker", worker.path("id").asText() + " " + when);
                    }
                }
                return true;
            }
        }
        note("never-calm", when + ": " + unrest);
        note("processor-seconds", cluster.processorSeconds());
        write("last-status", clients.status);
        return false;
    }

    private static String unrest(JsonNode status, long[] ends) {
        if (!status.at("/health/healthy").asBoolean()) {
            return "unhealthy: " + status.at("/health/reasons");
        } else if (!status.at("/plan/finished").asBoolean()
                || !status.path("running").asBoolean()) {
            return "the plan has not finished: " + status.path("plan");
        } else if (status.path("workers").size()
                != status.path("wanted_workers").asInt()) {
            return status.path("workers").size() + " workers where " + status.path("wanted_workers") + " are wanted";
        }
        for (JsonNode worker : status.path("workers")) {
            for (JsonNode range : worker.path("ranges")) {
                boolean first = range.path("stage").asText().matches("accounts|ticks");
                if (!range.path("phase").asText().equals("settled")
                        || range.path("lag").asLong() > 3000
                        || (first
                                && range.path("offset").asLong()
                                        < ends[range.path("topic_partition").asInt()])) {
                    return "a range is moving or behind: " + range;
                }
            }
        }
        return null;
    }

    /** Stops the load, loses every node and disk, and has every key read all its state. That also fires every timer. */
    private void end(boolean alive) {
        note("phase", "end");
        clients.rate = 0;
        sleep(500);
        awaitAnswers();
        alive = alive && calm("before the audit");
        if (alive) {
            disaster();
            long time = clients.eventTime() + 3_600_000;
            for (int key = 0; key < Clients.KEYS; key++) {
                clients.send("k" + key, time, "audit", 0, 0);
            }
            awaitAnswers();
        }
        finishJob(alive);
        clients.dump(Clients.partitions("events"));
        clients.savepoints.keySet().forEach(id -> export(id, "last"));
    }

    void awaitAnswers() {
        for (long end = now() + 120_000_000; clients.unanswered.get() > 0 && now() < end; ) {
            sleep(100);
        }
    }

    private void finishJob(boolean alive) {
        if (alive && calm("at the end of " + cluster.job)) {
            for (long start = now(), end = start + 60_000_000; now() < end; sleep(500)) {
                Map<TopicPartition, Long> ends = clients.ends(Clients.outputsOf(cluster.job));
                if (now() - Math.max(start, clients.lastResult.get()) > 6_000_000
                        && ends.entrySet().stream()
                                .allMatch(it -> clients.positions.getOrDefault(
                                                it.getKey().toString(), 0L)
                                        >= it.getValue())) {
                    break;
                }
            }
            note("finished", cluster.job);
            List<Thread> readers = new ArrayList<>();
            for (int lane = 0; lane < 40; lane++) {
                int first = lane;
                readers.add(spawn("last reads", () -> {
                    for (int key = first; key < Clients.KEYS; key += 40) {
                        for (int attempt = 0;
                                attempt < 3 && clients.read(clients.anyNode(), "view", "k" + key, false) != 200;
                                attempt++) {
                            sleep(100);
                        }
                    }
                }));
            }
            readers.forEach(Run::join);
        }
        clients.dump(Clients.outputsOf(cluster.job));
    }

    /** Returns the id of a savepoint that is made from this one's export. */
    private String exportAndImport(String id) {
        Cluster.sh(
                "set -e; export AWS_ACCESS_KEY_ID=k AWS_SECRET_ACCESS_KEY=k; cd %s; job=(--jar ledger.jar --param outputs=heir. --store '%s');"
                        + " %3$s savepoint export %4$s \"${job[@]}\" >disks/export.jsonl;"
                        + " %3$s savepoint import disks/export.jsonl \"${job[@]}\" --id imported --partitions %5$d --start exported --bootstrap %6$s",
                cluster.work, cluster.store(), cluster.launcher, id, Clients.PARTITIONS, Cluster.BOOTSTRAP);
        return "imported";
    }

    /** Deletes the first job's own topics, and runs a second from one of its savepoints to the end of the input, under faults. */
    private void restore() throws Exception {
        if (clients.savepoints.isEmpty()) {
            return;
        }
        String id = faults.any(new ArrayList<>(new TreeSet<>(clients.savepoints.keySet())));
        note("restore", id);
        cluster.nodes().forEach(Node::kill);
        cluster.workers.forEach(Node::emptyDisk);
        clients.admin
                .deleteTopics(List.of("tidewater.main.journal", "tidewater.main.control", "tidewater.main.to.relay"))
                .all()
                .get();
        // IMPORT also checks an export and an import, and HEIR_PARTITIONS a rewrite. Off by default, since the plain
        // restore then goes unchecked. Turn them on after a change to either. See journal/runs/promise-checks.md.
        cluster.savepoint = System.getenv("IMPORT") == null ? id : exportAndImport(id);
        if (System.getenv("HEIR_PARTITIONS") != null) {
            cluster.partitions = Integer.parseInt(System.getenv("HEIR_PARTITIONS"));
            clients.admin
                    .createTopics(Clients.OUTPUTS.stream()
                            .map(name -> new NewTopic("heir." + name, Clients.PARTITIONS, (short) 3)
                                    .configs(Map.of("min.insync.replicas", "2")))
                            .toList())
                    .all()
                    .get();
        }
        cluster.job = "heir";
        sleep(1000);
        clients.status = Clients.JSON.missingNode();
        cluster.nodes().forEach(Node::start);
        startJob();
        long end = now() + 20_000_000;
        List.of(
                        spawn("dealer", () -> new Faults(clients, seed * 10 + 3).dealUntil(end)),
                        spawn("dealer", () -> new Faults(clients, seed * 10 + 4).dealUntil(end)))
                .forEach(Run::join);
        finishJob(true);
    }
}
