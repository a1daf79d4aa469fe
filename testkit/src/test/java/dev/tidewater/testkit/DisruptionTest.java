package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.Output;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Faulty jobs that pass while nothing happens to them. */
class DisruptionTest {
    private static final Output<String, Long> COUNTS = Output.appends("counts", Codecs.STRING, Codecs.LONG);

    private static final class CountingInAField implements KeyedFunction<String, String> {
        private final Map<String, Long> counts = new HashMap<>();

        @Override
        public void process(String user, String page, Context context) {
            context.emit(COUNTS, user, counts.merge(user, 1L, Long::sum));
        }
    }

    @Test
    void aMoveOrACrashExposesStateInFields() {
        assertThat(run(CountingInAField::new, Disruption.NONE)).containsExactly(1L, 2L, 3L);
        assertThat(run(CountingInAField::new, Disruption.MOVE)).containsExactly(1L, 1L, 1L);
        assertThat(run(CountingInAField::new, Disruption.CRASH)).containsExactly(1L, 1L, 1L);
    }

    @Test
    void aCrashExposesEffectsOutsideTheContext() {
        List<String> mailed = new ArrayList<>();
        KeyedFunction<String, String> mailing = (user, page, context) -> mailed.add(page);

        run(() -> mailing, Disruption.NONE);
        assertThat(mailed).containsExactly("a", "b", "c");

        mailed.clear();
        run(() -> mailing, Disruption.CRASH);
        assertThat(mailed).containsExactly("a", "a", "b", "b", "c", "c");
    }

    private static List<Long> run(Supplier<KeyedFunction<String, String>> functions, Disruption disruption) {
        JobHarness harness = JobHarness.start(
                () -> Job.reading("clicks", Codecs.STRING, Codecs.STRING)
                        .writing(COUNTS)
                        .process(functions.get()),
                disruption);
        harness.input("clicks", Codecs.STRING, Codecs.STRING)
                .send("ann", "a")
                .send("ann", "b")
                .send("ann", "c");
        return harness.take(COUNTS).stream().map(Map.Entry::getValue).toList();
    }
}
