package dev.tidewater.engine.controller.log;

import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.storage.schema.CodecExample;
import dev.tidewater.engine.storage.schema.Compatibility;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.storage.schema.Lookups;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.stream.Stream;

/** The open terms by their schema. Comparing schemas is slow, and a fleet of any size has only one or two. */
final class SchemaIndex {
    private final MemberIndex<JobSchema> bySchema =
            new MemberIndex<>(member -> member.code().schema());
    private final MemberIndex<List<CodecExample>> byExamples =
            new MemberIndex<>(member -> member.code().examples());
    private final MemberIndex<Optional<Lookups>> byLookups =
            new MemberIndex<>(member -> member.code().lookups());
    private final Set<Term> outdated = new HashSet<>();
    private List<JobSchema> writers = List.of();

    void add(Member member) {
        JobSchema schema = member.code().schema();
        SortedSet<Term> alike = bySchema.with(schema);
        boolean isOutdated = alike.isEmpty() ? !canRead(schema) : isOutdated(alike.first());
        bySchema.add(member);
        byExamples.add(member);
        byLookups.add(member);
        if (isOutdated) {
            outdated.add(member.term());
        }
    }

    void remove(Member member) {
        bySchema.remove(member);
        byExamples.remove(member);
        byLookups.remove(member);
        outdated.remove(member.term());
    }

    /** Sets the schemas whose state a term has to be able to read. */
    void setWriters(List<JobSchema> newWriters) {
        writers = newWriters;
        outdated.clear();
        bySchema.forEach((schema, terms) -> {
            if (!canRead(schema)) {
                outdated.addAll(terms);
            }
        });
    }

    boolean isOutdated(Term term) {
        return outdated.contains(term);
    }

    /** Oldest first. */
    Stream<Term> oldestOfEach() {
        return bySchema.oldestOfEach();
    }

    /** Oldest first. */
    Stream<Term> oldestWithEachExamples() {
        return byExamples.oldestOfEach();
    }

    /** Oldest first. */
    Stream<Term> oldestWithEachLookups() {
        return byLookups.oldestOfEach();
    }

    SortedSet<Term> withUnknownLookups() {
        return byLookups.with(Optional.empty());
    }

    private boolean canRead(JobSchema reader) {
        return Compatibility.ofState(reader, writers).isEmpty();
    }
}
