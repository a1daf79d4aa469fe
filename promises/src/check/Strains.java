package check;

import static check.Tape.*;

import check.Cluster.Cut;
import check.Cluster.Node;
import java.util.*;

/**
 * Traps for the job's shortcuts: a cache that is taken up again, files that stay in the store, flushes that stay on a disk, machines that are
 * not waited for, and files that savepoints share. None may change an answer, so the same judge is used. One run may name several, with commas.
 */
final class Strains {
    private static final List<String> NAMES =
            List.of("coming-home", "small-disks", "store-outage", "dead-machines", "slow-machines", "shared-files");

    private final Run run;
    private final Cluster cluster;
    private final Clients clients;
    private final Faults faults;
    private final Random random;

    Strains(Run run) {
        this.run = run;
        cluster = run.cluster;
        clients = run.clients;
        faults = run.faults;
        random = run.random;
    }

    static boolean areAll(String traps) {
        return NAMES.containsAll(List.of(traps.split(",")));
    }

    /** What a trap sets holds for the whole run, and so for the other traps too. */
    static void prepare(Cluster cluster, String traps) {
        if (traps.contains("small-disks")) {
            cluster.workerOptions.addAll(List.of("--disk-bytes", (48 / Run.SHRINK) + "MiB"));
        }
        if (traps.contains("store-outage")) {
            cluster.settings.add("store-outage-bytes=16MiB");
        }
        if (traps.contains("slow-machines")) {
            // With a fixed pace, a new owner would not turn from a weak source to the store.
            cluster.settings.removeIf(setting -> setting.startsWith("transfer-bytes-per-second"));
        }
        if (traps.contains("shared-files")) {
            cluster.controllerOptions.addAll(List.of("--savepoint-every", "15s", "--keep-savepoints", "1"));
        }
    }

    /** Returns whether the job came to rest afterwards. */
    boolean spring(String traps) {
        run.fill();
        for (String trap : traps.split(",", 0)) {
            note("phase", trap);
            switch (trap) {
                case "coming-home" -> comingHome();
                case "small-disks" -> smallDisks();
                case "store-outage" -> storeOutage();
                case "dead-machines" -> deadMachines();
                case "slow-machines" -> slowMachines();
                default -> sharedFiles();
            }
            if (!run.calm("after " + trap)) {
                return false;
            }
        }
        return true;
    }

    private void rescale(int workers) {
        clients.order("rescale", "{\"workers\":" + workers + "}");
    }

    /** Orders are taken back before they have landed. In between, ranges are cut and joined, and the owner in the middle may fail. */
    private void comingHome() {
        for (long end = now() + 50_000_000; now() < end; sleep(random.nextInt(2500))) {
            rescale(faults.any(List.of(1, 2, 4, 5, 6)));
            sleep(random.nextInt(100, 2500));
            switch (random.nextInt(5)) {
                case 0 -> faults.move();
                case 1 -> {
                    Node middle = faults.move()[1];
                    String blow = faults.any(List.of("kill", "pause-short", "pause-long", "cut-workers"));
                    spawn("middle owner", () -> new Faults(clients, now()).blow(middle, blow, "trap"));
                }
                default -> {}
            }
            rescale(3);
        }
    }

    /** Most state is only in the store. Workers get SIGTERM while their files cannot be sent, and lose their disks as they exit. */
    private void smallDisks() {
        for (int turn = 0; turn < 2; turn++) {
            Node leaving = faults.any(faults.active());
            int life = leaving.life;
            faults.blow(leaving, "sigterm", "trap");
            sleep(2500);
            Runnable heal = turn == 0 ? () -> {} : cluster.cut(leaving, cluster.workers, Cut.BOTH);
            faults.blow(faults.move()[1], faults.any(List.of("kill-empty", "cut-store", "flip-bits")), "trap");
            for (long end = now() + 60_000_000; leaving.life == life && now() < end; ) {
                sleep(100);
            }
            heal.run();
            faults.blow(leaving, "kill-empty", "trap");
        }
    }

