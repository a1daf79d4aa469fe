package dev.tidewater.verify.sim.ports;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.RoundTrip;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Weather;
import dev.tidewater.verify.sim.world.World;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** One process's ways to the brokers. It times them from the weather, and so changes the course of no run. */
final class SimLinks {
    private final World world;
    private final SimKafka kafka;
    private final String host;
    private final long[] answeredNanos = new long[SimKafka.BROKERS];

    SimLinks(World world, SimKafka kafka, String host) {
        this.world = world;
        this.kafka = kafka;
        this.host = host;
        Arrays.fill(answeredNanos, world.timeline().now());
    }

    void carry(Partition partition, Runnable request) {
        long nanos = world.weather().slowness().linkNanos(host, SimKafka.brokerOf(partition));
        if (nanos == 0) {
            request.run();
        } else if (nanos < World.LONGEST_DELAY_NANOS) {
            world.timeline().after(nanos, request);
        }
    }

    List<RoundTrip> time() {
        return IntStream.range(0, SimKafka.BROKERS)
                .mapToObj(broker -> new RoundTrip("b" + broker + ":9092", tripNanos(broker) / Timeline.MILLIS))
                .toList();
    }

    private long tripNanos(int broker) {
        Weather weather = world.weather();
        long linkNanos = weather.slowness().linkNanos(host, broker);
        boolean answers = linkNanos < World.LONGEST_DELAY_NANOS
                && kafka.broker(broker).answers()
                && weather.connects(host, Weather.KAFKA)
                && weather.connects(Weather.KAFKA, host);
        if (!answers) {
            return world.timeline().now() - answeredNanos[broker];
        }
        answeredNanos[broker] = world.timeline().now();
        return linkNanos + 2 * weather.slowness().distanceNanos();
    }
}
