package dev.tidewater.node.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.spi.KeySpelling;
import dev.tidewater.api.spi.PaneSpans;
import dev.tidewater.api.spi.StoredExpiry;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.storage.schema.KeyLayouts;
import dev.tidewater.engine.storage.schema.KeySchemaId;
import dev.tidewater.engine.time.TimerHold;
import dev.tidewater.node.importing.Cell;
import dev.tidewater.node.importing.Import;
import dev.tidewater.node.importing.Lanes;
import dev.tidewater.node.importing.StageLayout;
import dev.tidewater.node.importing.StartPositions;
import dev.tidewater.node.problem.ProblemException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Files in the format of an {@link Export}, as the source of an import. One thread cuts them into chunks of whole lines, and others
 * parse those. A cell's origin is its file's number and its line.
 */
public final class ExportFiles implements Import.Source {
    private static final int CHUNK_BYTES = 256 << 10;
    private static final int MAX_LINE_BYTES = 64 << 20;
    private static final int LINE_BITS = 40;
    private static final byte[] WHOLE = {};

    private record Placed(int partition, byte[] key, Cell cell) {}

    private final List<Path> files;
    private final Set<String> undeclared;
    private final Map<Codec<?>, ExactJson> forms = new ConcurrentHashMap<>();
    private final AtomicInteger unendedExports = new AtomicInteger();
    private final LongAdder cells = new LongAdder();
    private final Queue<Long> announcedCells = new ConcurrentLinkedQueue<>();

    /** By the origin of their export's first line, so that all shards have them in one order. */
    private final Map<Long, List<JobSchema>> writers = new ConcurrentSkipListMap<>();

    /** Of several exports the lowest counts, since that makes a job wait if any of them would. */
    private final Map<String, Savepoint.OutputSize> outputSizes = new ConcurrentSkipListMap<>();

    private final ExportedSkips skips = new ExportedSkips();

    private final Set<KeySpelling> exportedSpellings = ConcurrentHashMap.newKeySet();

    /** Empty if no export begins a file. Keys are then sorted, as for a new job, although an export may yet turn up. */
    private Optional<KeySpelling> announcedSpelling = Optional.empty();

    private boolean sortsKeys;
    private volatile boolean hasSortedUnasked;
    private @Nullable ExportedRanges ranges;
    private Set<String> needingKeyBytes = Set.of();

    /** Whether some cell has the offset that an export gives each. An import has no other use for it. */
    private volatile boolean exported;

    public ExportFiles(List<Path> files) {
        this(files, Set.of());
    }

    /** @param undeclared the names of state to take as bytes in stages that declare other state */
    public ExportFiles(List<Path> files, Set<String> undeclared) {
        this.undeclared = undeclared;
        this.files = files;
    }

    /** Those of the first export that begins a file. State from anywhere else is for a new job, and gets the bytes of its codecs. */
    public KeyLayouts keyLayouts() {
        return fromFirstHeader(line -> ExportedKeys.read(line, writersIn(line))).orElse(KeyLayouts.OF_NEW_JOB);
    }

    private <T> Optional<T> fromFirstHeader(Function<ExportLine, T> read) {
        // A pipe can be read only once.
        for (Path file : files.stream().filter(Files::isRegularFile).toList()) {
            try (BufferedReader in = new BufferedReader(new InputStreamReader(open(file), UTF_8))) {
                byte[] first = Objects.requireNonNullElse(in.readLine(), "").getBytes(UTF_8);
                ExportLine line = ExportLine.of(JsonTree.parse(first, 0, first.length));
                if (line.text("type").equals("savepoint")) {
                    return Optional.of(read.apply(line));
                }
            } catch (IOException | IllegalArgumentException _) {
                // The import says what is wrong when it comes to that line.
            }
        }
        return Optional.empty();
    }

    /** Says that these stages go by their senders' bytes, which nothing but a line can tell. */
    public void requireKeyBytesFor(Set<String> stages) {
        needingKeyBytes = stages;
    }

