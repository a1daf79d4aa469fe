package dev.tidewater.engine.storage.checkpoint;

import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.wire.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;

/**
 * A version of a job's broadcast tables, named by where their partitions ended. It says nothing of a table that it lacks.
 *
 * <p>The ends are high watermarks, so they may lie inside an open transaction.
 */
public record TableCut(@Field(1) List<Table> tables) {
    public static final TableCut NONE = new TableCut(List.of());

    /** @param ends one for each partition that the topic had */
    public record Table(
            @Field(1) String topic,
            @Field(2) TopicId topicId,
            @Field(3) List<Long> ends) {

        /** A partition that was added later had no records. */
        public long endOf(int partition) {
            return partition < ends.size() ? ends.get(partition) : 0;
        }

        private boolean includes(Table other) {
            for (int partition = 0; partition < other.ends.size(); partition++) {
                if (other.endOf(partition) > endOf(partition)) {
                    return false;
                }
            }
            return true;
        }

        private Table merge(Table other, LongBinaryOperator choose) {
            return new Table(
                    topic,
                    topicId,
                    IntStream.range(0, Math.max(ends.size(), other.ends.size()))
                            .mapToObj(index -> choose.applyAsLong(endOf(index), other.endOf(index)))
                            .toList());
        }
    }

    /** Empty also if the cut is of an earlier or a later topic of this name. */
    public Optional<Table> find(String topic, TopicId topicId) {
        for (Table table : tables) {
            if (table.topic.equals(topic) && !table.topicId.contradicts(topicId)) {
                return Optional.of(table);
            }
        }
        return Optional.empty();
    }

    /** Whether it has a topic of this name. */
    public boolean names(String topic) {
        return find(topic, TopicId.UNKNOWN).isPresent();
    }

    /** Whether it has every change that another has. */
    public boolean includes(TableCut other) {
        for (Table its : other.tables) {
            Optional<Table> own = find(its.topic, its.topicId);
            if (own.isEmpty() || !own.get().includes(its)) {
                return false;
            }
        }
        return true;
    }

    /** Without the tables that another lacks. */
    public TableCut onlyTablesOf(TableCut other) {
        List<Table> common = tables.stream()
                .filter(own -> other.find(own.topic, own.topicId).isPresent())
                .toList();
        return common.size() == tables.size() ? this : new TableCut(common);
    }

    /** The lower end of each partition. Where the two name different topics of one name, this one's counts. */
    public TableCut earlierOf(TableCut other) {
        return merge(other, Math::min);
    }

    /** The higher end of each partition. Where the two name different topics of one name, this one's counts. */
    public TableCut laterOf(TableCut other) {
        return merge(other, Math::max);
    }

    /** This, with the other's ends for the tables that it lacks. */
    public TableCut orElse(TableCut other) {
        return merge(other, (own, _) -> own);
    }

    private TableCut merge(TableCut other, LongBinaryOperator choose) {
        if (other.tables.isEmpty() || equals(other)) {
            return this;
        }
        List<Table> merged = new ArrayList<>();
        for (Table own : tables) {
            merged.add(other.find(own.topic, own.topicId)
                    .map(its -> own.merge(its, choose))
                    .orElse(own));
        }
        for (Table its : other.tables) {
            if (!names(its.topic)) {
                merged.add(its);
            }
        }
        return new TableCut(List.copyOf(merged));
    }
}
