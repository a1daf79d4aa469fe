package dev.tidewater.adapters.transport;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import dev.tidewater.engine.fuzz.FuzzTarget;
import dev.tidewater.engine.port.Network;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.slf4j.LoggerFactory;

/** An input is all that a connection carries. However the network cuts it up, it must come to the same. */
class FramesFuzzIT extends FuzzTarget {
    private record Received(List<String> messages, boolean stillOpen) {}

    @Override
    protected List<byte[]> seeds() {
        ByteBuf stream = Frames.greeting(Network.Lane.BULK).writeInt(0);
        return List.of(ByteBufUtil.getBytes(
                stream.writeInt(3).writeZero(3).writeInt(40).writeZero(40)));
    }

    @Override
    protected boolean decode(byte[] input) {
        // The reader survives any exception, so its log is the only sign of one.
        Logger log = (Logger) LoggerFactory.getLogger(FrameReader.class.getPackageName());
        ListAppender<ILoggingEvent> lines = new ListAppender<>();
        lines.start();
        log.setAdditive(false);
        log.addAppender(lines);
        try {
            Received atOnce = receive(input, input.length);
            Received inPieces = receive(input, 3);
            if (!atOnce.equals(inPieces) || lines.list.stream().anyMatch(line -> line.getLevel() == Level.ERROR)) {
                throw new AssertionError(atOnce + " at once and " + inPieces + " in pieces, logging " + lines.list);
            }
            return atOnce.stillOpen();
        } finally {
            log.detachAppender(lines);
            log.setAdditive(true);
        }
    }

    private static Received receive(byte[] input, int pieceBytes) {
        List<String> messages = new ArrayList<>();
        Inbox inbox = new Inbox(
                Runnable::run, _ -> {}, message -> messages.add(HexFormat.of().formatHex(message)));
        EmbeddedChannel channel = new EmbeddedChannel(new FrameReader(_ -> inbox, (_, _) -> {}, new Refusals()));
        for (int at = 0; at < input.length && channel.isOpen(); at += pieceBytes) {
            channel.writeInbound(Unpooled.wrappedBuffer(input, at, Math.min(pieceBytes, input.length - at)));
        }
        boolean stillOpen = channel.isOpen();
        channel.finishAndReleaseAll();
        return new Received(messages, stillOpen);
    }
}
