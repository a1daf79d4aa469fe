package dev.tidewater.examples.nexmark;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.ListState;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.CoProcessFunction;
import dev.tidewater.examples.nexmark.Event.Auction;
import dev.tidewater.examples.nexmark.Event.Person;
import dev.tidewater.examples.nexmark.Result.LocalItem;
import java.util.function.Consumer;

/** Pairs each auction with its seller, whichever comes first. A person registers once. */
final class SellerJoin implements CoProcessFunction<Long, Person, Auction, LocalItem> {
    static final ValueSpec<Person> SELLER = new ValueSpec<>("seller", Person.JSON);
    static final ListSpec<Long> EARLY_AUCTIONS = new ListSpec<>("early-auctions", Codecs.LONG);

    @Override
    public void processLeft(Long id, Person person, Context context, Consumer<LocalItem> out) {
        context.state(SELLER).set(person);
        ListState<Long> early = context.state(EARLY_AUCTIONS);
        if (early.size() > 0) {
            early.get().forEach(auction -> out.accept(row(person, auction)));
            early.clear();
        }
    }

    @Override
    public void processRight(Long id, Auction auction, Context context, Consumer<LocalItem> out) {
        Person seller = context.state(SELLER).get();
        if (seller == null) {
            context.state(EARLY_AUCTIONS).add(auction.id());
        } else {
            out.accept(row(seller, auction.id()));
        }
    }

    private static LocalItem row(Person seller, long auction) {
        return new LocalItem(seller.name(), seller.city(), seller.state(), auction);
    }
}
