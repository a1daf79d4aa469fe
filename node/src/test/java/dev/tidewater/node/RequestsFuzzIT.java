package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tidewater.engine.fuzz.FuzzTarget;
import dev.tidewater.node.document.Json;
import dev.tidewater.node.document.KeyPath;
import dev.tidewater.node.document.Repartition;
import dev.tidewater.node.document.Rescale;
import java.util.List;
import java.util.stream.Stream;

/** An input is the body of an HTTP request, and the key in its path. The routes answer 400 to the one exception. */
class RequestsFuzzIT extends FuzzTarget {
    @Override
    protected List<byte[]> seeds() {
        return Stream.of(
                        "{\"workers\":8,\"other\":[[1.5e3,null],{\"%41\":true}]}",
                        "{\"action\":\"drain\",\"target\":\"w3\"}",
                        "{\"action\":\"merge\",\"target\":\"2\"}",
                        "{\"action\":\"split\"}")
                .map(text -> text.getBytes(ISO_8859_1))
                .toList();
    }

    @Override
    protected boolean decode(byte[] input) {
        return succeeds(() -> KeyPath.keyIn(KeyPath.PREFIX + new String(input, ISO_8859_1)))
                & (succeeds(() -> Json.read(input, Rescale.class).toCommand())
                        | succeeds(() -> Json.read(input, Repartition.class).toCommand())
                        | succeeds(() -> Json.readCommand(input, Rescale.class).toCommand())
                        | succeeds(
                                () -> Json.readCommand(input, Repartition.class).toCommand()));
    }

    private static boolean succeeds(Runnable decoding) {
        try {
            decoding.run();
            return true;
        } catch (IllegalArgumentException e) {
            return false;
        }
    }
}
