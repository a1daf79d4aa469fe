package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Timer;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.time.KeyedTimer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Each record sets a timer for ten milliseconds after its time, which publishes its own. */
class SavedTimerSkipsTest extends StagedCounts {
    SavedTimerSkipsTest() {
        super(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .eventTime(EventTime.<String>of(Long::parseLong, Duration.ZERO))
                .writing(COUNTS)
                .onTimer((key, timer, context) -> context.emit(COUNTS, key, timer.atMillis()))
                .process((_, _, context) -> context.timers().set(Timer.inEventTime(context.timestampMillis() + 10))));
    }

    @Test
    void theRestoredJobSkipsATimerThatHadYetToFallDue() {
        startOneWorker();
        send("key", "100");
        pass(5);
        byte[] name = new KeyedTimer(Codecs.STRING.encode("key"), Timer.inEventTime(110)).name();
        CallSite site = CallSite.ofTimer(INPUT, new Partition(INPUT, 0), name);
        RemedyAnswer answer = order(new Remedy.SkipRecord(site, false, true));
        assertThat(answer.kind()).as(answer.text()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        SavepointId saved = saveAndLoseTheJob();

        restore(saved, false);
        send("key", "200");
        send("key", "300");
        pass(5);

        assertThat(counts()).containsExactly(210L);
        assertThat(problems()).isEmpty();
    }
}
