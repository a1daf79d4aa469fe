package check;

import static check.Tape.*;

import check.Cluster.Node;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/** The job is stopped at a savepoint in a move, under load, and loses every node. Another then takes over, and writes the same topics. */
final class Takeover {
    private final Run run;
    private final Cluster cluster;
    private final Clients clients;
    private final Faults faults;

    Takeover(Run run) {
        this.run = run;
        cluster = run.cluster;
        clients = run.clients;
        faults = run.faults;
    }

    /** Goes by the list, since the order's answer may be lost. Returns null if none is complete or under way after ten seconds. */
    private String awaitSavepoint() {
        for (long start = now(); now() < start + 300_000_000; sleep(500)) {
            Clients.Answer list = clients.call(clients.anyNode(), "GET", "/v1/savepoints", null, 3);
            List<JsonNode> savepoints = list.json().findParents("status").stream()
                    .filter(it -> !it.path("status").asText().equals("failed"))
                    .toList();
            if (list.code() == 200 && savepoints.isEmpty() && now() > start + 10_000_000) {
                note("savepoint-failed", list.body());
                return null;
            } else if (!savepoints.isEmpty()
                    && savepoints.getFirst().path("status").asText().equals("complete")) {
                return savepoints.getFirst().path("id").asText();
            }
        }
        note("savepoint-stuck", "the stop");
        return null;
    }

    void run() {
        String id = null;
        for (int attempt = 0; attempt < 5 && id == null; attempt++) {
            Node victim = faults.move()[0];
            Thread fault = attempt > 1
                    ? null
                    : spawn("fault", () -> {
                        sleep(run.random.nextInt(1500));
                        faults.blow(run.random.nextBoolean() ? victim : faults.leader(), "kill", "trial");
                    });
            // A build that cannot stop takes a plain savepoint, to show that the judge sees its repeats.
            // NO_STOP lets this trial run on a build that cannot stop at a savepoint. Off by default, since the next
            // job then repeats results. Turn it on only for such a build. No gain was measured. See
            // journal/runs/promise-checks.md.
            clients.order("savepoints", System.getenv("NO_STOP") == null ? "{\"stop\":true}" : "{}");
            id = awaitSavepoint();
            if (fault != null) {
                Run.join(fault);
            }
        }
        if (id == null) {
            note("broken", "PR65: five savepoints failed, the last three with no fault");
            return;
        }
        run.restartEverything();
        await(90, () -> !clients.status.path("workers").isEmpty());
        sleep(8000);
        note("phase", "heir");
        cluster.nodes().forEach(Node::kill);
        cluster.workers.forEach(Node::emptyDisk);
        cluster.savepoint = id;
        cluster.job = "heir";
        sleep(1000);
        clients.status = Clients.JSON.missingNode();
        cluster.nodes().forEach(Node::start);
        run.startJob();
        run.storm(15).forEach(Run::join);
    }
}
