package dev.tidewater.node.state;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.tidewater.api.spi.KeyLayout;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;

/**
 * The confirmed skips that had yet to take effect, as a field of an export's first line. Each names its topic, since it holds
 * wherever in that topic the import starts, and in no other. Thread-safe.
 */
final class ExportedSkips {
    private static final String SKIPS = "skips";

    private record Placed(Savepoint.Skip skip, String topic, Optional<TopicId> topicId) {
        boolean isOf(Savepoint.Input input, Predicate<String> goesOn) {
            if (skip.timer().isPresent()) {
                // Only then does the stage surely have the partitions that it had.
                String ownTopic = KeyLayout.topicOf(skip.stage());
                return input.stage().equals(skip.stage())
                        && topic.equals(ownTopic) == input.topic().equals(ownTopic)
                        && goesOn.test(input.stage());
            }
            // The import may have given the stage a front, or taken that away.
            if (!List.of(skip.stage(), KeyLayout.frontOf(skip.stage())).contains(input.stage())
                    && !KeyLayout.frontOf(input.stage()).equals(skip.stage())) {
                return false;
            }
            if (topicId.isPresent() && input.topicId().isPresent()) {
                return topicId.equals(input.topicId());
            }
            return topic.equals(input.topic()) && goesOn.test(input.stage());
        }

        Savepoint.Skip in(Savepoint.Input input) {
            return new Savepoint.Skip(
                    input.stage(), skip.partition(), skip.offset(), skip.deadLetter(), skip.force(), skip.timer());
        }
    }

    /** By the origin of their export's first line, so that all shards have them in one order. */
    private final Map<Long, List<Placed>> skips = new ConcurrentSkipListMap<>();

    static void write(Savepoint savepoint, JsonGenerator out) throws IOException {
        if (savepoint.skips().isEmpty()) {
            return;
        }
        out.writeArrayFieldStart(SKIPS);
        for (Savepoint.Skip skip : savepoint.skips()) {
            for (Savepoint.Input input : savepoint.inputs()) {
                if (input.stage().equals(skip.stage())) {
                    write(skip, input, out);
                }
            }
        }
        out.writeEndArray();
    }

    private static void write(Savepoint.Skip skip, Savepoint.Input input, JsonGenerator out) throws IOException {
        out.writeStartObject();
        out.writeStringField("stage", skip.stage());
        out.writeStringField("topic", input.topic());
        if (input.topicId().isPresent()) {
            out.writeStringField("topic_id", input.topicId().get().toString());
        }
        out.writeNumberField("partition", skip.partition());
        out.writeNumberField("offset", skip.offset());
        if (skip.timer().isPresent()) {
            out.writeStringField("timer", skip.timer().get());
        }
        out.writeBooleanField("dead_letter", skip.deadLetter());
        out.writeBooleanField("force", skip.force());
        out.writeEndObject();
    }

    void read(ExportLine header, long origin) {
        skips.put(origin, header.objects(SKIPS).map(ExportedSkips::skipIn).toList());
    }

    /** @param goesOn whether the stage of a name starts at the export's offsets */
    List<Savepoint.Skip> in(List<Savepoint.Input> inputs, Predicate<String> goesOn) {
        return skips.values().stream()
                .flatMap(List::stream)
                .flatMap(placed -> inputs.stream()
                        .filter(input -> placed.isOf(input, goesOn))
                        .map(placed::in))
                .toList();
    }

    private static Placed skipIn(ExportLine line) {
        return new Placed(
                new Savepoint.Skip(
                        line.text("stage"),
                        line.count("partition"),
                        line.number("offset"),
                        line.optionalFlag("dead_letter").orElse(false),
                        line.optionalFlag("force").orElse(false),
                        line.optionalText("timer")),
                line.text("topic"),
                ExportedRanges.topicIdIn(line));
    }
}
