package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.Remedy;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The input loses its tail, and the table changes twice before an operator has it read on from where the loss began. */
class RewoundLookupsTest extends StagedPrices {
    RewoundLookupsTest() {
        super(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .readingBroadcast(PRICES)
                .writing(COUNTS)
                .process((key, _, context) ->
                        context.emit(COUNTS, key, priceOf(context.rows(PRICES).get(key)))));
    }

    @Test
    void anEventThatTookALostOffsetSeesTheRowOfItsTime() {
        use("key");
        pass(30);
        price("key", "2");
        use("key");
        use("key");
        pass(30);
        only(INPUT).truncate(3);
        pass(30);
        price("key", "3");
        use("key");
        pass(30);
        price("key", "4");
        pass(30);
        order(new Remedy.ResetInput("", false, List.of(new InputState.Position(0, 3))));
        pass(30);

        assertThat(problems()).isEmpty();
        assertThat(laterResults()).containsExactly(1L, 2L, 2L, 3L);
    }
}
