package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

/** What a worker's log says of events that wait for long. */
class LongWaitLogTest extends StagedMaps {
    private final Logger logger = (Logger) LoggerFactory.getLogger("dev.tidewater.engine.worker.LongWaitLog");
    private final ListAppender<ILoggingEvent> log = new ListAppender<>();

    LongWaitLogTest() {
        super(Settings.DEFAULTS);
    }

    @BeforeEach
    void listen() {
        startWithColdMaps(2, 100);
        log.start();
        logger.addAppender(log);
        logger.setLevel(Level.INFO);
    }

    @AfterEach
    void stopListening() {
        logger.detachAppender(log);
        logger.setLevel(null);
    }

    @Test
    void saysNothingOfAPromptMoveOrOfAnIdleJob() {
        moveToAnotherWorker();
        send(0, 50, 1);
        runMillis(60_000);

        assertThat(lines()).isEmpty();
    }

    @Test
    void namesTheCauseOfALongWaitOnceASecondAtMost() {

        Runnable mend = owner().disk().slowDown(1_600 * Timeline.MILLIS);
        send(0, 50, 1);
        runMillis(1_500);
        mend.run();

        assertThat(lines())
                .singleElement()
                .asString()
                .matches("p0 e\\d+ has kept an event waiting for 1.\\d s: state 100%.*");
    }

    private List<String> lines() {
        return log.list.stream().map(ILoggingEvent::getFormattedMessage).toList();
    }
}
