package check;

import static check.Tape.*;

import check.Cluster.Node;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.*;
import java.util.concurrent.Semaphore;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;

/** Runs the almanac job under load through one trial after another. {@link TrialJudge} judges them all by the same rules. */
final class Trials {
    private static final List<String> ALL = List.of(
            "storm",
            "outage",
            "cut-broker",
            "clocks",
            "large-reads",
            "backlog",
            "blocked-output",
            "poison",
            "lost-input",
            "upgrade",
            "stop");
    /** Longer than the ten seconds for which a publisher trusts what it knows. */
    private static final int SUSPENDED_SECONDS = 15;

    private final Run run;
    private final Cluster cluster;
    private final Clients clients;
    private final Faults faults;
    private final Senders senders;

    Trials(Run run) {
        this.run = run;
        cluster = run.cluster;
        clients = run.clients;
        faults = run.faults;
        senders = new Senders(clients);
    }

    /** Takes "trials" or "trials=NAME,NAME". */
    void run(String choice, int stormSeconds) throws Exception {
        spawn("watch", clients::watch);
        run.startJob();
        spawn("follow", senders::follow);
        boolean alive = run.calm("at the start");
        Thread load = spawn("load", senders::load);
        sleep(8000);
        for (String trial : choice.contains("=") ? List.of(choice.split("=", 0)[1].split(",")) : ALL) {
            if (alive) {
                note("phase", trial);
                begin(trial, stormSeconds);
                alive = run.calm("after the trial " + trial);
            }
        }
        note("phase", "end");
        senders.sending = false;
        Run.join(load);
        run.awaitAnswers();
        // Nothing more is sent, so only idleness can close the last windows.
        if (alive && run.calm("at the end")) {
            run.awaitSilence(Senders.outputs(), 25);
            note("finished", "almanac");
        }
    }

    private void begin(String trial, int stormSeconds) throws Exception {
        switch (trial) {
            case "storm" -> run.storm(stormSeconds).forEach(Run::join);
            case "outage" -> outage();
            case "cut-broker" -> cutBroker();
            case "clocks" -> clocks();
            case "wrong-clock-at-start" -> wrongClockAtStart();
            case "suspension" -> suspension();
            case "large-reads" -> largeReads();
            case "backlog" -> backlog();
            case "blocked-output" -> blockedOutput();
            case "poison" -> poison();
            case "lost-input" -> lostInput();
            case "upgrade" -> upgrade();
            case "level" -> raiseLevel(stormSeconds);
            case "stop" -> new Takeover(run).run();
            default -> throw new IllegalArgumentException("there is no trial " + trial);
        }
    }

    /** Waits for a new status that is unhealthy, and whose reasons have this pattern. */
    private Matcher awaitReason(String pattern, String promises) {
        long start = now();
        Matcher[] found = {null};
        boolean isReported = await(90, () -> {
            if (clients.statusTime <= start
                    || clients.status.at("/health/healthy").asBoolean()) {
                return false;
            }
            found[0] = Pattern.compile(pattern)
                    .matcher(clients.status.at("/health/reasons").toString());
            return found[0].find();
        });
        if (!isReported) {
            note(
                    "broken",
                    promises + ": for 90 s no status was unhealthy and said '" + pattern + "'; the last has "
                            + clients.status.path("health"));
            return null;
        }
        note("blocked", clients.status.at("/health/reasons"));
        return found[0];
    }

    private Clients.Answer insist(String what, String body) {
        Clients.Answer[] answer = {null};
        await(60, () -> {
            answer[0] = clients.order(what, body);
            return answer[0].code() == 200 || answer[0].code() == 400;
        });
        return answer[0];
    }

    /** All brokers are down for longer than the idle timeout, while the senders hold their events. */
    private void outage() {
        faults.awaitKafka(120);
        await(30, () -> now() / 1_000_000 % 30 == 1);
        note("fault", "kill k1 k2 k3 (trial)");
        cluster.brokers.forEach(Node::kill);
        sleep(10_000);
        cluster.brokers.forEach(Node::start);
        faults.awaitKafka(120);
        note("healed", "kill k1");
    }

    /** One broker is cut from the others. All go on answering readers, but none acknowledges a write. */
    private void cutBroker() {
        faults.awaitKafka(120);
        await(30, () -> now() / 1_000_000 % 30 == 1);
        Node broker = faults.any(cluster.brokers);
        note("fault", "cut-brokers " + broker + " (trial)");
        Runnable heal = cluster.cut(broker, cluster.brokers, Cluster.Cut.BOTH);
        sleep(8000);
        heal.run();
        note("healed", "cut-brokers " + broker);
    }

