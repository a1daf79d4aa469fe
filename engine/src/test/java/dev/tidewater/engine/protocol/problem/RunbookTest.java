package dev.tidewater.engine.protocol.problem;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunbookTest {
    private static final String ENTRY = "### ";

    @Test
    void everyCodeHasOneEntryAndEveryEntryIsACode() throws IOException {
        List<String> codes = ProblemCode.all().stream().map(ProblemCode::code).toList();
        List<String> entries = Files.readAllLines(Path.of("../docs/runbook.md")).stream()
                .filter(line -> line.startsWith(ENTRY))
                .map(line -> line.substring(ENTRY.length()))
                .toList();

        assertThat(entries).isNotEmpty().doesNotHaveDuplicates().containsExactlyInAnyOrderElementsOf(codes);
    }
}
