package dev.tidewater.engine.controller.savepoints;

import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.storage.Site;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.OutputMark;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Finds out whether a job that starts from a savepoint may publish results that its outputs have already. They can have come from
 * the saved job, unless that stopped at the savepoint, or from another job that started from it or from another of its savepoints.
 */
final class Repeats {
    private static final String ADVICE = ". Write to other topics, or give --allow-repeats to accept that";

    private final LeaderContext context;
    private final Ports ports;
    private final Site site;
    private final JobTopology layout;
    private final List<String> outputs;

    Repeats(LeaderContext context, Site site, JobTopology layout) {
        this.context = context;
        this.ports = context.ports();
        this.site = site;
        this.layout = layout;
        this.outputs = context.job().outputTopics();
    }

    /** Answers with why the job must not start without consent, if it must not. */
    void check(Savepoint savepoint, Consumer<Optional<String>> then) {
        Optional<String> known = savepoint.publisher().flatMap(publisher -> riskFrom(savepoint.job(), publisher));
        if (known.isPresent()) {
            then.accept(known);
            return;
        }
        List<String> accountedFor =
                savepoint.publisher().map(Savepoint.Publisher::outputs).orElse(List.of());
        String doubt = savepoint
                        .publisher()
                        .filter(publisher -> !publisher.isOfImport())
                        .isPresent()
                ? "its job had other outputs, so another job has written this one, perhaps from another savepoint"
                : "it was imported or taken by an earlier release, and does not say what was published after it";
        checkHeirs(savepoint.id(), risk -> {
            if (risk.isPresent()) {
                then.accept(risk);
            } else {
                findGrowth(marksOf(savepoint), then, () -> findRecords(outputPartitionsBut(accountedFor), doubt, then));
            }
        });
    }

    /**
     * Leaves this job's notes and then looks for those of others, so of two jobs that start together at least one sees the other.
     * It blocks, so it belongs in a task.
     */
    Optional<String> becomeHeir(SavepointId id) throws IOException {
        for (String output : outputs) {
            new Catalog(ports.store()).addHeir(id, layout.instance(), site.digestOf(output));
        }
        return riskFromHeirs(id);
    }

    private Optional<String> riskFrom(String job, Savepoint.Publisher publisher) {
        List<String> shared =
                outputs.stream().filter(publisher.outputs()::contains).toList();
        return publisher.stopped() || shared.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "job " + job + " did not stop at it, so whatever that job has published since to "
                                + String.join(", ", shared) + " would appear a second time" + ADVICE
                                + ". If that job still runs, 'tidewater savepoint take --stop' makes a savepoint that repeats nothing");
    }

    private List<OutputMark> marksOf(Savepoint savepoint) {
        return savepoint.publisher().stream()
                .flatMap(publisher -> publisher.marks().stream())
                .filter(mark -> outputs.contains(mark.topic()))
                .toList();
    }

    /** A job that took over from a copy or an import of the savepoint, or from a later one, has left no note beside this one. */
    private void findGrowth(List<OutputMark> left, Consumer<Optional<String>> refuse, Runnable otherwise) {
        if (left.isEmpty()) {
            otherwise.run();
            return;
        }
        OutputMark saved = left.getFirst();
        new Backoff(ports.loop())
                .<OutputMark>persist(
                        answer -> OutputMark.read(
                                ports.log(), saved.topic(), context.obstacle().watching("create the job", answer)),
                        now -> {
                            if (now.offsets() == 0 || now.equals(saved)) {
                                findGrowth(left.subList(1, left.size()), refuse, otherwise);
                            } else {
                                String risk = "topic " + saved.topic()
                                        + " has changed since its job stopped. If a job that took over has written to it, those results would appear a second time"
                                        + ADVICE;
                                context.decisions().whenConfirmed(() -> refuse.accept(Optional.of(risk)));
                            }
                        });
    }

    private List<Partition> outputPartitionsBut(List<String> topics) {
        return layout.outputs().stream()
                .filter(topic -> outputs.contains(topic.name()) && !topics.contains(topic.name()))
                .flatMap(topic ->
                        IntStream.range(0, topic.partitions()).mapToObj(index -> new Partition(topic.name(), index)))
                .toList();
    }

    /** A topic that has never had a record has no result that could be repeated. */
    private void findRecords(List<Partition> partitions, String doubt, Consumer<Optional<String>> then) {
        Consumer<Partition> refuse = written -> {
            String risk = doubt + ". Topic " + written.topic()
                    + " has had records, and any that came of later input or timers would appear a second time"
                    + ADVICE;
            // They may be those of the job that this controller's successor has created.
            context.decisions().whenConfirmed(() -> then.accept(Optional.of(risk)));
        };
        Backoff.<Log.Extent>persistAll(
                ports.loop(),
                partitions.size(),
                (index, answer) -> ports.log()
                        .extent(partitions.get(index), context.obstacle().watching("create the job", answer)),
                extents -> IntStream.range(0, extents.size())
                        .filter(index -> extents.get(index).end() > 0)
                        .mapToObj(partitions::get)
                        .findFirst()
                        .ifPresentOrElse(refuse, () -> then.accept(Optional.empty())));
    }

    /** A controller that has been deposed would take the job that its successor has created for another. */
    private void checkHeirs(SavepointId id, Consumer<Optional<String>> then) {
        new Backoff(ports.loop())
                .<Optional<String>>persist(
                        answer -> ports.tasks()
                                .submit(
                                        Tasks.Kind.UPKEEP,
                                        () -> riskFromHeirs(id),
                                        context.obstacle().watching("read the savepoint to start from", answer)),
                        risk -> {
                            if (risk.isPresent()) {
                                context.decisions().whenConfirmed(() -> then.accept(risk));
                            } else {
                                then.accept(risk);
                            }
                        });
    }

    private Optional<String> riskFromHeirs(SavepointId id) throws IOException {
        return new Catalog(ports.store())
                .heirsOf(id, outputs.stream().map(site::digestOf).toList()).stream()
                        .filter(heir -> !heir.equals(layout.instance()))
                        .findFirst()
                        .map(heir -> "job " + heir
                                + " has already started from it with the same output, so whatever that job has published would appear a second time"
                                + ADVICE);
    }
}