    /** Where the files' ranges say to start. It must be asked for before they are read, and can be used after. */
    public StartPositions positions() {
        ranges = new ExportedRanges();
        return ranges;
    }

    /**
     * As {@link #positions()}, for code that may have stages of which the files have no range.
     *
     * @param startsOf is given the test for such a stage once the files have been read, and says where those start
     */
    public StartPositions positions(Job job, Function<Predicate<Stage<?, ?>>, StartPositions.AtOffsets> startsOf) {
        ranges = new ExportedRanges();
        return new StartsWithNewStages(ranges, job, startsOf);
    }

    @Override
    public void feed(Import into) {
        announcedSpelling = fromFirstHeader(ExportedKeys::spellingIn);
        sortsKeys = fromFirstHeader(ExportedKeys::asksToSort).orElse(false);
        try (Lanes parsers = new Lanes("parser", into.threads(), 2)) {
            int chunks = 0;
            for (int file = 0; file < files.size(); file++) {
                try (InputStream in = open(files.get(file))) {
                    chunks = cut(in, ((long) file << LINE_BITS) + 1, chunks, parsers, into);
                } catch (IOException e) {
                    throw new ProblemException("cannot read " + files.get(file) + ": " + e, e);
                }
            }
            parsers.finish();
        }
        if (unendedExports.get() > 0) {
            throw new ProblemException(files.getLast()
                    + ": an export begins but has no \"end\" line, so it was cut short or a file is missing");
        }
        if (exportedSpellings.size() > 1) {
            throw new ProblemException(
                    "only some of these exports are of jobs that sort their keys. Add \"sort_keys\":true to the first line of each");
        }
        if (hasSortedUnasked && keySpelling() == KeySpelling.AS_GIVEN) {
            throw new ProblemException(
                    "the exported job did not sort its keys, and the import came to some of them before it knew that. Make the \"savepoint\" line the first of the first file, which must not be a pipe");
        }
    }

    @Override
    public KeySpelling keySpelling() {
        return KeySpelling.of(!exportedSpellings.contains(KeySpelling.AS_GIVEN));
    }

    @Override
    public void requireWhole() {
        if (unendedExports.get() < 0) {
            throw new ProblemException(
                    files.getFirst() + ": an export ends but has no \"savepoint\" line, so a file is missing");
        }
        if (exported && announcedCells.isEmpty()) {
            throw new ProblemException(
                    files.getFirst()
                            + ": these lines are an export's, but its \"savepoint\" and \"end\" lines are not among them, so files are missing."
                            + " To import only some cells on purpose, keep those two lines and correct \"cells\", or remove \"offset\" from every cell");
        }
        long announced = announcedCells.stream().mapToLong(Long::longValue).sum();
        if (!announcedCells.isEmpty() && announced != cells.sum()) {
            throw new ProblemException(
                    "the files have %d cells, but the export's \"end\" line counts %d, so check that no file is missing. If you have added or removed lines, correct \"cells\" there"
                            .formatted(cells.sum(), announced));
        }
    }

    @Override
    public List<JobSchema> writers() {
        return writers.values().stream().flatMap(List::stream).toList();
    }

    @Override
    public List<Savepoint.OutputSize> outputSizes() {
        return List.copyOf(outputSizes.values());
    }

    @Override
    public List<Savepoint.Skip> skipsIn(List<Savepoint.Input> inputs, Predicate<String> goesOn) {
        return skips.in(inputs, goesOn);
    }

    @Override
    public String describeRepeat(StageLayout stage, byte[] key, long firstOrigin, long secondOrigin) {
        return describe(secondOrigin) + ": this was given before, at " + describe(firstOrigin);
    }

    private static InputStream open(Path file) throws IOException {
        InputStream in = Files.newInputStream(file);
        return file.toString().endsWith(".gz") ? new GZIPInputStream(in, CHUNK_BYTES) : in;
    }

