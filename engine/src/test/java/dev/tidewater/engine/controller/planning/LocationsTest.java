package dev.tidewater.engine.controller.planning;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.protocol.WorkerInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A worker is named for its zone and machine, such as a1, or by a number alone if they are not known. */
class LocationsTest {
    private final List<WorkerInfo> workers = new ArrayList<>();

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "a shrink leaves some in every zone, '', a1 a2 a3 b1 b2 c1, 3, '', a1 b1 c1",
        "a grow fills the emptiest zone, a1 a2 b1, a3 b2 c1 c2, 5, '', a1 a2 b1 b2 c1",
        "an unused machine comes before a shared one, a1, a1 a2, 2, '', a1 a2",
        "a failover keeps away from the zone that failed, b1 c1, a1 a2 b2, 3, a1, b1 c1 b2",
        "or at least from the machine, b1, a1 a2, 2, a1, b1 a2",
        "with no places the first are taken, 1, 2 3 4, 3, 5, 1 2 3"
    })
    void workersAreChosenByWhereTheyRun(
            String name, String kept, String others, int wanted, String failed, String expected) {
        List<Term> chosen = Locations.choose(
                List.of(join(kept), join(others)),
                wanted,
                this::infoOf,
                join(failed).stream().map(this::infoOf).toList());

        assertThat(chosen.stream().map(term -> infoOf(term).id()).collect(Collectors.joining(" ")))
                .isEqualTo(expected);
    }

    private List<Term> join(String names) {
        return Stream.of(names.split(" ", -1))
                .filter(name -> !name.isEmpty())
                .map(this::add)
                .toList();
    }

    private Term add(String name) {
        Optional<String> host = Optional.of(name).filter(known -> known.length() > 1);
        workers.add(new WorkerInfo(name, new Address(name + ":1"), "", 0, "")
                .locatedAt(host, host.map(known -> known.substring(0, 1))));
        return new Term(workers.size());
    }

    private WorkerInfo infoOf(Term term) {
        return workers.get((int) term.number() - 1);
    }
}
