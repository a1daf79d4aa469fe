package dev.tidewater.node.cli;

import dev.tidewater.adapters.kafka.KafkaSetupException;
import dev.tidewater.adapters.kafka.KeyOrder;
import dev.tidewater.adapters.kafka.NativeCompression;
import dev.tidewater.api.Job;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.node.document.SavepointInfo;
import dev.tidewater.node.host.Services;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.remote.Poll;
import dev.tidewater.node.remote.Query;
import dev.tidewater.node.remote.RemoteSavepoints;
import dev.tidewater.node.security.KafkaAccess;
import dev.tidewater.node.setup.Endpoint;
import dev.tidewater.node.setup.Inheritance;
import dev.tidewater.node.setup.Jobs;
import dev.tidewater.node.state.Excerpt;
import dev.tidewater.node.state.StoredSavepoints;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        synopsisSubcommandLabel = "ACTION",
        subcommands = {ImportCommand.class, TranslateCommand.class},
        description = {
            "Takes, lists, verifies, copies, deletes, exports, imports and translates savepoints, and copies what one has not read.",
            "'tidewater up --from-savepoint' starts a job from one."
        })
final class SavepointCommand {
    private static final Duration TAKEOVER_PATIENCE = Duration.ofMinutes(2);
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(5);

    /** A running job, or only its store. */
    static final class Where {
        @ArgGroup
        private Target target = new Target();

        @Option(
                names = "--store",
                paramLabel = "LOCATION",
                description = "Goes straight to a store, whose job may be gone.")
        private @Nullable String store;

        Optional<StoredSavepoints> stored() {
            return Optional.ofNullable(store).map(location -> Services.savepointsIn(location));
        }

        RemoteSavepoints remote() {
            return new RemoteSavepoints(target.job());
        }
    }

    @Command(description = "Takes a savepoint of the running job, and prints its id once it is complete.")
    void take(
            @ArgGroup(multiplicity = "1") Target target,
            @Option(names = "--label", paramLabel = "TEXT", description = "To remember it by.") Optional<String> label,
            // Lets the next job repeat no result. Off by default, since the job then processes nothing more, for
            // good. Turn it on when another job is to take over from this savepoint. No gain was measured. See
            // journal/bugs/bug-C5-stop-at-a-savepoint.md.
            @Option(
                            names = "--stop",
                            description =
                                    "Stops the job there for good, so that a job which starts from it repeats nothing.")
                    boolean stop,
            // Frees the caller at once. Off by default, since the savepoint may yet fail. Turn it on when something
            // else watches savepoint list. No gain was measured. See journal/decisions/switches-that-are-off.md.
            @Option(names = "--no-wait", description = "Prints its id as soon as it is begun.") boolean noWait,
            @Mixin Output output) {
        RemoteSavepoints savepoints = new RemoteSavepoints(target.job());
        SavepointInfo info = savepoints.take(label, stop, System.err::println);
        String id = info.id();
        Poll untilReport = new Poll(REPORT_INTERVAL);
        while (!noWait && info.isUnderWay()) {
            if (!untilReport.again()) {
                untilReport = new Poll(REPORT_INTERVAL);
                System.err.printf(
                        "%s is %s, with %s left%s%n",
                        info.id(),
                        info.status(),
                        Words.bytes(info.bytes()),
                        info.problem().map(why -> ": " + why).orElse("."));
            }
            // The savepoint goes on while a standby controller takes over.
            info = Poll.whileUnavailable(TAKEOVER_PATIENCE, () -> savepoints.find(id));
        }
        if (!info.isUnderWay() && !info.isComplete()) {
            throw new ProblemException(
                    "savepoint " + info.id() + " has failed: " + info.problem().orElse(info.status()));
        }
        output.print(info, () -> id + "\n");
    }

    @Command(description = "Lists the savepoints of every job in the store.")
    void list(@ArgGroup(multiplicity = "1") Where where, @Mixin Output output) {
        Optional<StoredSavepoints> stored = where.stored();
        List<SavepointInfo> all;
        try {
            all = stored.isPresent() ? stored.get().list() : where.remote().list();
        } catch (IOException e) {
            throw new ProblemException("cannot list the store: " + e.getMessage(), e);
        }
        output.print(new SavepointInfo.All(all), () -> describe(all));
    }

    private static String describe(List<SavepointInfo> all) {
        Table table = new Table(4, "ID", "STATUS", "TAKEN", "LABEL", "SIZE");
        for (SavepointInfo info : all) {
            String status = info.status() + (info.usedBy().isEmpty() ? "" : ", in use");
            table.add(info.id(), status, info.taken().orElse("-"), info.label(), Words.bytes(info.bytes()));
        }
        StringBuilder text = new StringBuilder(table.toString());
        all.forEach(info -> info.problem().ifPresent(why -> text.append("  ! " + info.id() + ": " + why + "\n")));
        all.stream()
                .filter(info -> !info.usedBy().isEmpty())
                .forEach(info -> text.append(
                        "  %s is read by %s until compaction has replaced its files. 'savepoint detach' does that now.\n"
                                .formatted(info.id(), String.join(", ", info.usedBy()))));
        return text.toString();
    }

