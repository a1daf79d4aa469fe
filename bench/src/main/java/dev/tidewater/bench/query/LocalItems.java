package dev.tidewater.bench.query;

import dev.tidewater.bench.query.AuctionSite.Auction;
import dev.tidewater.bench.query.AuctionSite.Person;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** NEXMark's query 3: the auctions in category 10 whose sellers live in Oregon, Idaho or California. */
public final class LocalItems implements Query {
    private static final Set<String> LOCAL = Set.of("OR", "ID", "CA");

    private final AuctionSite site;
    private final Map<Long, Person> sellers = new HashMap<>();
    private final Map<Long, List<Long>> unmatched = new HashMap<>();
    private long unmatchedCount;

    record Item(String name, String city, String state, long auction) {}

    public LocalItems(AuctionSite site) {
        this.site = site;
    }

    @Override
    public List<String> inputs() {
        return List.of(AuctionSite.PERSONS, AuctionSite.AUCTIONS);
    }

    @Override
    public String output() {
        return "nexmark-q3";
    }

    @Override
    public Class<? extends Record> resultType() {
        return Item.class;
    }

    @Override
    public long historyEvents() {
        return site.historyEvents();
    }

    @Override
    public Row event(long number) {
        return site.personOrAuction(number);
    }

    @Override
    public void apply(Row event, int partition, Consumer<Row> due) {
        if (event.value() instanceof Person person && LOCAL.contains(person.state())) {
            sellers.put(person.id(), person);
            List<Long> early = unmatched.remove(person.id());
            if (early != null) {
                unmatchedCount -= early.size();
                early.forEach(auction -> due.accept(row(person, auction)));
            }
        } else if (event.value() instanceof Auction auction && auction.category() == 10) {
            Person seller = sellers.get(auction.seller());
            if (seller != null) {
                due.accept(row(seller, auction.id()));
            } else {
                unmatched
                        .computeIfAbsent(auction.seller(), _ -> new ArrayList<>())
                        .add(auction.id());
                unmatchedCount++;
            }
        }
    }

    @Override
    public long liveEntries() {
        return sellers.size() + unmatchedCount;
    }

    private Row row(Person seller, long auction) {
        return new Row(output(), seller.id(), new Item(seller.name(), seller.city(), seller.state(), auction));
    }
}
