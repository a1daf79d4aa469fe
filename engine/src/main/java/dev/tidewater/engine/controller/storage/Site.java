package dev.tidewater.engine.controller.storage;

import dev.tidewater.engine.protocol.StoreMarker;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * Where a controller runs, which tells an earlier job of its name from another that only shares the store.
 *
 * @param kafkaCluster Kafka's cluster id
 * @param abandonedJobs the instances of earlier jobs whose state an operator has given up
 * @param recoveredJob the instance that is to go on from the store if the control log is empty
 * @param topicsWithOldRows the grown tables that an operator has said to load, even if deleted rows come back
 */
public record Site(
        String kafkaCluster,
        List<String> abandonedJobs,
        Optional<String> recoveredJob,
        List<String> topicsWithOldRows) {
    public static final Site UNNAMED = new Site("", List.of(), Optional.empty(), List.of());

    /** Is {@code INSTANCE.marker.HOME.ORIGIN.}, so that a listing alone says where a job ran and what it began from. */
    String markerPrefix(String instance, String job, Optional<SavepointId> origin) {
        return instance + ".marker." + digest(kafkaCluster + "/" + job) + endOf(origin);
    }

    /** Whether a marker is that of a job which began from this savepoint, or from none, on whichever Kafka. */
    static boolean beganFrom(StoreMarker marker, Optional<SavepointId> origin) {
        return marker.prefix().endsWith(endOf(origin));
    }

    private static String endOf(Optional<SavepointId> origin) {
        return "." + origin.map(id -> digest(id.text())).orElse("new") + ".";
    }

    /** Whether a marker is that of a job of this name on this Kafka. */
    boolean isHomeOf(StoreMarker marker, String job) {
        return marker.prefix().contains(".marker." + digest(kafkaCluster + "/" + job) + ".");
    }

    /** Stands for a topic of this Kafka in the name of an object. */
    public String digestOf(String topic) {
        return digest(kafkaCluster + "/" + topic);
    }

    /** These are in stored names, so the function must never change. */
    private static String digest(String text) {
        return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8))
                .toString()
                .replace("-", "")
                .substring(0, 12);
    }
}
