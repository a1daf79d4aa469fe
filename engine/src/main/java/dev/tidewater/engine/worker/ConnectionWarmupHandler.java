package dev.tidewater.engine.worker;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.worker.term.TermContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Before a move, makes one round trip over each path that the move will need. It changes nothing that a term holds. */
final class ConnectionWarmupHandler {
    private final TermContext termContext;
    private final JobTopology layout;

    ConnectionWarmupHandler(TermContext termContext, JobTopology layout) {
        this.termContext = termContext;
        this.layout = layout;
    }

    void serve(Request.BeforeMove request, Consumer<Response> reply) {
        switch (request) {
            case Request.Prepare prepare -> prepare(prepare, reply);
            case Request.Greet(Address newOwner) -> {
                termContext.ports().network().connect(newOwner);
                reply.accept(new Response.Ready());
            }
        }
    }

    /** A path that fails counts as tried: the move has other ways. */
    private void prepare(Request.Prepare prepare, Consumer<Response> reply) {
        List<Partition> partitions =
                prepare.ranges().stream().flatMap(this::partitionsOf).distinct().toList();
        List<Object> answers = new ArrayList<>();
        Consumer<Object> count = answer -> {
            answers.add(answer);
            if (answers.size() == partitions.size() + prepare.sources().size()) {
                reply.accept(new Response.Ready());
            }
        };
        partitions.forEach(partition -> termContext.ports().log().estimateExtent(partition, count::accept));
        for (Address source : prepare.sources()) {
            termContext.ports().network().connect(source);
            termContext
                    .exchange()
                    .call(
                            source,
                            termContext.instance(),
                            new Request.Greet(termContext.exchange().address()),
                            Response.Ready.class,
                            termContext.settings().introductionTimeout(),
                            count::accept);
        }
    }

    /** An output that is keyed and partitioned like the input has the same number. For any other, this finds its leaders. */
    private Stream<Partition> partitionsOf(Range range) {
        int index = layout.ids().indexOf(range.partition());
        return Stream.concat(
                Stream.of(layout.locate(range.partition())),
                layout.outputs().stream().map(output -> new Partition(output.name(), index % output.partitions())));
    }
}
