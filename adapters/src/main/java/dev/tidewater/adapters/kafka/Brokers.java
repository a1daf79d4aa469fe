package dev.tidewater.adapters.kafka;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.apache.kafka.common.message.MetadataResponseData;

/** The cluster's members, and which of them to ask when any will do. */
final class Brokers {
    /** In a larger cluster a worker talks to few of the brokers on most lanes, so it waits to see which. */
    private static final int MAX_TO_WARM = 6;

    private static final List<Lane> WARMED = List.of(Lane.APPEND, Lane.PUBLISH, Lane.POLL, Lane.READ);

    private final List<Endpoint> bootstrap;
    private final Connections connections;
    private List<Endpoint> members = List.of();

    /** Starts at random so that a fleet spreads its questions. */
    private int turn = ThreadLocalRandom.current().nextInt(1 << 20);

    Brokers(List<Endpoint> bootstrap, Connections connections) {
        this.bootstrap = bootstrap;
        this.connections = connections;
    }

    /** The same member as last time while it is well. If none is, the bootstrap addresses get their turns again. */
    Endpoint any() {
        for (int tried = 0; tried < members.size(); tried++) {
            Endpoint member = members.get(Math.floorMod(turn + tried, members.size()));
            if (!connections.isTroubled(member)) {
                return member;
            }
        }
        List<Endpoint> all =
                Stream.concat(members.stream(), bootstrap.stream()).distinct().toList();
        List<Endpoint> well =
                all.stream().filter(each -> !connections.isTroubled(each)).toList();
        List<Endpoint> choices = well.isEmpty() ? all : well;
        return choices.get(ThreadLocalRandom.current().nextInt(choices.size()));
    }

    /** Empty until some broker has listed them. */
    List<Endpoint> all() {
        return members;
    }

    /** Moves on to another member, in case this one's view is stale. */
    void rotate() {
        turn++;
    }

    /** Takes in a broker's list of live members, and returns them by id. */
    Map<Integer, Endpoint> update(MetadataResponseData metadata) {
        Map<Integer, Endpoint> byId = new TreeMap<>();
        metadata.brokers().forEach(each -> byId.put(each.nodeId(), new Endpoint(each.host(), each.port())));
        List<Endpoint> before = members;
        members = List.copyOf(byId.values());
        for (Endpoint member : before) {
            if (!members.contains(member) && connections.isTroubled(member)) {
                connections.abandon(member, "has left the cluster");
            }
        }
        if (before.isEmpty() && members.size() <= MAX_TO_WARM) {
            members.forEach(member -> WARMED.forEach(lane -> connections.warm(member, lane)));
        }
        return byId;
    }
}
