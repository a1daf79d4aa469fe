package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Timer;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.ProcessFunction;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Late records wait behind one that blocks a stage with dead letters. */
class LateDeadLettersTest extends StagedCounts {
    LateDeadLettersTest() {
        super(windowed());
    }

    @Test
    void aSkipOfAllThatAreLateKeepsEveryOneInTheDeadLetters() {
        startOneWorker();
        for (String value : List.of("sound", "block", "past", "past", "past", "sound")) {
            send("key", value);
            pass(2);
        }
        CallSite blocked = operator.status().orElseThrow().ranges().stream()
                .flatMap(range -> range.blockedOn().stream())
                .findFirst()
                .orElseThrow();

        RemedyAnswer answer = order(new Remedy.SkipRecord(blocked, true, false, true));

        assertThat(only(REJECTS).extent().end()).isEqualTo(4);
        assertThat(answer.toString()).contains("Every other late record that the stage refuses goes to topic rejects");
        assertThat(problems()).isEmpty();
    }

    /** Passes records on, but turns "past" into a late one, by way of a timer in the past. */
    private static final class Past implements ProcessFunction<String, String, String> {
        @Override
        public void process(String key, String value, Context context, Consumer<String> out) {
            if (value.equals("past")) {
                context.timers().set(Timer.inEventTime(1));
            } else {
                out.accept(value);
            }
        }

        @Override
        public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {
            out.accept("past");
        }
    }

    private static Job windowed() {
        Pipeline pipeline = new Pipeline();
        pipeline.from(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                        .eventTime(EventTime.<String>ofRecords(Duration.ZERO).lateTo("late")))
                .byKey()
                .process("past", new Past())
                .keyBy(_ -> "all", Codecs.STRING, Codecs.STRING)
                .window(Windows.tumbling(Duration.ofDays(1)))
                .reduce("first", (first, next) -> {
                    if (next.equals("block")) {
                        throw new IllegalStateException(next);
                    }
                    return first;
                })
                .inStage(stage -> stage.deadLetters(REJECTS))
                .map(_ -> 1L)
                .to(COUNTS);
        return pipeline.job();
    }
}
