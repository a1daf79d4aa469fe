package dev.tidewater.bench.report;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import dev.tidewater.bench.check.Answers;
import dev.tidewater.bench.check.Timeline;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * All that one shard measured, or several together.
 *
 * @param notes what else the scenario has to say, one line each
 */
public record Recording(
        String title, List<Stretch> stretches, List<Second> seconds, Answers answers, List<String> notes) {

    /**
     * The events scheduled in one second of the wall clock. Latencies are in microseconds.
     *
     * @param answered the answers that came in this second, which under a backlog are those of other events
     * @param longestMillis by input partition
     * @param relay the latencies of the relay's probes; empty if it did not run
     */
    public record Second(
            long epochSecond,
            long senderLagMicros,
            long answered,

            @JsonSerialize(using = Packer.class) @JsonDeserialize(using = Unpacker.class)
            Histogram latencies,

            Map<Integer, Integer> longestMillis,

            @JsonSerialize(using = Packer.class) @JsonDeserialize(using = Unpacker.class)
            Histogram relay) {

        public Second {
            // Reports from before there was a relay lack it.
            relay = Objects.requireNonNullElseGet(relay, Timeline::newHistogram);
        }

        Second(
                long epochSecond,
                long senderLagMicros,
                long answered,
                Histogram latencies,
                Map<Integer, Integer> longestMillis) {
            this(epochSecond, senderLagMicros, answered, latencies, longestMillis, Timeline.newHistogram());
        }

        public static Second of(List<Timeline> timelines, long epochSecond) {
            Histogram latencies = Timeline.newHistogram();
            Map<Integer, Integer> longest = new TreeMap<>();
            long lagMicros = 0;
            long answered = 0;
            for (Timeline timeline : timelines) {
                timeline.addTo(latencies, longest, epochSecond);
                answered += timeline.answeredIn(epochSecond);
                lagMicros = Math.max(lagMicros, timeline.senderLagMicros(epochSecond));
            }
            return new Second(epochSecond, lagMicros, answered, latencies, longest);
        }

        public double millisAt(double percentile) {
            return latencies.getValueAtPercentile(percentile) / 1000.0;
        }

        public Second withRelay(Histogram probes) {
            return new Second(epochSecond, senderLagMicros, answered, latencies, longestMillis, probes);
        }

        public boolean hasProbes() {
            return relay.getTotalCount() > 0;
        }

        public double relayMillisAt(double percentile) {
            return relay.getValueAtPercentile(percentile) / 1000.0;
        }

        /** Both as one, under this one's second. */
        public Second plus(Second other) {
            Map<Integer, Integer> longest = new TreeMap<>(longestMillis);
            other.longestMillis.forEach((partition, millis) -> longest.merge(partition, millis, Math::max));
            return new Second(
                    epochSecond,
                    Math.max(senderLagMicros, other.senderLagMicros),
                    answered + other.answered,
                    sum(latencies, other.latencies),
                    longest,
                    sum(relay, other.relay));
        }

        private static Histogram sum(Histogram one, Histogram other) {
            Histogram sum = Timeline.newHistogram();
            sum.add(one);
            sum.add(other);
            return sum;
        }
    }

    /** Joins two shards of a run. The one that gave the commands, and so has the stretches, names the result. */
    public Recording plus(Recording other) {
        if (stretches.isEmpty() && !other.stretches.isEmpty()) {
            return other.plus(this);
        }
        Map<Long, Second> merged = new TreeMap<>();
        Stream.concat(seconds.stream(), other.seconds.stream())
                .forEach(second -> merged.merge(second.epochSecond(), second, Second::plus));
        List<Stretch> joint = stretches.stream()
                .map(stretch ->
                        stretch.withMoreEvents(other.sum(List.of(stretch)).answered()))
                .toList();
        List<String> allNotes =
                Stream.concat(notes.stream(), other.notes.stream()).distinct().toList();
        return new Recording(title, joint, List.copyOf(merged.values()), answers.plus(other.answers), allNotes);
    }

    /**
     * Whether events were sent in every second of these stretches. A backlog is only topped up as answers come, so there
     * a second without any is the engine's doing, and counts against its rate.
     */
    public boolean hasTrafficThroughout(List<Stretch> some) {
        return some.stream().allMatch(stretch -> {
            long busySeconds = secondsOf(stretch)
                    .filter(second -> second.latencies().getTotalCount() > 0)
                    .count();
            return stretch.kind() == Stretch.Kind.BACKLOG ? busySeconds > 0 : busySeconds == stretch.seconds();
        });
    }

    List<Stretch> stretches(Stretch.Kind... kinds) {
        return stretches.stream()
                .filter(stretch -> List.of(kinds).contains(stretch.kind()))
                .toList();
    }

    Stream<Second> secondsOf(Stretch stretch) {
        return seconds.stream()
                .filter(second ->
                        second.epochSecond() >= stretch.fromSecond() && second.epochSecond() < stretch.untilSecond());
    }

    /** The one with the highest p99. */
    Optional<Second> worstSecond(Stretch stretch) {
        return secondsOf(stretch).max(Comparator.comparingDouble(second -> second.millisAt(99)));
    }

    /** Of the stretch's worst second, in milliseconds. */
    double worstP99(Stretch stretch) {
        return worstSecond(stretch).map(second -> second.millisAt(99)).orElse(0.0);
    }

    /** All the events of these stretches as one. */
    Second sum(List<Stretch> some) {
        return some.stream()
                .flatMap(this::secondsOf)
                .reduce(new Second(0, 0, 0, Timeline.newHistogram(), Map.of()), Second::plus);
    }

    static final class Packer extends JsonSerializer<Histogram> {
        @Override
        public void serialize(Histogram histogram, JsonGenerator json, SerializerProvider provider) throws IOException {
            ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
            json.writeBinary(buffer.array(), 0, histogram.encodeIntoCompressedByteBuffer(buffer));
        }
    }

    static final class Unpacker extends JsonDeserializer<Histogram> {
        @Override
        public Histogram deserialize(JsonParser json, DeserializationContext context) throws IOException {
            try {
                return Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(json.getBinaryValue()), 0);
            } catch (DataFormatException e) {
                throw new IOException("a histogram is damaged", e);
            }
        }
    }
}
