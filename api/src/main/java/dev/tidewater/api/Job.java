package dev.tidewater.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A keyed function with its input and outputs. Start with {@link #reading}.
 *
 * @param deadLetterTopic where bad records go; without one, a bad record holds its range
 */
public record Job<K, V>(
        String inputTopic,
        Codec<K> keyCodec,
        Codec<V> valueCodec,
        Partitioner partitioner,
        List<Output<?, ?>> outputs,
        @Nullable String deadLetterTopic,
        OnFailure onFailure,
        @Nullable View<K> view,
        @Nullable LongFunction<Map.Entry<K, V>> samples,
        KeyedFunction<K, V> function) {

    public Job {
        outputs = List.copyOf(outputs);
        if (onFailure == OnFailure.DEAD_LETTER && deadLetterTopic == null) {
            throw new IllegalArgumentException("failures go to dead letters, but the job names no topic for them");
        }
    }

    public static <K, V> Builder<K, V> reading(String topic, Codec<K> keyCodec, Codec<V> valueCodec) {
        return new Builder<>(topic, keyCodec, valueCodec);
    }

    /** Every topic that the job writes, dead letters included. */
    public List<String> outputTopics() {
        return Stream.concat(outputs.stream().map(Output::topic), Stream.ofNullable(deadLetterTopic))
                .distinct()
                .toList();
    }

    /** Collects the parts of a job; {@link #process} finishes it. */
    public static final class Builder<K, V> {
        private final String topic;
        private final Codec<K> keyCodec;
        private final Codec<V> valueCodec;
        private final List<Output<?, ?>> outputs = new ArrayList<>();
        private Partitioner partitioner = Partitioner.MURMUR2;
        private OnFailure onFailure = OnFailure.HOLD;
        private @Nullable String deadLetterTopic;
        private @Nullable View<K> view;
        private @Nullable LongFunction<Map.Entry<K, V>> samples;

        private Builder(String topic, Codec<K> keyCodec, Codec<V> valueCodec) {
            this.topic = topic;
            this.keyCodec = keyCodec;
            this.valueCodec = valueCodec;
        }

        public Builder<K, V> partitionedBy(Partitioner partitioner) {
            this.partitioner = partitioner;
            return this;
        }

        public Builder<K, V> writing(Output<?, ?>... outputs) {
            this.outputs.addAll(List.of(outputs));
            return this;
        }

        /** Sends bad records to a topic unchanged, with the headers {@code reason}, {@code partition} and {@code offset}. */
        public Builder<K, V> deadLetters(String topic) {
            this.deadLetterTopic = topic;
            return this;
        }

        public Builder<K, V> onFailure(OnFailure onFailure) {
            this.onFailure = onFailure;
            return this;
        }

        public Builder<K, V> answering(View<K> view) {
            this.view = view;
            return this;
        }

        /**
         * Gives made-up events, numbered 0, 1, 2 and on, that a worker runs against scratch state before it joins. The more
         * they are like real ones, rare kinds included, the less a rescale is felt.
         */
        public Builder<K, V> warmingUpOn(LongFunction<Map.Entry<K, V>> samples) {
            this.samples = samples;
            return this;
        }

        public Job<K, V> process(KeyedFunction<K, V> function) {
            return new Job<>(
                    topic,
                    keyCodec,
                    valueCodec,
                    partitioner,
                    outputs,
                    deadLetterTopic,
                    onFailure,
                    view,
                    samples,
                    function);
        }
    }
}
