package dev.tidewater.engine.port;

import dev.tidewater.engine.wire.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * How far an output had been written. Any later record, of anybody's, gives another mark.
 *
 * @param offsets the sum of its partitions' ends
 */
public record OutputMark(
        @Field(1) String topic,
        @Field(2) TopicId topicId,
        @Field(3) long offsets) {

    /** A topic that does not exist counts as one that has had no records. */
    public static void read(Log log, String topic, Consumer<Result<OutputMark>> then) {
        log.describeTopic(topic, result -> {
            switch (result) {
                case Result.Ok<Log.TopicInfo>(Log.TopicInfo info) -> readEnds(log, topic, info, then);
                case Result.Failed<Log.TopicInfo> failed
                when failed.fault() == Result.Fault.REFUSED ->
                    then.accept(Result.ok(new OutputMark(topic, TopicId.UNKNOWN, 0)));
                case Result.Failed<Log.TopicInfo> failed -> then.accept(Result.failed(failed.fault(), failed.detail()));
            }
        });
    }

    private static void readEnds(Log log, String topic, Log.TopicInfo info, Consumer<Result<OutputMark>> then) {
        List<Result<Log.Extent>> answers = new ArrayList<>();
        for (int index = 0; index < info.partitions(); index++) {
            log.extent(new Partition(topic, index), answer -> {
                answers.add(answer);
                if (answers.size() == info.partitions()) {
                    then.accept(sum(answers).map(offsets -> new OutputMark(topic, info.id(), offsets)));
                }
            });
        }
    }

    private static Result<Long> sum(List<Result<Log.Extent>> answers) {
        long offsets = 0;
        for (Result<Log.Extent> answer : answers) {
            if (!(answer instanceof Result.Ok<Log.Extent>(Log.Extent extent))) {
                return answer.map(Log.Extent::end);
            }
            offsets += extent.end();
        }
        return Result.ok(offsets);
    }
}
