package dev.tidewater.node.metrics;

import static dev.tidewater.node.metrics.Promtool.MONITORING;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.jr.ob.JSON;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What can be checked of deploy/monitoring with no cluster. MonitoringIT checks that the metrics it names exist. */
class MonitoringFilesIT {
    @Test
    void eachAlertFiresWhenItShouldAndNotBefore() throws Exception {
        Promtool.accepts("", "check", "config", "prometheus.yml");
        Promtool.accepts("", "test", "rules", "alerts-test.yml");
    }

    @Test
    void eachAlertHasATestAndAdvice() throws IOException {
        List<String> alerts = find("alert: (\\w+)", "alerts.yml");

        assertThat(alerts).isNotEmpty();
        assertThat(find("- alertname: (\\w+)", "alerts-test.yml")).containsAll(alerts);
        assertThat(find("### (\\w+)", "../../docs/monitoring.md")).containsExactlyElementsOf(alerts);
    }

    @Test
    void theDashboardIsJsonAndItsQueriesArePromQl(@TempDir Path directory) throws Exception {
        assertThat(JSON.std.mapFrom(MONITORING.resolve("dashboard.json").toFile()))
                .containsKey("panels");
        List<String> queries = find("\"expr\": (\"(\\\\.|[^\"])+\")", "dashboard.json");
        String rules = queries.stream()
                .map(query -> "  - record: q" + queries.indexOf(query) + "\n    expr: " + query + "\n")
                .distinct()
                .collect(joining("", "groups:\n- name: dashboard\n  rules:\n", ""))
                .replace("$__rate_interval", "1m");

        assertThat(queries).hasSizeGreaterThan(20);
        Promtool.accepts(
                "",
                "check",
                "rules",
                Files.writeString(directory.resolve("rules.yml"), rules).toString());
    }

    private static List<String> find(String pattern, String file) throws IOException {
        return Pattern.compile(pattern)
                .matcher(Files.readString(MONITORING.resolve(file)))
                .results()
                .map(match -> match.group(1))
                .toList();
    }
}
