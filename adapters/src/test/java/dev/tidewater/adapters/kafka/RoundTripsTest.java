package dev.tidewater.adapters.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.RoundTrip;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RoundTripsTest {
    private static final Endpoint BROKER = new Endpoint("b1", 9092);

    private long nowMillis;
    private int pings;
    private final RoundTrips trips = new RoundTrips(() -> nowMillis, this::ping);

    @Test
    void aBrokerThatAnswersAnyCallQuicklyIsNotPinged() {
        call(Lane.APPEND, 200);
        call(Lane.READ, 2);

        assertThat(read()).containsExactly(2L);
        assertThat(pings).isZero();
    }

    @Test
    void aBrokerThatOnlyWaitsForItsReplicasSeemsSlowOnce() {
        call(Lane.APPEND, 240);
        assertThat(read()).containsExactly(240L);

        for (int round = 0; round < 3; round++) {
            trips.onEnded(BROKER, Lane.PING, nowMillis++, true);
            call(Lane.APPEND, 240);
            assertThat(read()).containsExactly(1L);
        }
    }

    @Test
    void aPollThatWaitsForRecordsDoesNotMakeItsBrokerSlow() {
        call(Lane.READ, 2);
        assertThat(read()).containsExactly(2L);

        call(Lane.POLL, 102);
        call(Lane.POLL, 101);
        assertThat(read()).isEmpty();

        answerPings(1, 1);
        call(Lane.POLL, 102);
        assertThat(read()).containsExactly(1L);
    }

    @Test
    void norDoesOneThatIsStillWaiting() {
        trips.onCall(BROKER, Lane.POLL);
        call(Lane.READ, 2);
        assertThat(read()).containsExactly(2L);

        nowMillis += RoundTrip.SLOW_MILLIS;
        assertThat(read()).isEmpty();
    }

    @Test
    void aPollThatFindsRecordsAtOnceSavesThePing() {
        call(Lane.POLL, 3);

        assertThat(read()).containsExactly(3L);
        assertThat(pings).isZero();
    }

    @Test
    void aBrokerThatFallsSilentDuringAPollIsFoundByAPing() {
        trips.onCall(BROKER, Lane.POLL);
        call(Lane.READ, 2);
        read();

        nowMillis += 250;
        read();
        nowMillis += 250;

        assertThat(read()).singleElement().matches(millis -> millis >= 250);
    }

    @Test
    void aBrokerThatRefusesIsPingedUntilItAnswersThoughNothingElseGoesThere() {
        trips.onCall(BROKER, Lane.READ);
        trips.onEnded(BROKER, Lane.READ, 0, false);
        for (long silence = 250; silence <= 750; silence += 250) {
            nowMillis = silence;
            assertThat(read()).containsExactly(silence);
            trips.onEnded(BROKER, Lane.PING, nowMillis, silence == 750);
        }

        assertThat(read()).containsExactly(0L);
        assertThat(read()).isEmpty();
        assertThat(pings).isEqualTo(3);
    }

    @Test
    void aLinkThatLosesPacketsIsSlowThoughMostCallsAreQuick() {
        call(Lane.APPEND, 210);
        call(Lane.PUBLISH, 210);

        for (int round = 0; round < 3; round++) {
            answerPings(9, 1);
            answerPings(1, 205);
            call(Lane.READ, 2);
            assertThat(read()).containsExactly(205L);
        }
        answerPings(64, 1);
        assertThat(read()).containsExactly(1L);
    }

    @Test
    void slowWritesOverASoundLinkCostOneShortTrainOfPings() {
        call(Lane.APPEND, 240);
        call(Lane.APPEND, 240);
        answerPings(64, 1);
        for (int round = 0; round < 10; round++) {
            call(Lane.APPEND, 240);
            call(Lane.READ, 1);
            assertThat(read()).containsExactly(1L);
        }

        assertThat(pings).isEqualTo(64);
    }

    @Test
    void onlyMembersOfTheClusterArePingedOnRequest() {
        assertThat(trips.read(List.of(BROKER), Set.of("elsewhere:1"))).isEmpty();
        assertThat(pings).isZero();

        assertThat(trips.read(List.of(BROKER), Set.of("b1:9092"))).isEmpty();
        assertThat(pings).isOne();
    }

    private void ping(Endpoint broker) {
        pings++;
        trips.onCall(broker, Lane.PING);
    }

    private void answerPings(int count, long millis) {
        for (int answered = 0; answered < count; answered++) {
            nowMillis += millis;
            trips.onEnded(BROKER, Lane.PING, nowMillis - millis, true);
        }
    }

    private void call(Lane lane, long millis) {
        trips.onCall(BROKER, lane);
        nowMillis += millis;
        trips.onEnded(BROKER, lane, nowMillis - millis, true);
    }

    private List<Long> read() {
        return trips.read(List.of(BROKER), Set.of()).stream()
                .map(RoundTrip::millis)
                .toList();
    }
}