    /** Results must go on while the store is away. Then workers that have flushes on their disks alone are moved and killed, before and after it is back. */
    private void storeOutage() {
        for (String signal : List.of("STOP", "KILL")) {
            note("fault", signal + " s3 (trap)");
            if (signal.equals("STOP")) {
                cluster.s3.signal("STOP");
            } else {
                cluster.s3.kill();
            }
            sleep(15_000);
            note(
                    "phase",
                    "15 s into the outage, the last result was " + (now() - clients.lastResult.get()) / 1000
                            + " ms ago: " + clients.status.at("/health/reasons"));
            Thread savepoint = spawn("savepoint", clients::takeSavepoint);
            faults.blow(faults.move()[0], signal.equals("STOP") ? "kill-empty" : "pause-long", "trap");
            sleep(8000);
            cluster.s3.signal("CONT");
            cluster.s3.start();
            note("healed", signal + " s3");
            sleep(random.nextInt(3000));
            faults.blow(faults.any(faults.active()), "kill-empty", "trap");
            Run.join(savepoint);
        }
    }

    /** Machines answer nothing, as if they were off. Some are, and are reported gone; the others were only cut off, and still have Kafka. */
    private void deadMachines() {
        for (int turn = 0; turn < 6; turn++) {
            boolean off = turn % 2 == 0;
            Node leader = faults.leader(), worker = faults.move()[random.nextInt(2)];
            List<Node> lost = turn % 3 == 0 ? List.of(worker, leader) : List.of(worker);
            note("fault", (off ? "power off " : "hide from the other nodes ") + lost + " (trap)");
            List<Runnable> heals = lost.stream()
                    .map(node -> cluster.cut(node, off ? cluster.all : cluster.nodes(), Cut.BOTH))
                    .toList();
            if (off) {
                lost.forEach(Node::kill);
            }
            for (int i = 0; i < 8; i++, sleep(500)) {
                if (off) {
                    clients.order("worker-gone", "{\"worker\":\"" + worker + "\",\"confirm\":true}");
                }
            }
            heals.forEach(Runnable::run);
            lost.forEach(Node::start);
            note("healed", lost);
            sleep(3000);
        }
    }

    /** A worker runs for a fifth of the time, or loses a fifth of its packets, while its ranges move. Meanwhile another node fails. */
    private void slowMachines() {
        for (int turn = 0; turn < 4; turn++) {
            Node slow = faults.any(faults.active());
            boolean lossy = turn % 2 == 1;
            long end = now() + 18_000_000;
            note("fault", (lossy ? "lose packets of " : "withhold the processor of ") + slow + " (trap)");
            Runnable heal = cluster.cut(slow, lossy ? cluster.all : List.of(), Cut.LOSSY);
            Thread thief = spawn("thief", () -> {
                for (; !lossy && now() < end; sleep(50)) {
                    slow.signal("STOP");
                    sleep(200);
                    slow.signal("CONT");
                }
            });
            sleep(random.nextInt(6000));
            clients.order("repartition", "{\"action\":\"drain\",\"target\":\"" + slow + "\"}");
            sleep(random.nextInt(3000));
            faults.blow(
                    turn == 3 ? faults.leader() : faults.move()[1],
                    faults.any(List.of("kill", "kill-empty", "cut-store")),
                    "trap");
            await(20, () -> now() > end);
            Run.join(thief);
            heal.run();
            note("healed", slow);
        }
    }

    /** In a storm, the schedule takes and expires savepoints. The check takes its own between them, and deletes each one's base while it is copied. */
    private void sharedFiles() {
        long end = now() + 70_000_000;
        Thread dealer = spawn("dealer", () -> new Faults(clients, run.seed * 10 + 1).dealUntil(end));
        for (String last = null; now() < end; sleep(1000)) {
            String base = last;
            int delay = random.nextInt(1500);
            Thread deletion = spawn("deletion", () -> {
                sleep(delay);
                if (base != null && clients.savepoints.size() > 2) {
                    run.delete(base);
                }
            });
            last = clients.takeSavepoint();
            Run.join(deletion);
        }
        Run.join(dealer);
    }
}
