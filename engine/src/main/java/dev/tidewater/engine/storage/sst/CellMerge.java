package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.PageRow;
import dev.tidewater.engine.storage.cell.RangeDeletions;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Gives the newest cell or deletion of each name among some sources, in order. It can be used again once it has ended.
 *
 * <p>The leading source stays out of the heap. State mostly grows at one end, so a source leads for long stretches, in
 * which a cell costs one comparison.
 */
final class CellMerge {
    private final PriorityQueue<CellSource> waiting = new PriorityQueue<>(CellMerge::compare);
    private final RangeDeletions deletions = new RangeDeletions();
    private @Nullable CellSource leader;
    private boolean mayShadow;

    /** Starts on another key. */
    void begin() {
        deletions.clear();
    }

    /** Starts on another key, with sources that each stand on their first group of it. */
    void begin(List<? extends CellSource> sources) throws IOException {
        begin();
        for (CellSource source : sources) {
            source.enterGroup();
            if (source.nextCell()) {
                add(source);
            }
        }
    }

    /** Adds a source that stands on a cell. Any range deletions from there on are taken from it first. */
    void add(CellSource source) throws IOException {
        while (RangeDeletions.isOne(source.cell)) {
            deletions.add(source.cell, source.age);
            if (!source.nextCell()) {
                return;
            }
        }
        waiting.add(source);
    }

    /** Those of all its sources. They have been applied to the older sources' cells. */
    RangeDeletions deletions() {
        return deletions;
    }

    /** The next cell, valid until the next call; or null at the end. */
    @Nullable
    CellReader next() throws IOException {
        CellReader cell = nextNewest();
        while (cell != null && !deletions.isEmpty() && isDeleted(cell, age())) {
            cell = nextNewest();
        }
        return cell;
    }

    /** Whether {@link #next} last gave a cell. */
    boolean hasCell() {
        return leader != null;
    }

    /** That of the source whose cell it gave last. */
    int age() {
        return Objects.requireNonNull(leader).age;
    }

    /** A quick way over a stretch that only one source has. The cell that it last gave must be the writer's last. */
    void addFollowing(PageRow out, byte[] bound, int maxSize) {
        if (isLeaderAlone()) {
            out.addFollowing(Objects.requireNonNull(leader).cell, endOfLead(bound), maxSize);
        }
    }

    /** The same for a writer. */
    void addFollowing(CellWriter out, int maxSize) {
        if (isLeaderAlone()) {
            out.addFollowing(Objects.requireNonNull(leader).cell, endOfLead(CellNames.LAST), maxSize);
        }
    }

    private boolean isLeaderAlone() {
        return !mayShadow && deletions.isEmpty();
    }

    private byte[] endOfLead(byte[] bound) {
        return waiting.isEmpty()
                ? bound
                : CellNames.earlier(bound, waiting.element().cell.copyName());
    }

    private boolean isDeleted(CellReader cell, int age) {
        RangeDeletions.Stretch deletion = deletions.covering(cell.copyName());
        return deletion != null && deletion.age() < age;
    }

    private @Nullable CellReader nextNewest() throws IOException {
        if (leader != null) {
            if (mayShadow) {
                skipShadowedBy(leader.cell);
            }
            if (leader.nextCell()) {
                if (waiting.isEmpty() || leader.cell.compareTo(waiting.element().cell) < 0) {
                    mayShadow = false;
                    return leader.cell;
                }
                waiting.add(leader);
            }
        }
        leader = waiting.poll();
        mayShadow = true;
        return leader == null ? null : leader.cell;
    }

    private void skipShadowedBy(CellReader winner) throws IOException {
        while (!waiting.isEmpty() && waiting.element().cell.compareTo(winner) == 0) {
            CellSource older = waiting.remove();
            if (older.nextCell()) {
                waiting.add(older);
            }
        }
    }

    private static int compare(CellSource left, CellSource right) {
        int order = left.cell.compareTo(right.cell);
        return order != 0 ? order : Integer.compare(left.age, right.age);
    }
}
