package dev.tidewater.engine.controller.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.journal.output.SequenceEnd;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.wire.WireFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoggedTailsTest {
    private static final int PARTITIONS = 1_000;

    @Test
    void theLateEndsOfAWideFleetFitInARestatementAndMakeRoomWhenTheyGo() {
        LoggedTails tails = new LoggedTails();
        int terms = 0;
        while (tails.hasRoomForLate(PARTITIONS)) {
            List<LateEnds> late = LateEnds.pack(endsOf(new Term(++terms)));
            tails.apply(new ControlEvent.TailsLeft(List.of(), List.of(), List.of(), List.of(), late, List.of()));
        }

        WireFormat<LoggedTails.Restated> format = new WireFormat<>(LoggedTails.Restated.class, 1);
        assertThat(terms).isEqualTo(262);
        assertThat(format.encode(tails.restate()).length).isLessThan(Log.MAX_APPEND_BYTES / 4);
        assertThat(LoggedTails.of(tails.restate()).lateOf(new Term(7)))
                .containsExactlyInAnyOrderElementsOf(endsOf(new Term(7)));

        tails.apply(ControlEvent.TailsLeft.ofNoLongerLate(new Term(7)));
        assertThat(tails.hasRoomForLate(PARTITIONS)).isTrue();
    }

    private static List<LoggedTails.Unchecked> endsOf(Term term) {
        return IntStream.range(0, PARTITIONS)
                .mapToObj(index -> new SequenceEnd(
                        new Partition("usage", index),
                        term.number(),
                        1_000_000L * index,
                        index % 9 == 0 ? Position.BEGINNING : new Position(new TopicId(1, 2), 1L << 33, 40)))
                .map(end -> new LoggedTails.Unchecked(term, "w" + term.number(), end, 1_800_000_000_000L, true))
                .toList();
    }
}
