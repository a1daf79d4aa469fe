package dev.tidewater.examples.nexmark;

import dev.tidewater.api.Output;
import dev.tidewater.examples.nexmark.Event.Auction;
import dev.tidewater.examples.nexmark.Event.Bid;
import dev.tidewater.examples.nexmark.Event.Person;
import dev.tidewater.examples.nexmark.Result.HotItem;
import dev.tidewater.examples.nexmark.Result.LocalItem;
import dev.tidewater.examples.nexmark.Result.NewSeller;
import dev.tidewater.examples.nexmark.Result.Visit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The right answers for a finished log, by plain loops over all of it. It shares no logic with the jobs. */
public final class Batch {
    private final Timing timing;
    private final long untilMillis;
    private final List<Person> persons = new ArrayList<>();
    private final List<Auction> auctions = new ArrayList<>();
    private final List<Bid> bids = new ArrayList<>();
    private final List<Event> late = new ArrayList<>();

    /**
     * @param partitions the events of each partition of each topic, in order
     * @param untilMillis windows that end later are left out, since the job is still waiting for them
     */
    public Batch(Collection<List<Event>> partitions, Timing timing, long untilMillis) {
        this.timing = timing;
        this.untilMillis = untilMillis;
        for (List<Event> partition : partitions) {
            long newest = Long.MIN_VALUE;
            for (Event event : partition) {
                newest = Math.max(newest, event.time());
                if (newest - event.time() > timing.lateness().toMillis()) {
                    late.add(event);
                } else if (event instanceof Person person) {
                    persons.add(person);
                } else if (event instanceof Auction auction) {
                    auctions.add(auction);
                } else {
                    bids.add((Bid) event);
                }
            }
        }
    }

    public List<Event> late() {
        return List.copyOf(late);
    }

    /** The rows of each query, in no particular order. */
    public Map<Output<Long, ? extends Result>, List<? extends Result>> answers() {
        return Map.of(Result.Q3, localItems(), Result.Q5, hotItems(), Result.Q8, newSellers(), Result.Q11, visits());
    }

    private List<LocalItem> localItems() {
        Map<Long, List<Person>> byId = persons.stream().collect(Collectors.groupingBy(Person::id));
        List<LocalItem> rows = new ArrayList<>();
        for (Auction auction : auctions) {
            for (Person seller : byId.getOrDefault(auction.seller(), List.of())) {
                if (auction.category() == 10 && List.of("OR", "ID", "CA").contains(seller.state())) {
                    rows.add(new LocalItem(seller.name(), seller.city(), seller.state(), auction.id()));
                }
            }
        }
        return rows;
    }

    private List<HotItem> hotItems() {
        long size = timing.window().toMillis();
        long slide = timing.slide().toMillis();
        Map<Long, Map<Long, Long>> countsByEnd = new HashMap<>();
        for (Bid bid : bids) {
            for (long start = Math.floorDiv(bid.time(), slide) * slide; start + size > bid.time(); start -= slide) {
                countsByEnd
                        .computeIfAbsent(start + size, end -> new HashMap<>())
                        .merge(bid.auction(), 1L, Long::sum);
            }
        }
        List<HotItem> rows = new ArrayList<>();
        countsByEnd.forEach((end, counts) -> {
            long most = Collections.max(counts.values());
            counts.forEach((auction, count) -> {
                if (count == most && end <= untilMillis) {
                    rows.add(new HotItem(end, auction, count));
                }
            });
        });
        return rows;
    }

    private List<NewSeller> newSellers() {
        long size = timing.window().toMillis();
        Map<Long, List<Auction>> bySeller = auctions.stream().collect(Collectors.groupingBy(Auction::seller));
        List<NewSeller> rows = new ArrayList<>();
        for (Person person : persons) {
            long start = Math.floorDiv(person.time(), size) * size;
            boolean sells = bySeller.getOrDefault(person.id(), List.of()).stream()
                    .anyMatch(auction -> start <= auction.time() && auction.time() < start + size);
            if (sells && start + size <= untilMillis) {
                rows.add(new NewSeller(person.id(), person.name(), start));
            }
        }
        return rows;
    }

    private List<Visit> visits() {
        long gap = timing.gap().toMillis();
        List<Visit> rows = new ArrayList<>();
        bids.stream().collect(Collectors.groupingBy(Bid::bidder)).forEach((bidder, own) -> {
            long[] times = own.stream().mapToLong(Bid::time).sorted().toArray();
            int first = 0;
            for (int i = 0; i < times.length; i++) {
                if (i + 1 == times.length || times[i + 1] - times[i] >= gap) {
                    rows.add(new Visit(bidder, i + 1 - first, times[first], times[i] + gap));
                    first = i + 1;
                }
            }
        });
        rows.removeIf(visit -> visit.end() > untilMillis);
        return rows;
    }
}