    /** One clock at a time jumps, and later jumps back. Ranges move meanwhile, but no node starts. */
    private void clocks() {
        List<Node> victims = List.of(
                faults.any(faults.active()),
                faults.any(cluster.brokers),
                faults.leader(),
                faults.any(faults.active()),
                faults.any(cluster.brokers));
        int sign = run.random.nextBoolean() ? 1 : -1;
        for (Node node : victims) {
            // A broker refuses records that are more than an hour ahead of its clock, and in the inputs two minutes.
            int seconds = (sign = -sign)
                    * faults.any(node.kind.equals("broker") ? List.of(40, 600) : List.of(40, 600, 7200, 200_000));
            note("fault", "clock " + node + " " + seconds + " s (trial)");
            senders.stampsMayBeRefused = node.kind.equals("broker") && seconds < -120;
            node.shiftClock(seconds);
            clients.order("repartition", "{\"action\":\"" + faults.any(List.of("split", "merge", "rebalance")) + "\"}");
            sleep(7000);
            node.shiftClock(0);
            note("healed", "clock " + node);
            sleep(3000);
            senders.stampsMayBeRefused = false;
        }
    }

    /** A worker starts with a wrong clock and is given ranges, and then its clock is set. */
    private void wrongClockAtStart() {
        for (int seconds : List.of(600, -600)) {
            Node node = spare();
            note("fault", "clock " + node + " " + seconds + " s from its start (trial)");
            node.kill();
            node.shiftClock(seconds);
            promote(node);
            sleep(25_000);
            node.shiftClock(0);
            note("healed", "clock " + node);
            sleep(5000);
        }
    }

    /**
     * An old owner and the leader are suspended in mid-move: they are frozen, their kernels answer nothing, and their monotonic clocks miss the wait.
     * The second time their times of day miss it too, as in a virtual machine, and are set some seconds after they wake.
     */
    private void suspension() {
        for (boolean bothClocks : List.of(false, true)) {
            Set<Node> victims = new LinkedHashSet<>(List.of(faults.move()[0], faults.leader()));
            note("fault", "suspend " + victims + (bothClocks ? " with both clocks" : "") + " (trial)");
            List<Runnable> heals = victims.stream()
                    .map(node -> cluster.cut(node, cluster.all, Cluster.Cut.BOTH))
                    .toList();
            victims.forEach(node -> node.signal("STOP"));
            sleep(SUSPENDED_SECONDS * 1000 + 200);
            for (Node node : victims) {
                node.holdBackMonotonicClock(SUSPENDED_SECONDS);
                node.shiftClock(bothClocks ? -SUSPENDED_SECONDS : 0);
            }
            heals.forEach(Runnable::run);
            victims.forEach(node -> node.signal("CONT"));
            sleep(6000);
            victims.forEach(node -> node.shiftClock(0));
            note("healed", "suspend " + victims);
            run.calm("after a suspension");
        }
    }

    private Node spare() {
        insist("rescale", "{\"workers\":3}");
        run.calm("on three workers");
        return cluster.workers.stream()
                .filter(node -> !faults.active().contains(node))
                .findFirst()
                .orElseThrow();
    }

    /** Starts a worker as the only spare, and drains another into it. Returns false if it is not admitted. */
    private boolean promote(Node node) {
        List<Node> active = faults.active();
        List<Node> others = cluster.workers.stream()
                .filter(other -> other != node && !active.contains(other))
                .toList();
        others.forEach(Node::kill);
        await(30, () -> clients.status.path("spares").isEmpty());
        node.start();
        int life = node.life;
        boolean settled = await(
                180,
                () -> node.life > life
                        || clients.status.path("spares").toString().contains(node.id));
        if (!settled) {
            note("broken", "PR41 PR66: " + node + " was neither admitted nor refused in three minutes");
        }
        boolean admitted = settled && node.life == life;
        if (admitted) {
            String drain = "{\"action\":\"drain\",\"target\":\"" + faults.any(active) + "\"}";
            boolean needsASecond = insist("repartition", drain).body().contains("start a second");
            // Only a one-way upgrade may be refused so. The second worker goes again, so that the first is alone.
            Node second = others.getFirst();
            int version = second.version;
            if (needsASecond) {
                if (node.version == active.getFirst().version) {
                    note("broken", "PR9 PR54: a drain into " + node + " was refused, although it has the same code");
                }
                await(
                        180,
                        () -> clients.status
                                .path("spares")
                                .path(0)
                                .path("stance")
                                .asText()
                                .equals("warm"));
                second.version = node.version;
                second.start();
                await(180, () -> clients.status.path("spares").size() > 1);
                insist("repartition", drain);
            }
            if (!await(60, () -> faults.active().contains(node))) {
                note("trap-missed", node + " was given no ranges");
            }
            if (needsASecond) {
                second.kill();
                second.version = version;
            }
        }
        others.forEach(Node::start);
        return admitted;
    }

