package check;

import static check.Tape.*;

import check.Cluster.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.*;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;

/** Traps in which something is lost or full while ranges move, and the documents say that the job keeps its state and repeats nothing. */
final class Losses {
    static final List<String> NAMES = List.of(
            "full-disks",
            "lost-files",
            "lost-control-log",
            "lost-journal",
            "stale-brokers",
            "journal-lost-in-a-savepoint");
    private static final String CONTROL = "tidewater.main.control", JOURNAL = "tidewater.main.journal";

    private final Run run;
    private final Cluster cluster;
    private final Clients clients;
    private final Faults faults;
    private final Random random;

    Losses(Run run) {
        this.run = run;
        cluster = run.cluster;
        clients = run.clients;
        faults = run.faults;
        random = run.random;
    }

    /** Returns whether the job came to rest afterwards. */
    boolean spring(String trap) throws Exception {
        if (!trap.equals("journal-lost-in-a-savepoint")) {
            run.fill();
        }
        clients.rate = Run.RATE / 2;
        note("phase", trap);
        return switch (trap) {
                    case "full-disks" -> fullDisks();
                    case "lost-files" -> lostFiles();
                    case "lost-control-log" -> lostControlLog();
                    case "lost-journal" -> lostJournal();
                    case "journal-lost-in-a-savepoint" -> journalLostInASavepoint();
                    default -> staleBrokers();
                }
                && run.calm("after the trap");
    }

    /** Disks fill up and empty again in a storm: those of workers, and the store's. */
    private boolean fullDisks() {
        long end = now() + 60_000_000;
        List<Thread> threads = new ArrayList<>();
        threads.add(spawn("dealer", () -> new Faults(clients, run.seed * 10 + 1).dealUntil(end)));
        threads.add(spawn("savepoints", () -> {
            for (sleep(5000); now() < end; sleep(8000)) {
                clients.takeSavepoint();
            }
        }));
        while (now() < end) {
            Node[] owners = faults.move();
            List<Path> disks = faults.any(List.of(
                    List.of(owners[0].dir.getParent()),
                    List.of(owners[1].dir.getParent()),
                    List.of(cluster.work.resolve("store")),
                    cluster.workers.stream().map(node -> node.dir.getParent()).toList()));
            int left = faults.any(List.of(0, 0, 100_000, 2_000_000));
            note(
                    "fault",
                    "fill " + disks.stream().map(Path::getFileName).toList() + ", leaving " + left + " bytes (trap)");
            // What the job deletes makes room, which is taken from it again.
            for (int turn = random.nextInt(6, 20); turn > 0; turn--, sleep(400)) {
                disks.forEach(disk -> Cluster.sh(
                        "cd %s; mount -o remount,size=$(($(df -B1 --output=used . | tail -1) + 4096 + %d)) . 2>/dev/null; true",
                        disk, left));
            }
            disks.forEach(disk -> Cluster.sh("mount -o remount,size=2g %s", disk));
            note("healed", "fill");
            sleep(random.nextInt(2000));
        }
        threads.forEach(Run::join);
        return true;
    }

    /** The store loses files, then all of them, and then goes back to a backup. No worker loses its disk until the job is at rest again. */
    private boolean lostFiles() throws IOException {
        Path store = cluster.work.resolve(cluster.s3 == null ? "store/bucket" : "store/bucket/jobs"),
                backup = cluster.work.resolve("disks/store.old");
        for (String loss : List.of("some", "some", "backup", "all")) {
            Cluster.sh("rm -rf %2$s; cp -a %1$s %2$s 2>/dev/null; true", store, backup);
            sleep(loss.equals("backup") ? 12_000 : 0);
            Node[] owners = faults.move();
            note("fault", "the store loses its files: " + loss + " (trap)");
            if (loss.equals("some")) {
                try (Stream<Path> files = Files.list(store)) {
                    files.filter(file -> file.toString().endsWith(".run") && random.nextInt(3) == 0)
                            .forEach(file ->
                                    Cluster.sh(random.nextBoolean() ? "rm -f %s" : "truncate -c -s -1 %s", file));
                }
            } else {
                Cluster.sh("rm -f %s/* 2>/dev/null; true", store);
                if (loss.equals("backup")) {
                    Cluster.sh("cp -a %s/. %s", backup, store);
                }
            }
            faults.blow(
                    random.nextBoolean() ? owners[0] : faults.leader(),
                    faults.any(List.of("kill", "pause-long")),
                    "trap");
            sleep(6000);
            if (!loss.equals("some")) {
                remedy("accept-store");
                sleep(4000);
            }
            if (!run.calm("after the store's loss")) {
                return false;
            }
        }
        return true;
    }

