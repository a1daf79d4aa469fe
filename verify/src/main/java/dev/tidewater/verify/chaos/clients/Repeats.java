package dev.tidewater.verify.chaos.clients;

import static java.util.stream.Collectors.toSet;

import dev.tidewater.verify.chaos.record.Entry;
import dev.tidewater.verify.chaos.record.Recorder;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Picks out the records of outputs that are the same as one of some earlier ones, and files them as repeats. */
public final class Repeats implements Predicate<ConsumerRecord<String, String>> {
    private final Set<List<?>> earlier;
    private final Recorder recorder;

    public Repeats(List<ConsumerRecord<String, String>> earlier, Recorder recorder) {
        this.earlier = earlier.stream().map(Repeats::contentOf).collect(toSet());
        this.recorder = recorder;
    }

    /** Each may come once more. A third copy is left for the checks to find. */
    @Override
    public boolean test(ConsumerRecord<String, String> record) {
        boolean isRepeat = earlier.remove(contentOf(record));
        if (isRepeat) {
            recorder.add(new Entry.Repeat(record.topic(), record.partition(), record.offset()));
        }
        return isRepeat;
    }

    private static List<?> contentOf(ConsumerRecord<String, String> record) {
        return Arrays.asList(
                Follower.partitionOf(record), record.key(), record.value(), Follower.header(record, "offset"));
    }
}
