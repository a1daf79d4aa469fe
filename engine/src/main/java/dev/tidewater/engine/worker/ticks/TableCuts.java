package dev.tidewater.engine.worker.ticks;

import dev.tidewater.api.Job;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Moment;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.storage.checkpoint.TableCut;
import dev.tidewater.engine.time.ProgressClock;
import dev.tidewater.engine.time.ticks.AnswerTimes;
import dev.tidewater.engine.time.ticks.EndPoller;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The cuts of the broadcast tables that one term has confirmed itself. It polls only when asked, and all who ask during one poll share the next.
 * It remembers earlier cuts for ranges that stand still. A poll leaves out a table that is out of reach.
 */
public final class TableCuts {
    /** An entry's objects, apart from its ends. */
    private static final int BYTES_PER_ENTRY = 256;

    private static final int BYTES_PER_END = 32;
    private static final int MAX_BYTES = 4 << 20;

    /**
     * What a series of polls found.
     *
     * @param answered when the first of them ended
     * @param known also has, as earlier polls found them, the tables that these left out
     * @param waitedMillis how long Kafka took to answer that poll and the one before, which whoever asked may have had to wait out
     */
    record Found(TableCut cut, Reading answered, TableCut known, long waitedMillis) {
        int bytes() {
            return BYTES_PER_ENTRY
                    + known.tables().stream()
                            .mapToInt(table -> BYTES_PER_END * table.ends().size())
                            .sum();
        }
    }

    private final Loop loop;
    private final ProgressClock clock;
    private final Runnable wake;
    private final List<EndPoller> tables;

    /** By the number of the last poll that found each. */
    private final TreeMap<Long, Found> byPoll = new TreeMap<>();

    private final TreeMap<Long, Found> byMillis = new TreeMap<>();
    private int bytes;
    private long begunPolls;
    private long lastWaitedMillis;
    private boolean isWanted;
    private boolean isBusy;

    TableCuts(Ports ports, AnswerTimes times, Job job, ProgressClock clock, Runnable wake) {
        this.loop = ports.loop();
        this.clock = clock;
        this.wake = wake;
        this.tables = EndPoller.ofTablesOf(job, ports, times);
    }

    /** Has a poll begin after this call, and returns its number. */
    public long askSoon() {
        isWanted = true;
        if (!isBusy) {
            isBusy = true;
            loop.schedule(0, this::poll);
        }
        return begunPolls + 1;
    }

    /** The cut of a poll, or of a later one if that is forgotten. Null until it has ended, which wakes the term. */
    public @Nullable TableCut cutOf(long poll) {
        Found found = foundBy(poll);
        return found == null ? null : found.cut();
    }

    /** The latest that it had confirmed before a time of the {@link ProgressClock}. */
    public TableCut lastBefore(long millis) {
        Map.Entry<Long, Found> entry = byMillis.lowerEntry(millis);
        return entry == null ? TableCut.NONE : entry.getValue().known();
    }

    /** The topics of the tables that it has ever confirmed, and that a cut lacks. */
    List<String> missingFrom(TableCut cut) {
        return byPoll.isEmpty()
                ? List.of()
                : byPoll.lastEntry().getValue().known().tables().stream()
                        .map(TableCut.Table::topic)
                        .filter(topic -> !cut.names(topic))
                        .toList();
    }

    /** Each table as the first poll found it that had it, from a given one on. */
    TableCut firstFrom(long poll) {
        TableCut first = TableCut.NONE;
        for (Found found : byPoll.tailMap(poll).values()) {
            first = first.orElse(found.cut());
            if (first.tables().size() == tables.size()) {
                break;
            }
        }
        return first;
    }

    @Nullable
    Found foundBy(long poll) {
        Map.Entry<Long, Found> entry = byPoll.ceilingEntry(poll);
        return entry == null ? null : entry.getValue();
    }

    private void poll() {
        isWanted = false;
        long poll = ++begunPolls;
        EndPoller.pollCut(tables, cut -> {
            long waitedMillis = EndPoller.waitedMillis(tables);
            remember(poll, cut, lastWaitedMillis + waitedMillis);
            lastWaitedMillis = waitedMillis;
            isBusy = false;
            if (isWanted) {
                askSoon();
            }
            wake.run();
        });
    }

    private void remember(long poll, TableCut cut, long waitedMillis) {
        Map.Entry<Long, Found> last = byPoll.lastEntry();
        if (last != null && last.getValue().cut().equals(cut)) {
            byPoll.put(poll, byPoll.pollLastEntry().getValue());
            return;
        }
        TableCut known = last == null ? cut : cut.orElse(last.getValue().known());
        Found found = new Found(cut, new Reading(clock.nowMillis(), Moment.now(loop)), known, waitedMillis);
        byPoll.put(poll, found);
        byMillis.put(found.answered().progressMillis(), found);
        bytes += found.bytes();
        while (bytes > MAX_BYTES && byPoll.size() > 1) {
            Found oldest = byPoll.pollFirstEntry().getValue();
            byMillis.remove(oldest.answered().progressMillis(), oldest);
            bytes -= oldest.bytes();
        }
    }
}
