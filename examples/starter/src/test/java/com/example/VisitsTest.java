package com.example;

import static java.util.Map.entry;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidewater.api.Codecs;
import dev.tidewater.testkit.Disruption;
import dev.tidewater.testkit.Input;
import dev.tidewater.testkit.JobHarness;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class VisitsTest {
    @ParameterizedTest
    @EnumSource
    void countsAfreshInEachVisit(Disruption disruption) {
        JobHarness harness = JobHarness.start(() -> new Visits().jobWith(Map.of("length", "1h")), disruption);
        Input<String, String> clicks = harness.input("clicks", Codecs.STRING, Codecs.STRING);

        clicks.send("ann", "/").send("ann", "/cart");
        harness.advance(Duration.ofHours(1));
        clicks.send("ann", "/");

        assertEquals(
                List.of(entry("ann", "1 /"), entry("ann", "2 /cart"), entry("ann", "left after 2"), entry("ann", "1 /")),
                harness.take("visits", Codecs.STRING, Codecs.STRING));
        assertEquals(new Visits.Visit(1, "/"), harness.state("clicks", "ann", Visits.VISIT));
    }
}
