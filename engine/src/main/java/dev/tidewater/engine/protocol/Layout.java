package dev.tidewater.engine.protocol;

import java.util.List;

/**
 * What is fixed when a job is created.
 *
 * @param instance starts the name of each of its runs
 */
public record Layout(String instance, int inputPartitions, List<Topic> outputs) {
    /** What to tell an operator whose input topic has grown. */
    public static String repartitioned(String topic, int was, int now) {
        return "topic " + topic + " has " + now + " partitions but had " + was
                + " when the job began, so keys now go elsewhere"
                + " and their order is unknown. The job is held; start a new one on the topic as it is";
    }

    /** An output, with the number of partitions that its keys are spread over. */
    public record Topic(String name, int partitions) {}
}
