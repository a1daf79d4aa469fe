package dev.tidewater.engine.controller.starts;

import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Until;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Turns an {@link EndOrder} into offsets. It changes nothing. */
public record EndSurvey(Ports ports, Job job, InputSurvey survey, EndOrder order, Consumer<String> onRefused) {
    /** @param areLatest whether the offsets are the topic's own ends */
    private record Ends(List<Long> offsets, boolean areLatest, List<Integer> leaderEpochs) {}

    public void find(Consumer<Until> then) {
        // A table comes last, so that it has every change that came before an event which the job will read.
        List<String> topics = EndOrder.sourcesOf(job)
                .map(Stage::input)
                .distinct()
                .sorted(Comparator.comparing(
                        topic -> EndOrder.readersOf(job, topic).allMatch(stage -> Until.loadsRows(job, stage))))
                .toList();
        findEach(topics, new ArrayList<>(), then);
    }

    private void findEach(List<String> topics, List<Until.TopicEnd> found, Consumer<Until> then) {
        if (found.size() == topics.size()) {
            then.accept(new Until(order.given(), order.millis(), List.copyOf(found), false));
            return;
        }
        String topic = topics.get(found.size());
        findCompactionLag(
                topic,
                lagMillis -> findIn(topic, ends -> {
                    found.add(new Until.TopicEnd(
                            topic,
                            ends.offsets(),
                            lagMillis.map(millis -> ends.areLatest() ? millis : 0),
                            ends.leaderEpochs()));
                    findEach(topics, found, then);
                }));
    }

    /** It is empty unless a stage relies on each key's latest record. A setting that the job may not read counts as 0. */
    private void findCompactionLag(String topic, Consumer<Optional<Long>> then) {
        if (EndOrder.readersOf(job, topic).noneMatch(Until::reliesOnLatestRecords)) {
            then.accept(Optional.empty());
            return;
        }
        survey.<Long>askEach(
                1,
                (_, answer) -> ports.log()
                        .findCompactionLag(
                                topic,
                                result -> answer.accept(
                                        result instanceof Result.Failed<Long> failed
                                                        && failed.fault() != Result.Fault.UNAVAILABLE
                                                ? Result.ok(0L)
                                                : result)),
                lags -> then.accept(Optional.of(lags.getFirst())));
    }

    private void findIn(String topic, Consumer<Ends> then) {
        Log log = ports.log();
        survey.<Log.TopicInfo>askEach(1, (_, answer) -> log.describeTopic(topic, answer), infos -> {
            List<Partition> partitions = IntStream.range(0, infos.getFirst().partitions())
                    .mapToObj(index ->
                            new Partition(topic, index, infos.getFirst().id()))
                    .toList();
            survey.<Log.Extent>askEach(
                    partitions.size(),
                    (index, answer) -> log.extent(partitions.get(index), answer),
                    extents -> unlessGrown(partitions, extents, then));
        });
    }

    /** The job will never hear of a further partition, so none may have had a record before these ends. */
    private void unlessGrown(List<Partition> partitions, List<Log.Extent> extents, Consumer<Ends> then) {
        String topic = partitions.getFirst().topic();
        Partition next = new Partition(topic, partitions.size());
        survey.<Boolean>askEach(1, (_, answer) -> ports.log().isAnnounced(next, answer), hasGrown -> {
            if (hasGrown.getFirst()) {
                findIn(topic, then);
            } else {
                unlessCutBack(partitions, extents, then);
            }
        });
    }

    /** The epochs must be those of logs that still have all before these ends. */
    private void unlessCutBack(List<Partition> partitions, List<Log.Extent> extents, Consumer<Ends> then) {
        String topic = partitions.getFirst().topic();
        List<Long> latest = extents.stream().map(Log.Extent::end).toList();
        survey.<Position>askEach(
                partitions.size(),
                (index, answer) -> ports.log().confirmPosition(partitions.get(index), answer),
                positions -> {
                    if (IntStream.range(0, latest.size())
                            .anyMatch(i -> positions.get(i).offset() < latest.get(i))) {
                        findIn(topic, then);
                        return;
                    }
                    List<Integer> epochs =
                            positions.stream().map(Position::leaderEpoch).toList();
                    lower(
                            latest,
                            limitsOf(topic),
                            partitions,
                            extents,
                            ends -> then.accept(new Ends(ends, ends.equals(latest), epochs)));
                });
    }

    /** {@code latest} is no limit: unlike a start, an end lies behind an open transaction, and the job waits for that. */
    private List<StartAt> limitsOf(String topic) {
        Optional<StartAt> byStamps = order.millis()
                .filter(_ -> EndOrder.readersOf(job, topic).anyMatch(stage -> order.isCutByStamps(job, stage)))
                .map(StartAt.Time::new);
        return Stream.concat(order.offsetsOf(job, topic).stream(), byStamps.stream())
                .filter(limit -> !(limit instanceof StartAt.Latest))
                .toList();
    }

    private void lower(
            List<Long> ends,
            List<StartAt> limits,
            List<Partition> partitions,
            List<Log.Extent> extents,
            Consumer<List<Long>> then) {
        if (limits.isEmpty()) {
            then.accept(ends);
            return;
        }
        survey.resolve(
                limits.getFirst(),
                partitions,
                extents,
                why -> onRefused.accept(why.replace("--start", "--until")),
                offsets -> lower(
                        IntStream.range(0, ends.size())
                                .mapToObj(index -> Math.min(ends.get(index), offsets.get(index)))
                                .toList(),
                        limits.subList(1, limits.size()),
                        partitions,
                        extents,
                        then));
    }
}
