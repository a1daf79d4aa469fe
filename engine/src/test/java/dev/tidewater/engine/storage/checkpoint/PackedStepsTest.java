package dev.tidewater.engine.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.time.TurnMarks;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PackedStepsTest {
    private static final List<TurnStep> OF_EVERY_KIND = List.of(
            new TurnStep(Long.MIN_VALUE, Turn.NONE),
            new TurnStep(-5, new Turn(10, cut(1, 2))),
            new TurnStep(7, new Turn(9, cut(1, 300))),
            new TurnStep(8, new Turn(11, cut(0, 300), Optional.of(cut(4, 400)))),
            new TurnStep(9, new Turn(12, cut(2, 300, 1), Optional.of(cut(4, 400)))),
            new TurnStep(Long.MAX_VALUE, new Turn(Long.MAX_VALUE, TableCut.NONE)));

    @Test
    void everyKindOfStepComesBackAsItWas() {
        byte[] sent = TurnMarks.Steps.FORMAT.encode(new TurnMarks.Steps(PackedSteps.of(OF_EVERY_KIND)));

        assertThat(TurnMarks.Steps.FORMAT.decode(sent).steps())
                .isInstanceOf(PackedSteps.class)
                .containsExactlyElementsOf(OF_EVERY_KIND);
    }

    /** Savepoints have them, so these bytes must never change. */
    @Test
    void storedStepsStayReadable() {
        assertThat(HexFormat.of().formatHex(((PackedSteps) PackedSteps.of(OF_EVERY_KIND)).bytes()))
                .isEqualTo(
                        "06ffffffffffffffffff01ffffffffffffffffff010100f6ffffffffffffffff01ebffffffffffffffff01001f010900130d0b0a06707269"
                                + "6365731309011102001d11010200000090be800c0018010102d40400000204010101000101010802c8010002020021010900130d0b0a"
                                + "067072696365731309011102001d1902ac020100000067d354e2010100ecffffffffffffffff01e6ffffffffffffffff01000a0109"
                                + "00130000dfe0ce5700");
    }

    @Test
    void aStepOfABusyTableTakesUnderTenBytes() {
        List<TurnStep> steps = LongStream.range(0, 1_000)
                .mapToObj(i -> new TurnStep(100 * i, new Turn(100 * i, cut(5, 10 * i, 7))))
                .toList();

        assertThat(((PackedSteps) PackedSteps.of(steps)).bytes()).hasSizeLessThan(10_000);
    }

    @Test
    void theUnionOfAPackedListAndAPlainOneIsPacked() {
        List<TurnStep> union = PackedSteps.unionOf(
                List.of(OF_EVERY_KIND.subList(0, 4), PackedSteps.of(OF_EVERY_KIND.subList(2, OF_EVERY_KIND.size()))));

        assertThat(union).isInstanceOf(PackedSteps.class).containsExactlyElementsOf(OF_EVERY_KIND);
    }

    private static TableCut cut(long... ends) {
        return new TableCut(List.of(new TableCut.Table(
                "prices", new TopicId(1, 2), LongStream.of(ends).boxed().toList())));
    }
}