    /** Returns the number of the next chunk. */
    private int cut(InputStream in, long firstOrigin, int firstChunk, Lanes parsers, Import into) throws IOException {
        long origin = firstOrigin;
        int number = firstChunk;
        byte[] rest = {};
        for (boolean ended = false; !ended; ) {
            if (rest.length > MAX_LINE_BYTES) {
                throw new ProblemException(
                        describe(origin) + ": the line is longer than " + (MAX_LINE_BYTES >> 20) + " MiB");
            }
            byte[] chunk = Arrays.copyOf(rest, Math.max(CHUNK_BYTES, 2 * rest.length));
            int filled = rest.length + in.readNBytes(chunk, rest.length, chunk.length - rest.length);
            ended = filled < chunk.length;
            long chunkOrigin = origin;
            int wholeLines = 0;
            for (int at = 0; at < filled; at++) {
                if (chunk[at] == '\n') {
                    wholeLines = at + 1;
                    origin++;
                }
            }
            int length = ended ? filled : wholeLines;
            rest = Arrays.copyOfRange(chunk, length, filled);
            number = (number + 1) % into.threads();
            parsers.submit(number, () -> parse(chunk, length, chunkOrigin, into));
        }
        return number;
    }

    private void parse(byte[] chunk, int length, long firstOrigin, Import into) {
        Map<Integer, List<Placed>> byLane = new HashMap<>();
        long origin = firstOrigin;
        for (int start = 0, end = 0; start < length; start = ++end, origin++) {
            boolean blank = true;
            for (; end < length && chunk[end] != '\n'; end++) {
                blank &= chunk[end] == ' ' || chunk[end] == '\r';
            }
            into.noteGiven(chunk, start, blank ? 0 : end - start);
            try {
                Optional<Placed> found = blank
                        ? Optional.empty()
                        : read(ExportLine.of(JsonTree.parse(chunk, start, end - start)), origin, into);
                found.ifPresent(
                        placed -> byLane.computeIfAbsent(into.laneOf(placed.partition()), _ -> new ArrayList<>())
                                .add(placed));
            } catch (IOException | IllegalArgumentException e) {
                String why = e instanceof JsonProcessingException json
                        ? "it is not JSON: " + json.getOriginalMessage()
                        : e.getMessage();
                throw new ProblemException(describe(origin) + ": " + why, e);
            }
        }
        byLane.forEach((lane, cells) ->
                into.submit(lane, writer -> cells.forEach(it -> writer.stage(it.partition(), it.key(), it.cell()))));
    }

    private Optional<Placed> read(ExportLine line, long origin, Import into) {
        String type = line.text("type");
        switch (type) {
            case "savepoint" -> {
                readHeader(line, origin, into);
                readOutputSizes(line);
                skips.read(line, origin);
                if (ranges != null) {
                    ranges.rulings().read(line, into);
                }
            }
            case Export.EXCERPT ->
                throw new IllegalArgumentException(
                        "this export has only one stage or state, so a job would lose the others; export all of the savepoint");
            case "end" -> {
                unendedExports.decrementAndGet();
                announcedCells.add(line.number("cells"));
            }
            case "range" -> {
                if (ranges != null) {
                    ranges.add(into, line);
                }
            }
            case "value", "entry", "timer" -> {
                cells.increment();
                if (!exported && line.fields().containsKey("offset")) {
                    exported = true;
                }
                StageLayout stage = into.stage(line.text("stage"));
                byte[] key = stage.asStored(
                        keyOf(line, "key", spelling -> spelling.keysOf(stage.stage())),
                        announcedSpelling.orElse(KeySpelling.CANONICAL));
                requireKeyBytes(stage.stage().name(), line, key);
                int partition = stage.partitionOf(key);
                if (into.takes(stage, partition, key)) {
                    Optional<Cell> cell = type.equals("timer")
                            ? readTimer(stage, key, line, origin)
                            : readState(stage, key, type.equals("entry"), line, origin);
                    return cell.map(it -> new Placed(partition, key, it));
                }
            }
            default ->
                throw new IllegalArgumentException(
                        "'" + type + "' is not a type; state is a value, an entry or a timer");
        }
        return Optional.empty();
    }