    @Command(
            description =
                    "Has the jobs that started from a savepoint copy what they still read of it, so that it can be deleted.")
    void detach(
            @Parameters(paramLabel = "ID") String id, @ArgGroup(multiplicity = "1") Where where, @Mixin Output output) {
        SavepointId checked = JobOptions.savepointId(id);
        Optional<StoredSavepoints> stored = where.stored();
        SavepointInfo info;
        try {
            info = stored.isPresent()
                    ? stored.get().detach(checked)
                    : where.remote().detach(id);
        } catch (IOException e) {
            throw new ProblemException("cannot detach " + id + ": " + e.getMessage(), e);
        }
        output.print(
                info,
                () -> info.usedBy().isEmpty()
                        ? "No job reads " + id + ".\n"
                        : "Asked " + String.join(", ", info.usedBy())
                                + " to copy its files. 'savepoint list' shows it in use until then.\n");
    }

    @Command(description = "Deletes a savepoint, or gives up on one that is being taken.")
    void delete(
            @Parameters(paramLabel = "ID") String id,
            @ArgGroup(multiplicity = "1") Where where,
            // Frees the space of a savepoint that is claimed or incomplete. Off by default, since a job that still
            // reads it loses its state. Turn it on when those jobs are gone for good. No gain was measured. See
            // journal/bugs/bug-Q7-untrue-answers-about-deleted-savepoints.md.
            @Option(
                            names = "--force",
                            description = "Even if it is incomplete or in use, because those jobs are gone for good.")
                    boolean force,
            @Mixin Output output) {
        SavepointId checked = JobOptions.savepointId(id);
        Optional<StoredSavepoints> stored = where.stored();
        try {
            if (stored.isPresent()) {
                stored.get().delete(checked, force);
            } else {
                where.remote().delete(id, force);
            }
        } catch (IOException e) {
            throw new ProblemException("cannot delete " + id + ": " + e.getMessage(), e);
        }
        output.print(new SavepointInfo.Deleted(id), () -> "Deleted " + id + ".\n");
    }

    @Command(description = "Reads all of a savepoint, and fails if any of it is damaged.")
    void verify(
            @Parameters(paramLabel = "ID") String id,
            @Option(
                            names = "--store",
                            required = true,
                            paramLabel = "LOCATION",
                            description = "The store that has the savepoint.")
                    String store,
            @Mixin Output output) {
        try {
            SavepointInfo info = Services.savepointsIn(store).verify(JobOptions.savepointId(id));
            output.print(info, () -> "All " + Words.bytes(info.bytes()) + " of " + id + " are sound.\n");
        } catch (IOException e) {
            throw new ProblemException("cannot verify " + id + ": " + e.getMessage(), e);
        }
    }

    @Command(description = "Copies a savepoint to another store. It sends only the files that earlier copies lack.")
    void copy(
            @Parameters(paramLabel = "ID") String id,
            @Option(
                            names = "--store",
                            required = true,
                            paramLabel = "LOCATION",
                            description = "The store that has the savepoint.")
                    String store,
            @Option(names = "--to", required = true, paramLabel = "LOCATION", description = "The other store.")
                    String to) {
        SavepointId checked = JobOptions.savepointId(id);
        try {
            long sent = Services.savepointsIn(store).copy(checked, Services.savepointsIn("--to", to));
            System.out.println("Copied " + id + ", for which " + Words.bytes(sent) + " had to be sent.");
        } catch (IOException e) {
            throw new ProblemException("cannot copy " + id + ": " + e.getMessage() + ". Run this again to go on", e);
        }
    }

    @Command(name = "finish-import", description = "Makes a savepoint of the shards of an import, once all are done.")
    void finishImport(
            @Parameters(paramLabel = "ID") String id,
            @Option(
                            names = "--store",
                            required = true,
                            paramLabel = "LOCATION",
                            description = "The store that has the shards.")
                    String store,
            @Mixin Output output) {
        try {
            output.print(Services.savepointsIn(store).finishImport(JobOptions.savepointId(id)), () -> id + "\n");
        } catch (IOException e) {
            throw new ProblemException("cannot finish " + id + ": " + e.getMessage(), e);
        }
    }

