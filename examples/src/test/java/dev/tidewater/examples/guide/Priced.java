package dev.tidewater.examples.guide;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Counter;
import dev.tidewater.api.Gauge;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Resource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The snippets of docs/writing-jobs.md on metrics and resources. */
final class Priced {
    static final Output<String, Long> CHARGES = Output.appends("charges", Codecs.STRING, Codecs.LONG);

    static final Counter CHARGED = Counter.of("charged_cents", "What has been charged.");
    static final Gauge PRICE = Gauge.of("price_cents", "The price in use.");

    private Priced() {}

    static final class PriceList implements Resource {
        private final Path file;
        long cents;

        PriceList(Path file) {
            this.file = file;
        }

        @Override
        public void open() throws IOException {
            cents = Long.parseLong(Files.readString(file).strip());
        }
    }

    static Job job(Path file) {
        PriceList prices = new PriceList(file);
        return Job.reading("usage", Codecs.STRING, Codecs.LONG)
                .writing(CHARGES)
                .process((meter, units, context) -> {
                    context.emit(CHARGES, meter, units * prices.cents);
                    context.count(CHARGED, units * prices.cents);
                    context.set(PRICE, (double) prices.cents);
                })
                .using(prices);
    }
}