    private void readHeader(ExportLine line, long origin, Import into) {
        if (line.number("format") != Export.FORMAT) {
            throw new IllegalArgumentException("the export has format " + line.number("format")
                    + ", but this build reads format " + Export.FORMAT);
        }
        if (Objects.equals(line.fields().get("decoded"), false)) {
            throw new IllegalArgumentException(
                    "the export was made without its job's code; export it again with --jar or --job");
        }
        List<JobSchema> own = writersIn(line);
        writers.put(origin, own);
        if (ExportedKeys.asksToSort(line) && !sortsKeys) {
            throw new IllegalArgumentException(
                    "a line with \"sort_keys\" must be the first of the first file, which must not be a pipe");
        }
        exportedSpellings.add(ExportedKeys.spellingIn(line));
        KeyLayouts layouts = ExportedKeys.read(line, own);
        into.job().stages().forEach(stage -> ExportedKeys.requireFollowed(layouts, stage));
        unendedExports.incrementAndGet();
    }

    private static List<JobSchema> writersIn(ExportLine header) {
        return header.fields().get("writers") instanceof List<?> listed
                ? listed.stream().map(ExportFiles::writerOf).toList()
                : List.of();
    }

    private static JobSchema writerOf(@Nullable Object text) {
        try {
            return Export.WRITER.decode(Base64.getDecoder().decode(String.valueOf(text)));
        } catch (RuntimeException e) {
            throw new IllegalArgumentException("its \"writers\" are damaged: " + e.getMessage(), e);
        }
    }

    /** The timers that delete expired state are set afresh, for the state that is really there. */
    private static Optional<Cell> readTimer(StageLayout stage, byte[] key, ExportLine line, long origin) {
        Timer.Domain domain = switch (line.text("domain")) {
            case "event_time" -> Timer.Domain.EVENT_TIME;
            case "processing_time" -> Timer.Domain.PROCESSING_TIME;
            default -> throw new IllegalArgumentException("a timer's domain is event_time or processing_time");
        };
        Timer timer = new Timer(domain, line.number("at"), line.fields().containsKey("tag") ? line.text("tag") : "");
        if (StoredExpiry.isSweep(timer)) {
            return Optional.empty();
        }
        stage.requireCanFire(timer);
        Cell cell = Cell.of(key, timer, origin);
        return Optional.of(
                domain == Timer.Domain.PROCESSING_TIME && line.fields().containsKey("held_from")
                        ? cell.with(new TimerHold(line.number("held_from"), line.number("held_until")))
                        : cell);
    }

    private Optional<Cell> readState(StageLayout stage, byte[] key, boolean isEntry, ExportLine line, long origin) {
        String name = line.text("state");
        Optional<StageLayout.State> held = stage.ofHeldRecords(name);
        if (held.isPresent()) {
            byte[] at = isEntry ? bytesOf(line, "at", Codecs.BYTES) : WHOLE;
            return Optional.of(
                    Cell.of(key, held.get(), at, bytesOf(line, "value", Codecs.BYTES), OptionalLong.empty(), origin));
        }
        Object value = line.fields().get("value");
        boolean isAbandoned = Objects.equals(line.fields().get("abandoned"), true);
        if (isAbandoned && !undeclared.contains(name)) {
            throw new IllegalArgumentException("this cell of '" + name + "' was abandoned. Give --undeclared-state "
                    + name + " to keep it unread, or remove the line");
        }
        boolean isRaw = isAbandoned
                || (!stage.declares(name) && JsonBinder.bytesOf(value).isPresent());
        StageLayout.State state = isRaw ? stage.undeclared(name) : stage.state(name);
        if (isRaw && !stage.declared().isEmpty() && !undeclared.contains(name)) {
            throw new IllegalArgumentException(
                    "stage " + stage.stage().name() + " declares no state '" + name + "'; it has " + stage.declared()
                            + ". If the job keeps that state without declaring it, give --undeclared-state " + name);
        }
        if (sortsKeys && isRaw && isEntry && !isAbandoned) {
            throw new IllegalArgumentException(
                    "the keys of '" + name
                            + "' cannot be sorted while they are only bytes. List that state in keeping(...), and export the savepoint again with that code");
        }
        if (!isRaw && isEntry == state.spec() instanceof ValueSpec<?>) {
            throw new IllegalArgumentException("the state '" + name + "' is " + state.kind() + ", so its type is "
                    + (isEntry ? "value" : "entry"));
        }
        boolean wasCleared = !isEntry
                && state.expiry().isPresent()
                && value == null
                && line.fields().containsKey("value");
        if (wasCleared) {
            return Optional.empty();
        }
        byte[] subKey = switch (state.spec()) {
            case MapSpec<?, ?> map when isEntry -> keyOf(line, "at", spelling -> spelling.applyTo(map.keyCodec()));
            case ListSpec<?> _ -> positionOf(line);
            default -> WHOLE;
        };
        if (PaneSpans.isSpan(state.spec(), subKey)) {
            return Optional.empty();
        }
        byte[] bytes = bytesOf(line, "value", state.valueCodec());
        if (!isRaw
                && (ExactJson.wereGiven(line.fields(), "value", bytes)
                        || ExactJson.wereGiven(line.fields(), "at", subKey))) {
            stage.noteKeptBytes(name);
        }
        return Optional.of(Cell.of(key, state, subKey, bytes, line.optionalNumber("expires"), origin));
    }

