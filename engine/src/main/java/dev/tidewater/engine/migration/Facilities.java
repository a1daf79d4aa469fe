package dev.tidewater.engine.migration;

import dev.tidewater.engine.lineage.RunLoads;
import dev.tidewater.engine.lineage.RunShelf;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.Admission;
import dev.tidewater.engine.protocol.Exchange;
import dev.tidewater.engine.protocol.Layout;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.Tally;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.state.Memory;

/** What all the ranges of one term share. */
public record Facilities(
        Ports ports,
        Settings settings,
        String instance,
        Admission admission,
        Exchange exchange,
        Memory memory,
        RunShelf shelf,
        RunLoads runLoads,
        JournalReplay replay,
        SpanBudget spans,
        Pacer pacer,
        Tally tally) {

    public static Facilities open(
            Ports ports, Settings settings, Topics topics, Layout layout, Admission admission, Exchange exchange) {
        RunShelf shelf = new RunShelf(ports, settings, layout.instance(), admission.term());
        return new Facilities(
                ports,
                settings,
                layout.instance(),
                admission,
                exchange,
                new Memory(settings.cacheBytes()),
                shelf,
                new RunLoads(ports, shelf.files()),
                new JournalReplay(ports, topics, admission.journalId()),
                new SpanBudget(settings),
                new Pacer(ports.loop(), settings),
                new Tally());
    }
}
