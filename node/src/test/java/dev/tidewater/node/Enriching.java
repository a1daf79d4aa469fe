package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.Output;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.Service;
import dev.tidewater.api.ValueSpec;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Numbers each key's events, and looks each up over HTTP. An event's value is the address of the server. */
public final class Enriching implements JobProvider {
    /** The events of such keys look up inside {@code synchronized}, as a cache that is written in haste does. */
    static final String CACHING = "caching";

    private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Codecs.LONG);
    private static final Output<String, String> ENRICHED = Output.appends("enriched", Codecs.STRING, Codecs.STRING);
    private static final Service<String, String> LOOKUP =
            Service.of("lookup", Enriching::get).withMaxInFlight(200);

    static {
        System.setProperty("http.maxConnections", "200");
    }

    @Override
    public String name() {
        return "enriching";
    }

    @Override
    public boolean allowsWarmUp() {
        return true;
    }

    @Override
    public Job job(Parameters parameters) {
        Map<String, String> cache = new ConcurrentHashMap<>();
        return Job.reading("events", Codecs.STRING, Codecs.STRING)
                .writing(ENRICHED)
                .process((key, server, context) -> {
                    long count = context.state(COUNT).orElse(0L) + 1;
                    context.state(COUNT).set(count);
                    String url = server + "/" + key + "/" + count;
                    String answer = key.startsWith(CACHING)
                            ? cache.computeIfAbsent(url, _ -> context.call(LOOKUP, url))
                            : context.call(LOOKUP, url);
                    context.emit(ENRICHED, key, answer);
                });
    }

    private static String get(String url) throws IOException {
        try (InputStream body = URI.create(url).toURL().openStream()) {
            return new String(body.readAllBytes(), UTF_8);
        }
    }
}