    /** The control log's records are deleted in moves, and once the leader dies just afterwards. Then the topic is deleted, and the job recovered without it. */
    private boolean lostControlLog() throws Exception {
        for (int turn = 0; turn < 4; turn++) {
            Node leader = faults.leader();
            Node[] owners = faults.move();
            sleep(500);
            note("fault", "purge the control log (trap)");
            clients.admin
                    .deleteRecords(Map.of(new TopicPartition(CONTROL, 0), RecordsToDelete.beforeOffset(-1)))
                    .all()
                    .get();
            faults.blow(
                    turn % 2 == 0 ? owners[turn / 2] : leader,
                    turn == 1 ? "kill" : turn == 3 ? "pause-long" : "kill-empty",
                    "trap");
            if (!run.calm("after the purge")) {
                return false;
            }
        }
        clients.takeSavepoint();
        for (int turn = 0; turn < 2; turn++) {
            faults.blow(faults.move()[0], "kill-empty", "trap");
            if (!run.calm("before the control log is deleted")) {
                return false;
            }
            sleep(10_000);
            note("fault", "delete the control log, and lose every node and disk (trap)");
            clients.admin.deleteTopics(List.of(CONTROL)).all().get();
            sleep(turn * 12_000L);
            cluster.nodes().forEach(Node::kill);
            cluster.workers.forEach(Node::emptyDisk);
            try (Stream<Path> files = Files.walk(cluster.work.resolve("store"))) {
                cluster.recover = files.map(file -> file.getFileName().toString())
                        .filter(name -> name.matches("main-.*\\.marker\\..*"))
                        .findFirst()
                        .orElseThrow()
                        .split("\\.", 0)[0];
            }
            cluster.nodes().forEach(Node::start);
            if (!run.calm("after the recovery")) {
                return false;
            }
            cluster.recover = null;
        }
        return true;
    }

    /** The journal is deleted early in a move, three times. The leader is killed or paused just after the remedy. */
    private boolean lostJournal() throws Exception {
        for (int turn = 0; turn < 3; turn++) {
            spawn("savepoint", clients::takeSavepoint);
            sleep(random.nextInt(1500));
            faults.move();
            note("fault", "delete-journal (trap)");
            clients.admin.deleteTopics(List.of(JOURNAL)).all().get();
            sleep(4000);
            cluster.controllers.forEach(Node::kill);
            cluster.controllers.forEach(Node::start);
            sleep(5000);
            remedy("replace-journal");
            sleep(random.nextInt(800));
            if (turn > 0) {
                faults.blow(faults.leader(), turn == 1 ? "kill" : "pause-long", "trap");
            }
            if (!run.calm("after replace-journal")) {
                return false;
            }
        }
        return true;
    }

    /** The journal is deleted while a savepoint has its cut and waits for the store. If the job then waits for it, it is deleted, as status advises. */
    private boolean journalLostInASavepoint() throws Exception {
        sleep(8000);
        note("fault", "pause s3 (trap)");
        cluster.s3.signal("STOP");
        String id = clients.order("savepoints", "{}").json().path("id").asText();
        sleep(6000);
        note("fault", "delete-journal (trap)");
        clients.admin.deleteTopics(List.of(JOURNAL)).all().get();
        cluster.controllers.forEach(Node::kill);
        sleep(13_000);
        cluster.s3.signal("CONT");
        cluster.controllers.forEach(Node::start);
        remedy("replace-journal");
        sleep(45_000);
        Clients.Answer savepoint =
                clients.call(cluster.controllers.getFirst(), "GET", "/v1/savepoints/" + id, null, 10);
        note(
                id.isEmpty() ? "trap-missed" : "phase",
                "45 s after the remedy: " + savepoint.body() + " " + clients.status.path("health"));
        if (savepoint.json().path("status").asText().equals("copying")) {
            note("savepoint-stuck", id);
            note(
                    "savepoint-deleted",
                    id + " "
                            + clients.call(cluster.controllers.getFirst(), "DELETE", "/v1/savepoints/" + id, null, 20)
                                    .code());
        }
        return true;
    }

    /** All brokers are killed at once. One or two come back with an old or an empty disk, well before any that kept its own. */
    private boolean staleBrokers() {
        for (List<String> disks : List.of(List.of("old", "old"), List.of("empty", "old"), List.of("old"))) {
            List<Node> order = new ArrayList<>(cluster.brokers);
            Collections.shuffle(order, random);
            order.subList(0, disks.size()).forEach(Node::copyDisk);
            sleep(8000);
            faults.awaitKafka(60);
            faults.move();
            note("fault", "kill " + order + ", of which the first come back " + disks + " (trap)");
            order.forEach(node -> node.signal("STOP"));
            order.forEach(Node::kill);
            for (int i = 0; i < disks.size(); i++) {
                if (disks.get(i).equals("old")) {
                    order.get(i).restoreDisk();
                } else {
                    order.get(i).emptyDisk();
                }
            }
            order.subList(0, 2).forEach(Node::start);
            sleep(15_000);
            note("healed", "kill " + order.getLast());
            order.getLast().start();
            if (!faults.awaitKafka(120)) {
                note(
                        "kafka-stuck",
                        "all brokers have been back for 120 s, and partitions still lack leaders or replicas");
                return false;
            }
        }
        return true;
    }

    private void remedy(String name) {
        for (int attempt = 0;
                attempt < 30 && clients.order(name, "{\"confirm\":true}").code() != 200;
                attempt++) {
            sleep(1000);
        }
    }
}
