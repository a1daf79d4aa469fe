package dev.tidewater.engine.controller.log;

import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.wire.Field;
import dev.tidewater.engine.wire.WireFormat;
import java.util.List;
import java.util.LongSummaryStatistics;

/**
 * An object in the store with the {@link LateEnds} of many terms, which the control log had no room for.
 *
 * @param terms those that are still watched there. The file may have others
 * @param firstMillis all of its partitions had nothing too much at this time
 * @param lastMillis they are asked until a stamp from before this time is too old to be taken
 */
public record LateFile(
        @Field(1) String name,
        @Field(2) List<Term> terms,
        @Field(3) List<String> topics,
        @Field(4) long firstMillis,
        @Field(5) long lastMillis) {

    /** What the object holds. */
    public record Content(@Field(1) List<LateEnds> ends) {
        public static final WireFormat<Content> FORMAT = new WireFormat<>(Content.class, 1);
    }

    /** For some ends, of which there must be at least one. */
    public static LateFile of(String name, List<Term> terms, List<LateEnds> ends) {
        LongSummaryStatistics since =
                ends.stream().mapToLong(each -> each.shared().sinceMillis()).summaryStatistics();
        List<String> topics =
                ends.stream().map(each -> each.shared().topic()).distinct().toList();
        return new LateFile(name, terms, topics, since.getMin(), since.getMax());
    }

    LateFile without(Term term) {
        List<Term> others = terms.stream().filter(other -> !other.equals(term)).toList();
        return new LateFile(name, others, topics, firstMillis, lastMillis);
    }
}
