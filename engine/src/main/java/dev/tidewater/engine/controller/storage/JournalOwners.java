package dev.tidewater.engine.controller.storage;

import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Tells which of the jobs that have run under a name the present journal belongs to, so that no advice gives that job up. */
final class JournalOwners {
    private JournalOwners() {}

    /** Starts the instance of every job of this name. */
    static String prefixOf(String job) {
        return job.replaceAll("[^A-Za-z0-9-]", "-") + "-";
    }

    /** Gives the instances whose copy of the control log names this journal. Only a Kafka without topic ids has several. */
    static void find(LeaderContext context, Consumer<Result<List<String>>> then) {
        Ports ports = context.ports();
        String job = context.topics().job();
        ports.log().describeTopic(context.topics().journal(), described -> {
            switch (described) {
                case Result.Ok(var topic) ->
                    ports.tasks().submit(Tasks.Kind.UPKEEP, () -> search(ports.store(), job, topic.id()), then);
                case Result.Failed(var fault, var detail) -> then.accept(new Result.Failed<>(fault, detail));
            }
        });
    }

    /** The option that recovers the right one of some instances. */
    static String optionFor(List<String> instances) {
        return instances.size() == 1
                ? "--recover-job " + instances.getFirst()
                : "--recover-job and whichever of " + String.join(" and ", instances) + " has the newest files";
    }

    private static List<String> search(ObjectStore store, String job, TopicId journal) throws IOException {
        List<String> instances = store.list(prefixOf(job)).stream()
                .filter(ControlCopies::isCopy)
                .map(name -> name.substring(0, name.indexOf('.')))
                .distinct()
                .filter(instance -> isOf(job, instance))
                .toList();
        List<String> owners = new ArrayList<>();
        for (String instance : instances) {
            if (journalOf(store, instance).equals(Optional.of(journal))) {
                owners.add(instance);
            }
        }
        return owners;
    }

    /** The prefix alone also matches jobs with longer names. */
    static boolean isOf(String job, String instance) {
        return instance.matches(prefixOf(job) + "[0-9a-f]{16}");
    }

    private static Optional<TopicId> journalOf(ObjectStore store, String instance) throws IOException {
        try {
            return ControlCopies.readLatest(store, instance)
                    .map(copy -> ControlState.recoveredFrom(copy).journalId());
        } catch (MalformedException _) {
            // Nothing can be recovered from this copy, and it must not hide a sound one.
            return Optional.empty();
        }
    }
}
