package dev.tidewater.engine.port;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LogPortsTest {
    /** The one default only rewords the answer of another call, so it is right for every implementation. */
    @Test
    void noImplementationOrWrapperCanInheritAnAnswer() {
        assertThat(Stream.of(Log.class.getMethods()).filter(Method::isDefault).map(Method::getName))
                .containsExactly("countPartitions");
    }
}
