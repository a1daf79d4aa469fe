package dev.tidewater.node.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.engine.controller.starts.StartAt;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OffsetsFileTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "in,0,12\nin,1,7\n",
                "in:0:12\nin:1:7",
                "\uFEFFin,0,12 \r\n\r\nin, 1, 7\r\n",
                "# for Friday\nin 0 12\nin\t1\t7\n",
                "Group,Topic,Partition,Offset\nbilling app,in,0,12\n\"billing, old\",in,1,7\n",
                "TOPIC\t\tPARTITION\tOFFSET\nin\t\t0\t\t12\nin\t1\t7\n",
                "old,in,0,12\nold,in,1,7\n",
                "sep=;\n\"in\";\"0\";\"12\";\n;;;\n\"in\";\"1\";\"7\";\n",
                "Offsets of Friday\n\nOffset,Topic,Partition,Note\n12,in,0,\n7,in,1,checked\n",
                """

Consumer group 'old' has no active members.

GROUP           TOPIC           PARTITION  CURRENT-OFFSET  LOG-END-OFFSET  LAG             CONSUMER-ID     HOST            CLIENT-ID
old             in              0          12              20              8               -               -               -
old             in              1          7               20              13              app-1-5f2       /10.0.0.7       billing app
old             in              2          -               20              -               -               -               -
old             -               -          -               -               -               app-2-77a       /10.0.0.8       app-2
""",
                """
GROUP TOPIC PARTITION LEADER-EPOCH CURRENT-OFFSET LOG-END-OFFSET LAG CONSUMER-ID HOST CLIENT-ID
old   in    0         3            12             20             8   -           -    -
old   in    1         -            7              20             13  -           -    -
""",
                "GROUP  TOPIC  PARTITION  NEW-OFFSET\nold    in     0          12\nold    in     1          7\n"
            })
    void everyFormGivesTheSameOffsets(String text) throws IOException {
        assertThat(OffsetsFile.read(write(text)))
                .isEqualTo(Map.of(
                        "in",
                        List.of(
                                new StartAt.Offset(0, 12, Optional.empty()),
                                new StartAt.Offset(1, 7, Optional.empty()))));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "in,0,12/in,0,13|:2: this partition has an offset already",
                "in,0,1,200|:1: expected TOPIC,PARTITION,OFFSET",
                "topic,partition,offset/in,0,1,200|:2: it has more columns than the header",
                "in,0,1.2E+11|:1: the offset is '1.2E+11'",
                "topic,partition,offset,note/in,0,\"1,041\",|:2: the offset is '1,041'",
                "TOPIC;PARTITION;CURRENT-OFFSET;CLIENT-ID/in;0;1 041;-|:2: the offset is '1 041'",
                "TOPIC\tPARTITION\tCURRENT-OFFSET\tCLIENT-ID/in\t0\t1,041\t-|:2: the offset is '1,041'",
                "TOPIC\tPARTITION\tCURRENT-OFFSET\tLOG-END-OFFSET/in\t0\t\t20|:2: the offset is ''",
                "in,0,-1|:1: the offset is '-1'",
                "topic,partition,offset/in,0|:2: it has fewer columns",
                "TOPIC PARTITION LOG-END-OFFSET/in 0 5|:1: the partition is 'PARTITION'"
            })
    void whatIsWrongIsNamedWithItsLine(String lines, String message) throws IOException {
        Path file = write(lines.replace('/', '\n'));

        assertThatThrownBy(() -> OffsetsFile.read(file))
                .isInstanceOf(IOException.class)
                .hasMessageContaining(message);
    }

    @Test
    void anotherEncodingIsNamed() throws IOException {
        Path file = Files.writeString(directory.resolve("offsets"), "in,0,12", StandardCharsets.UTF_16);

        assertThatThrownBy(() -> OffsetsFile.read(file)).hasMessageContaining("is not UTF-8");
    }

    @Test
    void aTranslationMayHaveSeveralOffsetsInOnePartition() throws IOException {
        assertThat(OffsetsFile.read(write("TOPIC PARTITION SAVED-OFFSET OFFSET\nin 0 100 12\nin 0 103 15\n")))
                .isEqualTo(Map.of(
                        "in",
                        List.of(
                                new StartAt.Offset(0, 12, Optional.of(100L)),
                                new StartAt.Offset(0, 15, Optional.of(103L)))));
    }

    @ParameterizedTest
    @ValueSource(strings = {"yesterday", "in=2027-01-08T06:00", "group:", "offsets:", "in=", "1799388000000"})
    void aStartThatIsUnclearIsRefusedWithTheForms(String start) {
        assertThatThrownBy(() -> StageOptions.of(0, List.of(), List.of(start)))
                .hasMessageContaining("a time with its zone");
    }

    private Path write(String text) throws IOException {
        return Files.writeString(directory.resolve("offsets"), text);
    }
}