    @Command(
            name = "copy-unread",
            sortOptions = false,
            description = {
                "Copies the input that a savepoint has not read to an empty topic, each record to its key's partition there.",
                "Stop the input's producers first. A job can then start on that topic with --fresh-input."
            })
    void copyUnread(
            @Parameters(paramLabel = "ID") String id,
            @Option(names = "--to", required = true, paramLabel = "TOPIC", description = "The empty topic.") String to,
            @Option(
                            names = "--stage",
                            paramLabel = "STAGE",
                            description = "Whose input to copy, if the job has several.")
                    Optional<String> stage,
            // Copies what is left when retention or compaction has taken unread records. Off by default, since those
            // are never counted. Turn it on when you accept that loss. No gain was measured. See
            // journal/decisions/changing-inputs.md and journal/bugs/bug-Q1-copy-of-a-compacted-input.md.
            @Option(
                            names = "--skip-lost-input",
                            description = "Goes on without the unread records that the input no longer has.")
                    boolean skipLostInput,
            // Lets a copy go on when a key's timestamps contradict its partitions. Off by default, since only the
            // operator knows which order is right. Turn it on when the copy is refused for that. No gain was
            // measured. See journal/bugs/bug-C3-copy-unread.md.
            @Option(
                            names = "--key-order",
                            paramLabel = "partitions|timestamps",
                            description =
                                    "What orders a key's records from its old and new partitions, if the two disagree.")
                    Optional<String> keyOrder,
            @Option(
                            names = "--partition-counts",
                            split = ",",
                            paramLabel = "N",
                            description =
                                    "Every number of partitions that the input has had since the savepoint, such as 4,6,8."
                                            + " '--key-order partitions' needs it.")
                    @Nullable
                    List<Integer> partitionCounts,
            @Option(
                            names = "--store",
                            required = true,
                            paramLabel = "LOCATION",
                            description = "The store that has the savepoint.")
                    String store,
            @Option(
                            names = "--bootstrap",
                            required = true,
                            split = ",",
                            paramLabel = "HOST:PORT",
                            description = "Kafka.")
                    List<Endpoint> bootstrap,
            @Option(names = "--kafka-config", paramLabel = "FILE", description = SecurityOptions.KAFKA_CONFIG)
                    Optional<Path> kafkaConfig) {
        NativeCompression.load(Optional.empty());
        try {
            long copied = Services.savepointsIn(store)
                    .copyUnread(
                            JobOptions.savepointId(id),
                            stage,
                            new KafkaAccess(bootstrap, kafkaConfig).clientConfig(),
                            to,
                            new KeyOrder(
                                    keyOrder.map(SavepointCommand::keyOrderOf).orElse(KeyOrder.By.AGREEMENT),
                                    Objects.requireNonNullElse(partitionCounts, List.of())),
                            losses -> reportLosses(losses, skipLostInput));
            System.out.println("Copied " + copied + " records to " + to + ".");
        } catch (IOException | KafkaSetupException e) {
            throw new ProblemException(String.valueOf(e.getMessage()), e);
        }
    }

    private static KeyOrder.By keyOrderOf(String text) {
        return switch (text) {
            case "partitions" -> KeyOrder.By.PARTITIONS;
            case "timestamps" -> KeyOrder.By.TIMESTAMPS;
            default ->
                throw new ProblemException("--key-order is 'partitions' or 'timestamps', and not '" + text + "'");
        };
    }

    private static void reportLosses(List<String> losses, boolean accepted) {
        losses.forEach(loss -> System.out.println(loss + "."));
        if (!accepted) {
            throw new ProblemException(
                    "the input no longer has all the saved offsets, and nothing was copied. To accept that and copy the rest, give --skip-lost-input");
        }
    }

    @Command(
            sortOptions = false,
            description = {"Prints a savepoint as JSON lines.", "With --store, give --jar or --job for its codecs."})
    void export(
            @Parameters(paramLabel = "ID") String id,
            @ArgGroup(multiplicity = "1") Where where,
            @Option(names = "--stage", paramLabel = "NAME", description = "Only this stage.") Optional<String> stage,
            @Option(names = "--state", paramLabel = "NAME", description = "Only this value, map or list.")
                    Optional<String> state,
            @Mixin CodeOptions code) {
        SavepointId checked = JobOptions.savepointId(id);
        Optional<StoredSavepoints> stored = where.stored();
        try (OutputStream out = TerminalSafeJson.standardOutput()) {
            if (stored.isPresent()) {
                Optional<Job> codecs = Optional.of(code.toChoice(Optional.empty(), Inheritance.NONE))
                        .filter(choice ->
                                choice.provider().isPresent() || !choice.jars().isEmpty())
                        .map(choice -> Jobs.load(choice, Path.of("")).job());
                stored.get().export(checked, codecs, new Excerpt(stage, state)).writeTo(out);
            } else {
                where.remote()
                        .export(
                                id,
                                new Query().with("stage", stage.orElse(null)).with("name", state.orElse(null)),
                                out);
            }
        } catch (IOException e) {
            throw new ProblemException("the export was cut short: " + e.getMessage(), e);
        }
    }
}