    /** Views of 6 and of 40 MB, and reads by name of 20 and of 40 MB, while ranges move and a worker dies. */
    private void largeReads() {
        List<String> keys = IntStream.range(0, 40).mapToObj(i -> "m" + i).toList();
        Map<String, Integer> pages = new HashMap<>(Map.of("large", 120, "huge", 800));
        keys.forEach(key -> pages.put(key, 20));
        pages.forEach((key, count) -> IntStream.range(0, count).forEach(at -> senders.tick(key, "page", at)));
        senders.flush();
        Map<TopicPartition, Long> ends = clients.ends(Clients.partitions("ticks"));
        ends.forEach((partition, end) -> clients.ackedEnds.set(partition.partition(), end));
        run.calm("after the large keys were written");
        long end = now() + 25_000_000;
        // This process must hold the answers too.
        Semaphore room = new Semaphore(2);
        List<Runnable> reads = List.of(
                () -> senders.readLarge("view", List.of("large"), 120),
                () -> senders.readLarge("oversized view", List.of("huge"), 800),
                () -> senders.readLarge("names", keys.subList(0, 20), 20),
                () -> senders.readLarge("oversized names", keys, 20),
                () -> senders.readLarge("names", List.of("huge"), 800));
        List<Thread> readers = reads.stream()
                .map(read -> spawn("large reads", () -> {
                    for (; now() < end; sleep(500)) {
                        room.acquire();
                        read.run();
                        room.release();
                    }
                }))
                .toList();
        sleep(10_000);
        faults.blow(faults.move()[0], "kill-empty", "trial");
        readers.forEach(Run::join);
    }

    /** The workers are down while a compressed backlog arrives, and one is killed as they work through it. */
    private void backlog() {
        note("fault", "kill every worker (trial)");
        cluster.workers.forEach(Node::kill);
        senders.backlog();
        clients.ends(Clients.partitions("ticks"))
                .forEach((partition, end) -> clients.ackedEnds.set(partition.partition(), end));
        cluster.workers.forEach(Node::start);
        long start = now();
        await(90, () -> clients.lastResult.get() > start);
        faults.blow(faults.any(faults.active()), "kill", "trial");
    }

    /** An output refuses every record for a while, in which a worker and the leader die. */
    private void blockedOutput() throws Exception {
        note("fault", "the topic tallies takes no record (trial)");
        limitTallies("64");
        awaitReason("tallies", "PR56 PR70");
        faults.blow(faults.any(faults.active()), "kill-empty", "trial");
        sleep(8000);
        faults.blow(faults.leader(), "kill", "trial");
        sleep(8000);
        awaitReason("tallies", "PR56 PR70");
        limitTallies("2000000");
        note("healed", "the topic tallies");
    }

    private void limitTallies(String bytes) throws Exception {
        clients.admin
                .incrementalAlterConfigs(Map.of(
                        new ConfigResource(ConfigResource.Type.TOPIC, "tallies"),
                        List.of(new AlterConfigOp(
                                new ConfigEntry("max.message.bytes", bytes), AlterConfigOp.OpType.SET))))
                .all()
                .get();
    }

    /** One record makes the job throw an exception, and one an Error. Each is skipped, and the second order is followed at once by the loss of every node. */
    private void poison() {
        for (String op : List.of("exception", "error")) {
            String key = "t" + run.random.nextInt(600);
            note("fault", op + " " + key + " (trial)");
            senders.tick(key, op, 0);
            String advice = "skip-record[^\"]*--partition " + Clients.partitionOf(key) + " --offset (\\d+)";
            Matcher reason = awaitReason(advice, "PR56 PR58");
            if (reason != null) {
                String body = "{\"stage\":\"ticks\",\"topic\":\"ticks\",\"partition\":" + Clients.partitionOf(key)
                        + ",\"offset\":" + reason.group(1);
                remedy("skip-record", body, advice);
            }
            if (op.equals("error")) {
                run.restartEverything();
            } else {
                run.calm("after skip-record");
            }
        }
    }

