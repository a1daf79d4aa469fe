package dev.tidewater.adapters.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UnauthenticatedLimitTest {
    /** Room for 32 connections that have sent nothing. */
    private final UnauthenticatedLimit limit = new UnauthenticatedLimit(2 << 20, Duration.ofSeconds(10));

    @Test
    void aHostThatFloodsLosesItsOwnOldestConnectionsAndNobodyElses() {
        EmbeddedChannel probe = connect("probe");
        List<EmbeddedChannel> flood =
                IntStream.range(0, 100).mapToObj(_ -> connect("flood")).toList();

        assertThat(probe.isOpen()).isTrue();
        assertThat(flood.stream().filter(EmbeddedChannel::isOpen)).containsExactlyElementsOf(flood.subList(69, 100));
    }

    @Test
    void aFloodFromManyHostsCannotPickOnANewcomerThatHasSentMore() {
        IntStream.range(0, 100).forEach(host -> connect("early" + host));
        EmbeddedChannel probe = connect("probe");
        send(probe, 2000);
        IntStream.range(0, 20).forEach(host -> connect("late" + host));

        assertThat(probe.isOpen()).isTrue();
    }

    @Test
    void whatConnectionsSendCountsAndOneThatSendsTooMuchIsClosed() {
        List<EmbeddedChannel> flood =
                IntStream.range(0, 20).mapToObj(_ -> connect("flood")).toList();
        flood.stream().filter(EmbeddedChannel::isOpen).forEach(channel -> send(channel, 64 << 10));
        assertThat(flood.stream().filter(EmbeddedChannel::isOpen)).hasSize(8);

        send(flood.getLast(), 200 << 10);
        assertThat(flood.getLast().isOpen()).isFalse();
    }

    @Test
    void aConnectionThatHasAuthenticatedIsLeftAloneUntilItSendsAgain() {
        EmbeddedChannel caller = connect("host");
        caller.pipeline().get(UnauthenticatedLimit.Account.class).clear();
        IntStream.range(0, 100).forEach(_ -> connect("host"));
        pass(caller, 60);
        assertThat(caller.isOpen()).isTrue();

        send(caller, 1);
        pass(caller, 9);
        send(caller, 1);
        assertThat(caller.isOpen()).isTrue();
        pass(caller, 1);
        assertThat(caller.isOpen()).isFalse();
    }

    @Test
    void aConnectionThatEndsGivesItsRoomBack() {
        EmbeddedChannel first = connect("host");
        IntStream.range(0, 100).forEach(_ -> connect("host").finishAndReleaseAll());

        assertThat(first.isOpen()).isTrue();
    }

    private EmbeddedChannel connect(String host) {
        EmbeddedChannel channel = new EmbeddedChannel() {
            @Override
            protected SocketAddress remoteAddress0() {
                return InetSocketAddress.createUnresolved(host, 1);
            }
        };
        channel.freezeTime();
        channel.pipeline().addLast(limit.newAccount());
        return channel;
    }

    private static void send(EmbeddedChannel channel, int bytes) {
        channel.pipeline().fireChannelRead(Unpooled.wrappedBuffer(new byte[bytes]));
    }

    private static void pass(EmbeddedChannel channel, int seconds) {
        channel.advanceTimeBy(seconds, TimeUnit.SECONDS);
        channel.runPendingTasks();
    }
}
