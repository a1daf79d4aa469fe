package dev.tidewater.engine.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.storage.checkpoint.Span;
import java.util.List;
import org.junit.jupiter.api.Test;

class GarbageCollectorTest {
    @Test
    void aSpanInAJournalThatOnlyALaterLeaderKnowsIsPassedOver() {
        long[] keepFrom = {50, 50};

        GarbageCollector.spare(List.of(span(2, 5), span(0, 70), span(1, 20)), keepFrom);

        assertThat(keepFrom).containsExactly(50, 20);
    }

    private static Span span(int journal, long seekOffset) {
        return new Span(new Term(1), new Epoch(1), Slice.ALL, journal, seekOffset, 1, 1);
    }
}
