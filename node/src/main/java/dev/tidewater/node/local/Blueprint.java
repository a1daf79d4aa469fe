package dev.tidewater.node.local;

import dev.tidewater.node.setup.JobChoice;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How a local cluster was asked to be. Later commands start their processes from it.
 *
 * @param job once the cluster has started, its jars are copies, named from the cluster's directory
 * @param bootstrap another Kafka to use; without one, the cluster runs its own
 * @param unflushed whether its own Kafka acknowledges writes that are not yet on the disk
 * @param store another store to use; without one, snapshots stay in the cluster's directory, wherever that is moved
 * @param settings as given to {@code --set}
 */
public record Blueprint(
        JobChoice job,
        int workers,
        int spares,
        int controllers,
        int partitions,
        Optional<String> bootstrap,
        boolean unflushed,
        Optional<String> store,
        List<String> settings,
        Optional<String> workerHeap,
        List<String> workerJvmOptions,
        List<String> controllerOptions,
        Optional<Integer> featureLevel,
        LocalSecurity security) {

    /** What its controllers are told, which also goes for the topics that a command creates before they start. */
    public OptionalInt replicas() {
        Matcher option =
                Pattern.compile("--replicas[= ]([1-9][0-9]{0,3})\\b").matcher(String.join(" ", controllerOptions));
        return option.find() ? OptionalInt.of(Integer.parseInt(option.group(1))) : OptionalInt.empty();
    }

    Blueprint withJob(JobChoice choice) {
        return new Blueprint(
                choice,
                workers,
                spares,
                controllers,
                partitions,
                bootstrap,
                unflushed,
                store,
                settings,
                workerHeap,
                workerJvmOptions,
                controllerOptions,
                featureLevel,
                security);
    }

    Blueprint withWorkers(int count) {
        return new Blueprint(
                job,
                count,
                spares,
                controllers,
                partitions,
                bootstrap,
                unflushed,
                store,
                settings,
                workerHeap,
                workerJvmOptions,
                controllerOptions,
                featureLevel,
                security);
    }
}
