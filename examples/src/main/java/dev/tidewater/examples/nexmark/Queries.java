package dev.tidewater.examples.nexmark;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Either;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Windowed;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.codecs.JsonCodec;
import dev.tidewater.examples.nexmark.Event.Auction;
import dev.tidewater.examples.nexmark.Event.Bid;
import dev.tidewater.examples.nexmark.Event.Person;
import dev.tidewater.examples.nexmark.Result.HotItem;
import dev.tidewater.examples.nexmark.Result.NewSeller;
import dev.tidewater.examples.nexmark.Result.Visit;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The queries, any of which can be added to one pipeline. They share its sources. */
final class Queries {
    private static final Set<String> LOCAL_STATES = Set.of("OR", "ID", "CA");
    private static final int LOCAL_CATEGORY = 10;

    private final Pipeline pipeline = new Pipeline();
    private final Timing timing;
    private @Nullable Flow<Long, Person> persons;
    private @Nullable Flow<Long, Auction> auctions;
    private @Nullable Flow<Long, Bid> bids;

    Queries(Timing timing) {
        this.timing = timing;
    }

    Job job() {
        return pipeline.job();
    }

    /** Query 3: a join without a window. */
    Queries localItems() {
        KeyedFlow<Long, Auction> bySeller = auctions()
                .filter(auction -> auction.category() == LOCAL_CATEGORY)
                .keyBy(Auction::seller, Codecs.LONG, Auction.JSON);
        persons()
                .filter(person -> LOCAL_STATES.contains(person.state()))
                .keyBy(Person::id, Codecs.LONG, Person.JSON)
                .connect(bySeller)
                .process("q3-sellers", new SellerJoin())
                .inStage(stage -> stage.keeping(SellerJoin.SELLER, SellerJoin.EARLY_AUCTIONS))
                .to(Result.Q3);
        return this;
    }

    /** Query 5: sliding windows by auction, and then the greatest of each window's counts. */
    Queries hotItems() {
        bids().byKey()
                .window(Windows.sliding(timing.window(), timing.slide()))
                .aggregate("q5-counts", Aggregate.count())
                .map(count -> new Leaders(count.endMillis(), count.value(), List.of(count.key())))
                .keyBy(Leaders::windowEnd, Codecs.LONG, Leaders.CODEC)
                .window(Windows.tumbling(timing.slide()))
                .reduce("q5-leaders", Leaders::best)
                .map(Windowed::value)
                .flatMap(Leaders::rows)
                .to(Result.Q5, HotItem::auction);
        return this;
    }

    /** Query 8: tumbling windows over two topics. */
    Queries newSellers() {
        KeyedFlow<Long, Long> sellers = auctions().map(Auction::seller).keyBy(id -> id, Codecs.LONG, Codecs.LONG);
        persons()
                .keyBy(Person::id, Codecs.LONG, Person.JSON)
                .connect(sellers)
                .window(Windows.tumbling(timing.window()))
                .aggregate("q8-newcomers", Aggregate.of(Newcomer.JSON, () -> new Newcomer(null, false), Newcomer::with))
                .flatMap(Newcomer::rows)
                .to(Result.Q8);
        return this;
    }

    /** Query 11: sessions, under another key than the topic's. */
    Queries visits() {
        bids().map(Bid::bidder)
                .keyBy(id -> id, Codecs.LONG, Codecs.LONG)
                .window(Windows.session(timing.gap()))
                .aggregate("q11-sessions", Aggregate.count())
                .map(session -> new Visit(session.key(), session.value(), session.startMillis(), session.endMillis()))
                .to(Result.Q11);
        return this;
    }

    private Flow<Long, Person> persons() {
        persons = persons == null ? source(Event.PERSONS, Person.JSON) : persons;
        return persons;
    }

    private Flow<Long, Auction> auctions() {
        auctions = auctions == null ? source(Event.AUCTIONS, Auction.JSON) : auctions;
        return auctions;
    }

    private Flow<Long, Bid> bids() {
        bids = bids == null ? source(Event.BIDS, Bid.JSON) : bids;
        return bids;
    }

    private <E extends Event> Flow<Long, E> source(String topic, Codec<E> codec) {
        return pipeline.from(Job.reading(topic, DecimalCodec.ID, codec)
                .eventTime(EventTime.<E>of(Event::time, timing.lateness())
                        .allowingFutureTimes()
                        .lateTo(Nexmark.LATE))
                .deadLetters(Nexmark.REJECTS));
    }

    /** What one window has seen of one person. */
    record Newcomer(@Nullable String name, boolean sells) {
        static final Codec<Newcomer> JSON = JsonCodec.of(Newcomer.class);

        Newcomer with(Either<Person, Long> event) {
            return event.fold(person -> new Newcomer(person.name(), sells), seller -> new Newcomer(name, true));
        }

        static List<NewSeller> rows(Windowed<Long, Newcomer> window) {
            String name = window.value().name();
            return name != null && window.value().sells()
                    ? List.of(new NewSeller(window.key(), name, window.startMillis()))
                    : List.of();
        }
    }
}
