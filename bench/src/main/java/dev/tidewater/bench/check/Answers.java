package dev.tidewater.bench.check;

import java.util.List;
import java.util.stream.Stream;

/**
 * The verdict on a run.
 *
 * @param failedReads HTTP reads that got no answer, which is allowed
 * @param unfinished how many of the wrong ones had only not come yet, when a run broke off
 * @param examples the first few of the wrong answers
 */
public record Answers(
        long events,
        long badRecords,
        long reads,
        long failedReads,
        long wrong,
        long unfinished,
        List<String> examples) {
    /** For a run that came to its end, in which an answer that is missing is lost. */
    public Answers asFinal() {
        return new Answers(events, badRecords, reads, failedReads, wrong, 0, examples);
    }

    public Answers plus(Answers other) {
        return new Answers(
                events + other.events,
                badRecords + other.badRecords,
                reads + other.reads,
                failedReads + other.failedReads,
                wrong + other.wrong,
                unfinished + other.unfinished,
                Stream.concat(examples.stream(), other.examples.stream()).toList());
    }
}
