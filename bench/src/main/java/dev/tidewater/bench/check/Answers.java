package dev.tidewater.bench.check;

import java.util.List;
import java.util.stream.Stream;

/**
 * The verdict on a run.
 *
 * @param failedReads HTTP reads that got no answer, which is allowed
 * @param examples the first few of the wrong answers
 */
public record Answers(long events, long badRecords, long reads, long failedReads, long wrong, List<String> examples) {
    public Answers plus(Answers other) {
        return new Answers(
                events + other.events,
                badRecords + other.badRecords,
                reads + other.reads,
                failedReads + other.failedReads,
                wrong + other.wrong,
                Stream.concat(examples.stream(), other.examples.stream()).toList());
    }
}
