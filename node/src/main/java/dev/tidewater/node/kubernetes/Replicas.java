package dev.tidewater.node.kubernetes;

import java.util.List;

/**
 * A Deployment at one moment.
 *
 * @param version its resource version, so that a change is refused if somebody else has made one since
 * @param isRollingOut whether it has pods of several templates, or a change that Kubernetes has yet to take up
 * @param pods those that are not being deleted
 */
record Replicas(String version, int count, boolean isRollingOut, List<Pod> pods) {
    /** @param name also the id of its worker */
    record Pod(String name, boolean isReady, int deletionCost) {}
}