    private void readOutputSizes(ExportLine header) {
        if (header.fields().get("outputs") instanceof List<?> outputs) {
            for (Object each : outputs) {
                ExportLine output = ExportLine.of(each);
                long partitions = output.number("partitions");
                if (partitions < 1 || partitions > Integer.MAX_VALUE) {
                    throw new IllegalArgumentException("an output cannot have " + partitions + " partitions");
                }
                List<KeySchemaId> ids = output.objects("key_schemas")
                        .map(schema -> new KeySchemaId(schema.text("subject"), schema.count("id")))
                        .toList();
                outputSizes.merge(
                        output.text("topic"),
                        new Savepoint.OutputSize(output.text("topic"), (int) partitions, ids),
                        BinaryOperator.minBy(Comparator.comparingInt(Savepoint.OutputSize::partitions)));
            }
        }
    }

    private static byte[] positionOf(ExportLine line) {
        long position = line.number("at");
        if (position < 0 || position > Long.MAX_VALUE / 2) {
            throw new IllegalArgumentException("a list has no position " + position);
        }
        return Codecs.LONG.encode(position);
    }

    private void requireKeyBytes(String stage, ExportLine line, byte[] key) {
        if (needingKeyBytes.contains(stage) && !ExactJson.wereGiven(line.fields(), "key", key)) {
            throw new IllegalArgumentException("with --same-key-bytes, stage " + stage
                    + " finds its state by the senders' bytes, which may not be those of the job's codec."
                    + " Give them in base64 as \"key_bytes\", or leave that option out");
        }
    }

    private byte[] keyOf(ExportLine line, String field, Function<KeySpelling, Codec<?>> codecIn) {
        Codec<?> asGiven = codecIn.apply(KeySpelling.AS_GIVEN);
        Codec<?> codec = codecIn.apply(announcedSpelling.orElse(KeySpelling.CANONICAL));
        if (codec.equals(asGiven)) {
            return bytesOf(line, field, codec);
        }
        if (sortsKeys) {
            return ExportedKeys.sorted(asGiven, bytesOf(line, field, asGiven));
        }
        byte[] key = bytesOf(line, field, codec);
        if (announcedSpelling.isEmpty() && !hasSortedUnasked && !Arrays.equals(key, bytesOf(line, field, asGiven))) {
            hasSortedUnasked = true;
        }
        return key;
    }

    private byte[] bytesOf(ExportLine line, String field, Codec<?> codec) {
        return forms.computeIfAbsent(codec, ExactJson::new).read(line.fields(), field);
    }

    private String describe(long origin) {
        return files.get((int) (origin >>> LINE_BITS)) + ":" + (origin & ((1L << LINE_BITS) - 1));
    }
}
