package dev.tidewater.node.local;

import dev.tidewater.node.setup.Endpoint;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The contents of {@code cluster.json}.
 *
 * @param lib the build that its processes run, so that one started later speaks the same protocol
 * @param controllers where each controller listens
 */
public record ClusterRecord(
        int format,
        Blueprint blueprint,
        String lib,
        String bootstrap,
        List<String> controllers,
        List<Member> processes) {

    static final int FORMAT = 1;

    /** What every format of the file starts with. */
    public record Heading(int format) {}

    /** Chooses addresses for a cluster with nothing running. It keeps the broker's if it can, for its clients' sake. */
    static ClusterRecord lay(Blueprint blueprint, String lib, Optional<ClusterRecord> before) {
        String bootstrap = blueprint
                .bootstrap()
                .or(() -> before.map(ClusterRecord::bootstrap)
                        .filter(old -> Endpoint.parse(old).isFree()))
                .orElseGet(() -> Endpoint.reserve().toString());
        List<String> controllers = Stream.generate(() -> Endpoint.reserve().toString())
                .limit(blueprint.controllers())
                .toList();
        return new ClusterRecord(FORMAT, blueprint, lib, bootstrap, controllers, List.of());
    }

    List<Member> alive() {
        return processes.stream().filter(Member::isAlive).toList();
    }

    List<Member> alive(String kind) {
        return alive().stream().filter(member -> member.is(kind)).toList();
    }

    boolean isRunning(String id) {
        return processes.stream().anyMatch(member -> member.id().equals(id) && member.isAlive());
    }

    ClusterRecord with(Blueprint changed) {
        return new ClusterRecord(FORMAT, changed, lib, bootstrap, controllers, processes);
    }

    ClusterRecord without(Predicate<Member> gone) {
        return new ClusterRecord(
                FORMAT,
                blueprint,
                lib,
                bootstrap,
                controllers,
                processes.stream().filter(gone.negate()).toList());
    }

    /** The member takes the place of an earlier one with its id. */
    ClusterRecord with(Member member) {
        Stream<Member> others = processes.stream().filter(other -> !other.id().equals(member.id()));
        return new ClusterRecord(
                FORMAT,
                blueprint,
                lib,
                bootstrap,
                controllers,
                Stream.concat(others, Stream.of(member)).toList());
    }
}
