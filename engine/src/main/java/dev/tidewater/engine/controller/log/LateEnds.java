package dev.tidewater.engine.controller.log;

import dev.tidewater.engine.journal.output.SequenceEnd;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.wire.Field;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Partitions of one output that have answered for a term, and that a batch of it may reach yet. There is one for every worker and
 * partition, so they are logged in columns, at about a tenth of the size of a {@link LoggedTails.Unchecked} each.
 */
public record LateEnds(
        @Field(1) Shared shared,
        @Field(2) List<Long> indexes,
        @Field(3) List<Long> sequences,
        @Field(4) List<Long> floorOffsets,
        @Field(5) List<Long> floorEpochs) {
    /** What they have in common. */
    public record Shared(
            @Field(1) Term term,
            @Field(2) String worker,
            @Field(3) long producerId,
            @Field(4) long sinceMillis,
            @Field(5) String topic,
            @Field(6) TopicId floorTopicId) {}

    public static List<LateEnds> pack(Collection<LoggedTails.Unchecked> all) {
        return all.stream()
                .collect(Collectors.groupingBy(
                        LateEnds::sharedOf,
                        LinkedHashMap::new,
                        Collectors.mapping(LoggedTails.Unchecked::end, Collectors.toList())))
                .entrySet()
                .stream()
                .map(group -> new LateEnds(
                        group.getKey(),
                        column(group.getValue(), end -> (long) end.partition().index()),
                        column(group.getValue(), SequenceEnd::sequence),
                        column(group.getValue(), end -> end.floor().offset()),
                        column(group.getValue(), end -> (long) end.floor().leaderEpoch())))
                .toList();
    }

    public Stream<LoggedTails.Unchecked> unpack() {
        return IntStream.range(0, indexes.size())
                .mapToObj(row -> new SequenceEnd(
                        new Partition(shared.topic(), indexes.get(row).intValue()),
                        shared.producerId(),
                        sequences.get(row),
                        new Position(
                                shared.floorTopicId(),
                                floorOffsets.get(row),
                                floorEpochs.get(row).intValue())))
                .map(end -> new LoggedTails.Unchecked(shared.term(), shared.worker(), end, shared.sinceMillis(), true));
    }

    private static Shared sharedOf(LoggedTails.Unchecked unchecked) {
        SequenceEnd end = unchecked.end();
        return new Shared(
                unchecked.term(),
                unchecked.worker(),
                end.producerId(),
                unchecked.lateSinceMillis(),
                end.partition().topic(),
                end.floor().topicId());
    }

    private static List<Long> column(List<SequenceEnd> ends, Function<SequenceEnd, Long> value) {
        return ends.stream().map(value).toList();
    }
}
