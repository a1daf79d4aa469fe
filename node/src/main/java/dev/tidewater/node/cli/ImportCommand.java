package dev.tidewater.node.cli;

import dev.tidewater.adapters.disk.LocalDisk;
import dev.tidewater.adapters.kafka.KafkaSetupException;
import dev.tidewater.adapters.kafka.TopicOffsets;
import dev.tidewater.adapters.snapshots.OpenStore;
import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.api.spi.KeyLayout;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.KeyLayouts;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.node.document.SavepointInfo;
import dev.tidewater.node.host.Services;
import dev.tidewater.node.importing.GeneratedState;
import dev.tidewater.node.importing.Import;
import dev.tidewater.node.importing.StartPositions;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.security.KafkaAccess;
import dev.tidewater.node.setup.Endpoint;
import dev.tidewater.node.setup.Inheritance;
import dev.tidewater.node.setup.Jobs;
import dev.tidewater.node.setup.LoadedJob;
import dev.tidewater.node.state.ExportFiles;
import dev.tidewater.node.state.StoredSavepoints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "import",
        sortOptions = false,
        footerHeading = "%nExample:%n",
        footer =
                "  tidewater savepoint import state.jsonl --jar shop.jar --store /tmp/store --partitions 12 --start offsets.csv",
        description = {
            "Writes a savepoint from files in the format of an export, or from a generator, and prints its id.",
            "It needs no running job."
        })
final class ImportCommand implements Runnable {
    private static final Pattern SHARD = Pattern.compile("(\\d{1,6})/(\\d{1,6})");
    private static final Pattern PARTITIONS = Pattern.compile("(?:(.+)=)?([1-9]\\d{0,5})");

    /** A buffer takes twice its size while it grows, and again while it is sorted. */
    private static final int HEAP_PER_BUFFER = 6;

    @Parameters(paramLabel = "FILE", description = "JSON lines, in any order. A name that ends in .gz is unpacked.")
    private List<Path> files = List.of();

    @Option(
            names = "--generator",
            paramLabel = "CLASS",
            description = "A StateGenerator in the job's jars, in place of files.")
    private @Nullable String generator;

    @Option(names = "--arg", paramLabel = "NAME=VALUE", description = "Gives the generator an argument.")
    private Map<String, String> arguments = Map.of();

    // Imports state that the stage does not declare. Off by default, since such a name is usually misspelt, and the
    // job would never read it. Turn it on for a state that the job uses but leaves out of keeping(...). No gain was
    // measured. See journal/bugs/bug-C15-misspelt-state.md.
    @Option(
            names = "--undeclared-state",
            paramLabel = "NAME",
            description = "Takes this state as bytes, although its stage declares only others.")
    private List<String> undeclared = List.of();

    @Mixin
    private CodeOptions code;

    @Option(
            names = "--store",
            required = true,
            paramLabel = "LOCATION",
            description = "The store that the job is to use.")
    private String store;

    @Option(
            names = "--partitions",
            required = true,
            paramLabel = "[STAGE=]N",
            description = "Of every stage's input, or of one.")
    private List<String> partitions;

    @Option(
            names = "--start",
            required = true,
            paramLabel = "WHERE",
            description =
                    "Where the job is to start reading: earliest, latest, exported (as the files' ranges say), or a file of TOPIC,PARTITION,OFFSET lines. Beside exported, a second --start is for the stages that the files lack.")
    private List<String> starts;

    // Carries an old watermark over, so that closed windows stay closed. Off by default, since every event up to it is
    // then late. Turn it on when the imported state already holds all events up to that time. No gain was measured. See
    // journal/decisions/switches-that-are-off.md.
    @Option(
            names = "--watermark",
            paramLabel = "MILLIS",
            description = "Events up to this time will be late. Default: none will.")
    private @Nullable Long watermark;

