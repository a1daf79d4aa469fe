package dev.tidewater.verify.sim.fleet;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Network;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.PackedLayers;
import dev.tidewater.engine.storage.checkpoint.Restatement;
import dev.tidewater.engine.storage.checkpoint.SstName;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.verify.sim.cluster.Machine;
import java.lang.reflect.RecordComponent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Has the controllers hear of, and list, so many more files of 128 MiB in each partition. No simulation could hold terabytes, and what
 * they cost a leader is in their names. Workers never hear of these files, so no move copies them.
 */
final class DeepState {
    private static final long FILE_BYTES = 128L << 20;

    /** Their writers are terms that will never begin, so they are never collected. */
    private static final long FIRST_WRITER = 1_000_000_000;

    private static final ClassValue<RecordComponent[]> FIELDS = new ClassValue<>() {
        @Override
        protected RecordComponent[] computeValue(Class<?> type) {
            return type.getRecordComponents();
        }
    };

    private final int filesPerPartition;
    private final NavigableMap<String, Long> sizes = new TreeMap<>();
    private final Map<Range, List<SstView>> layers = new HashMap<>();
    private String instance = "";

    DeepState(int filesPerPartition) {
        this.filesPerPartition = filesPerPartition;
    }

    void onCreated(String jobInstance) {
        instance = jobInstance;
    }

    Ports around(Machine machine, Ports ports) {
        if (filesPerPartition == 0) {
            return ports;
        }
        Ports edited = ports.withNetwork(Spy.on(Network.class, ports.network(), (call, arguments) -> {
            if (call.equals("send")) {
                arguments[2] = edit((byte[]) arguments[2]);
            }
        }));
        return machine.workerId() != null
                ? edited
                : edited.withStore(Spy.onAnswers(ObjectStore.class, ports.store(), this::list));
    }

    @SuppressWarnings("unchecked") // That is what the call returns.
    private Object list(String call, Object[] arguments, Object answer) {
        if (!call.equals("sizes")) {
            return answer;
        }
        String prefix = (String) arguments[0];
        SortedMap<String, Long> all = new TreeMap<>(sizes.subMap(prefix, prefix + Character.MAX_VALUE));
        all.putAll((Map<String, Long>) answer);
        return all;
    }

    private byte[] edit(byte[] bytes) {
        return switch (Message.FORMAT.decode(bytes)) {
            case Message.Heartbeat beat -> {
                Report report = beat.report();
                Restatement own = report.restatement();
                List<Checkpoint> deep =
                        own.checkpoints().stream().map(this::deepened).toList();
                yield Message.FORMAT.encode(
                        with(beat, "report", with(report, "restatement", with(own, "checkpoints", deep))));
            }
            case Message.LostRuns notice ->
                Message.FORMAT.encode(with(
                        notice,
                        "seen",
                        notice.seen().stream().map(this::asItWas).toList()));
            default -> bytes;
        };
    }

    private Checkpoint deepened(Checkpoint checkpoint) {
        List<SstView> more = layers.computeIfAbsent(checkpoint.range(), this::makeUp);
        return withLayers(checkpoint, Stream.concat(checkpoint.layers().stream(), more.stream()));
    }

    private Checkpoint asItWas(Checkpoint checkpoint) {
        return withLayers(
                checkpoint,
                checkpoint.layers().stream()
                        .filter(layer -> !sizes.containsKey(layer.run().name())));
    }

    private static Checkpoint withLayers(Checkpoint checkpoint, Stream<SstView> layers) {
        return checkpoint.withLineage(PackedLayers.of(layers.toList()), checkpoint.spans(), checkpoint.wayBack());
    }

    private List<SstView> makeUp(Range range) {
        return IntStream.range(0, filesPerPartition)
                .mapToObj(index -> new SstFile(
                        new SstName(instance, new Term(FIRST_WRITER + range.partition()), index).scattered(),
                        FILE_BYTES,
                        4096,
                        new Slice(startOf(index), startOf(index + 1)),
                        ColumnFamily.ENTRIES,
                        FILE_BYTES / 16,
                        0))
                .filter(file -> file.slice().overlaps(range.slice()))
                .map(file -> {
                    sizes.put(file.name(), file.size());
                    return new SstView(file, file.slice().intersect(range.slice()));
                })
                .toList();
    }

    private int startOf(int file) {
        return (int) ((long) Keys.HASH_LIMIT * file / filesPerPartition);
    }

    /** A copy of a record with another value in one field. */
    @SuppressWarnings("unchecked") // It is made by the record's own constructor.
    private static <T extends Record> T with(T record, String field, Object value) {
        try {
            RecordComponent[] fields = FIELDS.get(record.getClass());
            Object[] values = new Object[fields.length];
            for (int i = 0; i < fields.length; i++) {
                values[i] = fields[i].getName().equals(field)
                        ? value
                        : fields[i].getAccessor().invoke(record);
            }
            Class<?>[] types = Stream.of(fields).map(RecordComponent::getType).toArray(Class<?>[]::new);
            return (T) record.getClass().getConstructor(types).newInstance(values);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }
}
