package dev.tidewater.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.PatternLayout;
import ch.qos.logback.classic.spi.LoggingEvent;
import org.junit.jupiter.api.Test;

class LogsTest {
    private static final String RECORD = "bad \033[2J\n2027-01-04 00:00:00.000Z ERROR Leader: forged";

    @Test
    void aRecordThatIsQuotedCannotForgeALine() {
        assertThat(logged(null)).hasLineCount(1).doesNotContain("\033");

        String withTrace = logged(new IllegalStateException(RECORD));
        assertThat(withTrace).containsOnlyOnce("IllegalStateException").doesNotContain("\033");
        assertThat(withTrace.lines().skip(1)).isNotEmpty().allMatch(line -> line.startsWith("    "));
    }

    private static String logged(Throwable failure) {
        LoggerContext context = new LoggerContext();
        PatternLayout layout = new PatternLayout();
        layout.setContext(context);
        layout.setPattern(Logs.PATTERN);
        layout.start();
        return layout.doLayout(new LoggingEvent("", context.getLogger("Job"), Level.ERROR, RECORD, failure, null));
    }
}