    @Option(
            names = "--bootstrap",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Kafka, to look up the offsets. Without it, earliest means 0.")
    private List<Endpoint> bootstrap = List.of();

    @Option(names = "--kafka-config", paramLabel = "FILE", description = SecurityOptions.KAFKA_CONFIG)
    private @Nullable Path kafkaConfig;

    @Option(
            names = "--id",
            paramLabel = "ID",
            description = "The savepoint's id, which shards need. Default: a new one.")
    private @Nullable String id;

    @Option(names = "--label", paramLabel = "TEXT", description = "To remember it by.")
    private String label = "";

    // Spreads an import over several machines. Off by default, since each shard reads all the input and finish-import
    // must follow. Turn it on when one machine is too slow: four threads of a busy one took 108 s for 4.7 GB. The
    // gain of shards was not measured. See journal/decisions/bulk-import.md.
    @Option(
            names = "--shard",
            paramLabel = "I/N",
            description = "Writes only every Nth partition, from I = 0 on. After all N, run finish-import.")
    private @Nullable String shard;

    @Option(names = "--threads", paramLabel = "N", description = "Default: one for each core.")
    private int threads = Runtime.getRuntime().availableProcessors();

    @Option(
            names = "--scratch",
            paramLabel = "DIR",
            description = "Room for sorting. Default: the temporary directory.")
    private Path scratch = Path.of(System.getProperty("java.io.tmpdir"));

    @Mixin
    private KeyBytesOption keyBytes;

    @Mixin
    private Output output;

    @Override
    public void run() {
        if (files.isEmpty() == (generator == null)) {
            throw new ProblemException("give either files or a --generator");
        }
        LoadedJob loaded = Jobs.load(code.toChoice(Optional.empty(), keyBytes.addTo(Inheritance.NONE)), Path.of(""));
        ExportFiles given = new ExportFiles(files, Set.copyOf(undeclared));
        LoadedJob job = KeyLayouts.matterTo(loaded.job()) ? layOut(loaded, given) : loaded;
        Import.Plan plan = plan(job);
        Import.Source source = generator == null ? given : GeneratedState.load(generator, job.loader(), arguments);
        long startNanos = System.nanoTime();
        try (OpenStore opened = Services.openStore(store)) {
            StartPositions positions = positions(plan, source);
            Savepoint share = write(plan, source, positions, job, opened);
            System.err.printf(
                    "Wrote %s in %.1f s.%n", Words.bytes(share.bytes()), (System.nanoTime() - startNanos) / 1e9);
            StoredSavepoints stored = new StoredSavepoints(opened);
            SavepointInfo info = shard == null
                    ? stored.finishImport(plan.id())
                    : stored.find(plan.id()).orElseThrow();
            output.print(
                    info,
                    () -> shard == null
                            ? info.id() + "\n"
                            : "Shard " + shard + " is done. Once all are, run 'tidewater savepoint finish-import "
                                    + info.id() + "'.\n");
        } catch (IOException | KafkaSetupException e) {
            throw new ProblemException("the import failed: " + e, e);
        }
    }

    private LoadedJob layOut(LoadedJob loaded, ExportFiles given) {
        KeyLayouts layouts = given.keyLayouts();
        Set<String> vouchedFor = layouts.onlyVouchedFor(
                loaded.job(), loaded.choice().inheritance().stageOptions().vouchedStages());
        if (generator != null && !vouchedFor.isEmpty()) {
            throw new ProblemException(
                    "a generator's keys are spelt by the job's codec, so a sender that spells otherwise would find"
                            + " none of their state. Leave out --same-key-bytes, or import files that have the senders' \"key_bytes\"");
        }
        given.requireKeyBytesFor(vouchedFor);
        return loaded.laidOutBy(layouts);
    }

    private Savepoint write(
            Import.Plan plan, Import.Source source, StartPositions positions, LoadedJob job, ObjectStore to)
            throws IOException {
        Path directory = Files.createTempDirectory(scratch, "tidewater-import-");
        Runtime.getRuntime().addShutdownHook(new Thread(() -> deleteScratch(directory)));
        // The lanes inherit this thread's class loader.
        ClassLoader own = Thread.currentThread().getContextClassLoader();
        job.claimThread();
        try (LocalDisk disk = new LocalDisk(directory)) {
            return Import.writeShard(plan, source, positions, disk, to);
        } finally {
            Thread.currentThread().setContextClassLoader(own);
        }
    }

    /** After a signal the lanes may still be writing, so the directory is first moved from under them. */
    private static void deleteScratch(Path directory) {
        try {
            Path moved = Files.move(directory, directory.resolveSibling(directory.getFileName() + "-ended"));
            try (Stream<Path> left = Files.list(moved)) {
                for (Path file : left.toList()) {
                    Files.deleteIfExists(file);
                }
            }
            Files.delete(moved);
        } catch (IOException e) {
            System.err.println("Could not delete " + directory + ": " + e);
        }
    }

    private Import.Plan plan(LoadedJob job) {
        Matcher share = SHARD.matcher(shard == null ? "0/1" : shard);
        if (!share.matches() || Integer.parseInt(share.group(1)) >= Integer.parseInt(share.group(2))) {
            throw new ProblemException("--shard " + shard + ": four shards are 0/4, 1/4, 2/4 and 3/4");
        }
        if (shard != null && id == null) {
            throw new ProblemException("--shard needs an --id, the same for all shards");
        }
        if (threads < 1) {
            throw new ProblemException("--threads must be at least 1");
        }
        return new Import.Plan(
                id == null ? SavepointId.of(job.name(), new SecureRandom().nextLong()) : JobOptions.savepointId(id),
                job.name(),
                job.job(),
                label,
                partitionsOf(job.job()),
                Integer.parseInt(share.group(1)),
                Integer.parseInt(share.group(2)),
                threads,
                Runtime.getRuntime().maxMemory() / HEAP_PER_BUFFER);
    }

    private List<Integer> partitionsOf(Job job) {
        List<String> stages = job.stages().stream().map(Stage::name).toList();
        Map<String, Integer> given = new HashMap<>();
        for (String text : partitions) {
            Matcher count = PARTITIONS.matcher(text);
            if (!count.matches() || (count.group(1) != null && !stages.contains(count.group(1)))) {
                throw new ProblemException(
                        "--partitions " + text + ": give a number, or STAGE=NUMBER with one of " + stages);
            }
            given.put(Objects.requireNonNullElse(count.group(1), ""), Integer.valueOf(count.group(2)));
        }
        Map.copyOf(given).forEach((stage, count) -> given.putIfAbsent(KeyLayout.frontOf(stage), count));
        return stages.stream()
                .map(stage -> Optional.ofNullable(given.getOrDefault(stage, given.get("")))
                        .orElseThrow(() -> new ProblemException("--partitions has no number for stage " + stage)))
                .toList();
    }

    private StartPositions positions(Import.Plan plan, Import.Source source) {
        List<String> others =
                starts.stream().filter(start -> !start.equals("exported")).toList();
        if (others.size() > 1) {
            throw new ProblemException("give --start once, or twice if one of them is exported");
        }
        others.forEach(this::requireUsable);
        if (others.equals(starts)) {
            return offsetsAt(others.getFirst(), plan, _ -> true);
        }
        if (source instanceof ExportFiles exported && watermark == null) {
            return others.isEmpty()
                    ? exported.positions()
                    : exported.positions(plan.job(), isNew -> offsetsAt(others.getFirst(), plan, isNew));
        }
        throw new ProblemException(
                "--start exported takes offsets and watermarks from files, so give no --generator or --watermark");
    }

    private void requireUsable(String start) {
        if (start.equals("latest") ? bootstrap.isEmpty() : !start.equals("earliest") && !Files.exists(Path.of(start))) {
            throw new ProblemException(
                    "--start " + start + ": give earliest, latest with --bootstrap, exported, or a file of offsets");
        }
    }

    private StartPositions.AtOffsets offsetsAt(String start, Import.Plan plan, Predicate<Stage<?, ?>> startsThere) {
        boolean latest = start.equals("latest");
        boolean listed = !latest && !start.equals("earliest");
        Map<String, Map<Integer, Long>> offsets =
                listed ? StartPositions.AtOffsets.read(Path.of(start)) : new HashMap<>();
        Map<String, TopicId> ids = new HashMap<>();
        Map<String, Map<Integer, Long>> tableStarts = new TreeMap<>();
        StartPositions.AtOffsets positions = new StartPositions.AtOffsets(
                offsets,
                ids,
                Objects.requireNonNullElse(watermark, WatermarkRule.NONE),
                start.equals("earliest"),
                tableStarts);
        for (int number = 0; number < plan.partitions().size(); number++) {
            Stage<?, ?> stage = plan.job().stages().get(number);
            int count = plan.partitions().get(number);
            if (stage.isInternal() || !startsThere.test(stage)) {
                continue;
            }
            Map<Integer, Long> found = IntStream.range(0, count).boxed().collect(Collectors.toMap(it -> it, _ -> 0L));
            if (!bootstrap.isEmpty()) {
                TopicOffsets topic = lookUp(stage, count, latest);
                ids.put(stage.input(), topic.id());
                found = topic.byPartition();
            }
            if (!listed) {
                offsets.put(stage.input(), found);
            }
            if (latest && (stage.readsTable() || stage.isStreamAndTable())) {
                tableStarts.put(stage.name(), lookUp(stage, count, false).byPartition());
            }
            positions.requireCovers(stage, count);
        }
        if (latest) {
            announce(positions, plan.job());
        }
        return positions;
    }

    private TopicOffsets lookUp(Stage<?, ?> stage, int partitions, boolean latest) {
        TopicOffsets topic = TopicOffsets.fetch(
                new KafkaAccess(bootstrap, Optional.ofNullable(kafkaConfig)).clientConfig(), stage.input(), latest);
        if (topic.byPartition().size() != partitions) {
            throw new ProblemException(
                    "topic " + stage.input() + " has " + topic.byPartition().size() + " partitions, not " + partitions);
        }
        return topic;
    }

    /** Shards, and attempts that follow each other, would each find other ends, and pass over what was sent in between. */
    private void announce(StartPositions.AtOffsets positions, Job job) {
        Map<String, Map<Integer, Long>> ends = new TreeMap<>(positions.offsets());
        List<Stage<?, ?>> tables = job.stages().stream()
                .filter(stage -> positions.tableStarts().containsKey(stage.name()))
                .toList();
        tables.forEach(table -> ends.remove(table.input()));
        System.err.println(
                "The input ends at these offsets. To run this import again, give them to --start in a file:");
        ends.forEach(ImportCommand::printOffsets);
        for (Stage<?, ?> table : tables) {
            System.err.println("Stage " + table.name() + " needs all the rows of its table, which begin at:");
            printOffsets(table.input(), positions.tableStarts().getOrDefault(table.name(), Map.of()));
            if (Import.leadsToTables(job, table, _ -> true)) {
                System.err.println(
                        "Do not use those if the import brings the rows of a join of tables or a ranking, which would go"
                                + " back to old versions. Give --start exported, or the offsets at which those rows were saved.");
            } else if (!table.needsOnlyLatestRows()) {
                System.err.println("If the import brings those rows, it starts at their end instead:");
                printOffsets(table.input(), positions.offsets().getOrDefault(table.input(), Map.of()));
            }
        }
        if (id != null) {
            throw new ProblemException(
                    "--start latest cannot go with --id, since every shard and attempt must start at the same offsets. Put those above in a file, and give that to --start"
                            + (tables.stream().anyMatch(table -> Import.leadsToTables(job, table, _ -> true))
                                    ? ". If the import brings the rows of a join of tables or a ranking, give --start exported instead"
                                    : ""));
        }
    }

    private static void printOffsets(String topic, Map<Integer, Long> offsets) {
        offsets.forEach((partition, offset) -> System.err.println(topic + "," + partition + "," + offset));
    }
}
