package dev.tidewater.engine.worker.ticks;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.time.ticks.Tick;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the ticks that were written around the arrival of one record. A partition's end rises along the topic, so it bisects by offsets and
 * needs no clock. It first takes growing steps from where the last search ended, or from the topic's end, so the next record of a backlog
 * costs one page, and the first record of a week's backlog a few dozen.
 *
 * <p>Ticks that are out of order, as a paused controller's, can lead it to other pages than the best. Those are still true, and give a wider window.
 */
final class TickSearch {
    /** Stands for the topic's last page. */
    static final long FROM_THE_END = Long.MAX_VALUE;

    /** @param page where the next search may as well begin */
    record Found(List<Tick> ticks, long page) {}

    private final TickPages pages;
    private final Predicate<Tick> isSought;
    private final long fromMillis;
    private final Consumer<Found> then;
    private boolean isExtentFresh;
    private boolean readsEveryPage;

    /** No tick up to the first of these pages has the record, and the second is the first known to have one. */
    private long lacking;

    private long having;
    private long stride;

    private TickSearch(TickPages pages, Predicate<Tick> isSought, long fromMillis, Consumer<Found> then) {
        this.pages = pages;
        this.isSought = isSought;
        this.fromMillis = fromMillis;
        this.then = then;
    }

    /**
     * Answers once, and at once if all the pages that it needs are at hand.
     *
     * @param fromMillis earlier ticks are void
     */
    static void run(
            TickPages pages,
            Partition partition,
            long offset,
            int leaderEpoch,
            long fromMillis,
            long fromPage,
            Consumer<Found> then) {
        findFirst(pages, tick -> tick.has(partition, offset, leaderEpoch), fromMillis, fromPage, then);
    }

    /** The same for any test that all ticks pass from some place on. */
    static void findFirst(
            TickPages pages, Predicate<Tick> isSought, long fromMillis, long fromPage, Consumer<Found> then) {
        TickSearch search = new TickSearch(pages, isSought, fromMillis, then);
        if (fromPage == FROM_THE_END) {
            search.beginAfresh();
        } else {
            search.begin(pages.firstPage(), fromPage);
        }
    }

    /** Finds the nearest ticks that {@linkplain Tick#follows follow} one with the record. They may be on the page after the first such. */
    static void findFollowers(
            TickPages pages,
            Partition partition,
            long offset,
            int leaderEpoch,
            long fromMillis,
            long fromPage,
            Consumer<List<Tick>> then) {
        run(pages, partition, offset, leaderEpoch, fromMillis, fromPage, near -> {
            Consumer<List<Tick>> withNextPage = next -> {
                List<Tick> ticks =
                        Stream.concat(near.ticks().stream(), next.stream()).toList();
                // The first that has the record may be the last of its page, and of its writer's life.
                List<Tick> having = ticks.stream()
                        .filter(tick -> tick.has(partition, offset, leaderEpoch))
                        .toList();
                then.accept(ticks.stream()
                        .filter(tick -> having.stream().anyMatch(tick::follows))
                        .toList());
            };
            if (near.page() < pages.lastPage()) {
                pages.page(near.page() + 1, withNextPage);
            } else {
                withNextPage.accept(List.of());
            }
        });
    }

    /** Finds the first ticks from a page on that pass a test. It skips no page with ticks, since later ones may fail it again. */
    static void findNext(
            TickPages pages, Predicate<Tick> isSought, long fromMillis, long firstPage, Consumer<Found> then) {
        TickSearch search = new TickSearch(pages, isSought, fromMillis, then);
        search.isExtentFresh = true;
        search.readsEveryPage = true;
        pages.refresh(() -> search.begin(firstPage, firstPage));
    }

    private void beginAfresh() {
        isExtentFresh = true;
        pages.refresh(() -> begin(pages.firstPage(), FROM_THE_END));
    }

    private void begin(long firstPage, long fromPage) {
        lacking = firstPage - 1;
        having = pages.lastPage() + 1;
        stride = 1;
        probe(fromPage);
    }

    private void probe(long wish) {
        if (having - lacking <= 1) {
            onBoundary();
            return;
        }
        long page = Math.clamp(wish, lacking + 1, having - 1);
        pages.page(page, ticks -> {
            boolean has = ticks.stream().filter(this::counts).anyMatch(isSought);
            having = has ? page : having;
            lacking = has ? lacking : page;
            stride = readsEveryPage && !ticks.isEmpty() ? 1 : stride;
            long step = Math.min(stride, (having - lacking) / 2);
            stride = Math.min(2 * stride, Integer.MAX_VALUE);
            probe(has ? page - step : page + step);
        });
    }

    private boolean counts(Tick tick) {
        return tick.askedMillis() >= fromMillis;
    }

    private void onBoundary() {
        if (having > pages.lastPage() && !isExtentFresh) {
            beginAfresh();
            return;
        }
        long last = Math.min(having, pages.lastPage());
        collect(Math.max(pages.firstPage(), last - 1), last, new ArrayList<>());
    }

    private void collect(long page, long last, List<Tick> found) {
        if (page > last) {
            then.accept(new Found(found, last < pages.firstPage() ? FROM_THE_END : last));
            return;
        }
        pages.page(page, ticks -> {
            ticks.stream().filter(this::counts).forEach(found::add);
            collect(page + 1, last, found);
        });
    }
}
