package dev.tidewater.node.local;

import dev.tidewater.engine.protocol.JobStatus.Role;
import dev.tidewater.engine.protocol.Readiness;
import dev.tidewater.node.document.Status;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The controller's list of workers set against the processes that exist. The two differ for a while after any start or
 * death, and after a restart the controller first lists the workers of the cluster's last life.
 *
 * @param usable active workers and spares that are alive, or were started by hand and so are taken on trust
 * @param leaving released workers that are still alive; a rescale takes these back first, because they have state
 * @param joining our workers that are alive but not listed
 * @param dead listed workers of ours whose process has gone
 */
record Census(int usable, int leaving, List<Member> joining, int dead) {
    static Census of(ClusterDirectory directory, ClusterRecord record, Status status) {
        Map<Long, Member> unlisted = new LinkedHashMap<>();
        record.alive(Member.WORKER).forEach(member -> unlisted.put(member.pid(), member));
        int usable = 0;
        int leaving = 0;
        int dead = 0;
        for (Status.Worker worker : status.workersAndSpares()) {
            boolean ours = worker.dir().equals(directory.worker(worker.id()).toString());
            boolean alive = !ours || unlisted.containsKey(worker.pid());
            if (!alive) {
                dead++;
            } else if (!worker.is(Role.FAILED) && !worker.is(Readiness.STOPPING)) {
                if (worker.is(Role.LEAVING)) {
                    leaving++;
                } else {
                    usable++;
                }
                unlisted.remove(worker.pid());
            }
        }
        return new Census(usable, leaving, List.copyOf(unlisted.values()), dead);
    }
}
