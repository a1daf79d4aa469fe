package dev.tidewater.node.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.protocol.TermCounters;
import org.junit.jupiter.api.Test;

/** A command prints what senders have written, and reads what nodes of earlier builds say. */
class ForeignTextTest {
    private static final String COUNTERS_OF_9D552CB60 = """
            {"events":0, "dead_letters":0, "commits":0, "journal_bytes":0, "snapshots":0, "merges":0, "misses":0,
             "first_touch_fetches":0, "commits_before_landing":0, "moved_bytes":0, "twin_reads":0,
             "stopping_misses":0, "cache_bytes":0, "disk_capacity_bytes":0, "store_only_bytes":0, "late_events":0}""";

    @Test
    void anEscapeInAKeyIsNotPrintedAsItIs() {
        assertThat(printed("a\033[2J")).doesNotContain("\033");
    }

    @Test
    void norIsTheOneCharacterThatMeansTheSameToATerminal() {
        String introducer = Character.toString(0x9b);
        boolean isRaw = printed("a" + introducer + "2J").contains(introducer);

        KnownBug.expectFailure(
                "CT11",
                "U+009B",
                () -> assertThat(isRaw).as("whether U+009B is printed").isFalse());
    }

    @Test
    void aWorkersCountersAreReadBack() {
        WorkerCounters counters = WorkerCounters.of(new TermCounters().toCounters(0, 0, 0));

        assertThat(Json.read(Json.write(counters), WorkerCounters.class)).isEqualTo(counters);
    }

    @Test
    void soAreThoseOfABuildThatHadFewer() {
        KnownBug.expectFailure(
                "OP6",
                "is missing",
                () -> assertThatCode(() -> Json.read(COUNTERS_OF_9D552CB60.getBytes(UTF_8), WorkerCounters.class))
                        .doesNotThrowAnyException());
    }

    private static String printed(String text) {
        return new String(Json.writeIndented(new Failure(text)), UTF_8);
    }
}
