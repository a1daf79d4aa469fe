package dev.tidewater.adapters.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A trim waits for idle followers to fetch, so a broker takes only a few a second if they come one by one. */
class TrimsIT {
    private static final int JOURNALS = 150;
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    @Test
    void aLargeFleetsJournalsAreAllTrimmedInOneRound(@TempDir Path directory) throws Exception {
        try (KafkaFixture kafka = new KafkaFixture(directory, 3)) {
            String topic = kafka.createTopic(JOURNALS);
            List<Partition> journals = IntStream.range(0, JOURNALS)
                    .mapToObj(index -> new Partition(topic, index))
                    .toList();
            for (Partition journal : journals) {
                Awaitility.await()
                        .pollInSameThread()
                        .pollDelay(Duration.ZERO)
                        .atMost(PATIENCE)
                        .until(() -> kafka.<Long>call(then -> kafka.log.append(journal, new byte[1], then))
                                instanceof Result.Ok);
            }

            List<Result<Result.Done>> answers = new CopyOnWriteArrayList<>();
            kafka.loop.execute(() -> journals.forEach(journal -> kafka.log.trim(journal, 1, answers::add)));
            Awaitility.await().atMost(PATIENCE).until(() -> answers.size() == JOURNALS);

            assertThat(answers).containsOnly(Answers.DONE);
            assertThat(kafka.<Log.Extent>call(then -> kafka.log.extent(journals.getLast(), then))
                            .map(Log.Extent::start))
                    .isEqualTo(Result.ok(1L));
        }
    }
}
