package dev.tidewater.engine.controller.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.TopicUse;
import dev.tidewater.engine.port.memory.MemoryLog;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.worker.migration.ManualLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class SettingsWatchTest {
    private static final String BETWEEN_STAGES = "tidewater.job.to.sums";

    private final ManualLoop loop = new ManualLoop();
    private final Map<String, Result<List<String>>> answers = new HashMap<>();
    private final MemoryLog log = new MemoryLog(loop, 1, _ -> false) {
        @Override
        public void checkSettings(String topic, TopicUse use, Consumer<Result<List<String>>> then) {
            then.accept(answers.getOrDefault(topic, Result.ok(List.of())));
        }
    };
    private final SettingsWatch watch =
            new SettingsWatch(new Ports(loop, log, null, null, null, null, new Random(1)), new Topics("job"));

    @Test
    void aSettingThatIsChangedLaterIsAProblemUntilItIsKnownToBeMended() {
        watch.start(List.of("in", BETWEEN_STAGES));
        assertThat(watch.problems()).isEmpty();

        answer(Result.ok(List.of("cleanup.policy=delete")));
        assertThat(watch.problems()).singleElement().asString().contains(BETWEEN_STAGES, "set cleanup.policy=delete");

        answer(Result.failed(Result.Fault.UNAVAILABLE, "timed out"));
        assertThat(watch.problems()).hasSize(1);

        answer(Result.ok(List.of()));
        assertThat(watch.problems()).isEmpty();
    }

    @Test
    void theUsersOwnTopicsDoNotMakeTheJobUnhealthy() {
        answers.put("in", Result.ok(List.of("unclean.leader.election.enable=false")));
        watch.start(List.of("in"));

        assertThat(watch.problems()).isEmpty();
    }

    private void answer(Result<List<String>> answer) {
        answers.put(BETWEEN_STAGES, answer);
        loop.runFor(Duration.ofSeconds(15).toNanos());
    }
}
