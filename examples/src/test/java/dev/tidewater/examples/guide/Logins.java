package dev.tidewater.examples.guide;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Service;
import dev.tidewater.api.ServiceException;
import java.time.Duration;

final class Logins {
    static final Output<String, String> OUT = Output.appends("countries", Codecs.STRING, Codecs.STRING);

    private Logins() {}

    static Job job(Service.Handler<String, String> lookUp) {
        Service<String, String> country = Service.<String, String>of("country", lookUp)
                .readOnly()
                .withTimeout(Duration.ofMillis(200))
                .withMaxInFlight(500);
        return Job.reading("logins", Codecs.STRING, Codecs.STRING).writing(OUT).process((user, address, context) -> {
            try {
                context.emit(OUT, user, context.call(country, address));
            } catch (ServiceException e) {
                context.emit(OUT, user, "unknown");
            }
        });
    }
}