    /** Asks without confirming, which must change nothing, and then confirms. Returns what it says that it gave up. */
    private String remedy(String what, String unclosedBody, String reason) {
        JsonNode described = insist(what, unclosedBody + "}").json();
        sleep(3000);
        if (described.path("applied").asBoolean() || awaitReason(reason, "PR71") == null) {
            note("broken", "PR71: " + what + " took effect unconfirmed: " + described);
        }
        Clients.Answer answer = insist(what, unclosedBody + ",\"confirm\":true}");
        if (!answer.json().path("applied").asBoolean()) {
            note("broken", "PR71: " + what + " was not carried out: " + answer.code() + " " + answer.body());
        }
        return answer.json().path("consequence").asText();
    }

    /** Records are deleted while the workers are down. The job must block, and then give up just those. */
    private void lostInput() throws Exception {
        TopicPartition partition = new TopicPartition("ticks", run.random.nextInt(Clients.PARTITIONS));
        note("fault", "kill every worker, and delete unread records of " + partition + " (trial)");
        cluster.workers.forEach(Node::kill);
        sleep(3000);
        long end = clients.ends(List.of(partition)).get(partition);
        clients.admin
                .deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(end)))
                .all()
                .get();
        cluster.workers.forEach(Node::start);
        if (awaitReason("reset-input", "PR75") != null) {
            Matcher lost = Pattern.compile("offsets (\\d+) to (\\d+)")
                    .matcher(remedy("reset-input", "{\"stage\":\"ticks\",\"to\":\"earliest\"", "reset-input"));
            if (lost.find() && Long.parseLong(lost.group(2)) == end - 1) {
                note("given-up", partition.partition() + " " + lost.group(1) + " " + end);
            } else {
                note("broken", "PR71: reset-input does not say that it gives up the offsets before " + end);
            }
            faults.blow(faults.leader(), "kill", "trial");
        }
    }

    /** Code that renames a field must be refused. Then the first worker with a new field dies, and the rest are upgraded in a storm. */
    private void upgrade() {
        Node first = spare();
        note("fault", "upgrade " + first + " to code that renames a field (trial)");
        first.kill();
        first.version = 3;
        if (promote(first)) {
            note("broken", "PR66: a worker whose code renames a field was admitted");
            sleep(3000);
            first.kill();
            first.version = 1;
            first = spare();
        }

        note("fault", "upgrade " + first + " to code that adds a field, and kill it (trial)");
        first.kill();
        cluster.version = first.version = 2;
        if (!promote(first)) {
            note("broken", "PR66: a worker whose code adds a field was not admitted");
        } else if (!await(60, () -> senders.lastUpgradedStep.get() > 0)) {
            note("trap-missed", "no result came from the new code");
        }
        sleep(2000);
        first.kill();
        sleep(8000);
        first.start();

        List<Thread> storm = run.storm(40);
        for (Node node : cluster.nodes().reversed()) {
            if (node.version != 2) {
                node.version = 2;
                node.claim.acquireUninterruptibly();
                int life = node.life;
                note("upgrade", node);
                node.signal("TERM");
                await(60, () -> node.life > life);
                node.claim.release();
                sleep(3000);
            }
        }
        storm.forEach(Run::join);
    }

    /** The job began at feature level 1, and it rises in one storm. */
    private void raiseLevel(int stormSeconds) {
        senders.bursting = true;
        if (level() != 1) {
            note(
                    "broken",
                    "PR83: the controllers keep the job at level 1, but it has " + clients.status.path("features"));
        }
        List<Thread> storm = run.storm(stormSeconds);
        sleep(stormSeconds * 300L);
        faults.move();
        for (long end = now() + 180_000_000; level() < 2 && now() < end; sleep(1000)) {
            clients.order("raise-feature-level", "{\"confirm\":true}");
        }
        note(
                level() > 1 ? "raised" : "broken",
                "PR83: after raise-feature-level the job has " + clients.status.path("features"));
        cluster.controllerOptions.clear();
        storm.forEach(Run::join);
    }

    private int level() {
        return clients.status.at("/features/level").asInt(-1);
    }
}
