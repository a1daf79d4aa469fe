package dev.tidewater.engine.worker.join;

import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The stages of some kind, and those that send to them directly or through others. Stages and outputs are numbered as in the job. */
public final class StagesOnTheWay {
    private final BitSet numbers = new BitSet();
    private final int[] readers;

    public StagesOnTheWay(Job job, Predicate<Stage<?, ?>> isGoal) {
        List<Stage<?, ?>> stages = job.stages();
        for (int stage = stages.size() - 1; stage >= 0; stage--) {
            if (numbers.get(stage) || isGoal.test(stages.get(stage))) {
                numbers.set(stage);
                job.sendersTo(stages.get(stage)).forEach(sender -> numbers.set(stages.indexOf(sender)));
            }
        }
        this.readers = job.outputs().stream()
                .mapToInt(output -> findReader(stages, output))
                .toArray();
    }

    boolean isEmpty() {
        return numbers.isEmpty();
    }

    public boolean include(int stage) {
        return numbers.get(stage);
    }

    public IntStream stream() {
        return numbers.stream();
    }

    /** The one of them that reads an output, or -1. */
    int readerOf(int output) {
        return readers[output];
    }

    private int findReader(List<Stage<?, ?>> stages, Output<?, ?> output) {
        return numbers.stream()
                .filter(stage -> output.isInternal()
                        && stages.get(stage).isInternal()
                        && stages.get(stage).input().equals(output.topic()))
                .findAny()
                .orElse(-1);
    }
}
