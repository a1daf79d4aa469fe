package dev.tidewater.verify.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import dev.tidewater.verify.model.Model.Safeguard;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Checks the models in verify/model, whole and with each safeguard removed. */
class ModelsIT {
    private static final Path MODULE = Path.of(System.getProperty("tidewater.home"), "verify");

    private final Spin spin = new Spin(MODULE.resolve("target/spin"));

    // Two searches at a time keep the memory under 4 GB.
    private final ExecutorService searches = Executors.newFixedThreadPool(2);

    @AfterEach
    void stopSearching() {
        searches.shutdownNow();
    }

    @TestFactory
    List<DynamicTest> everyPromiseHoldsAndEverySafeguardIsNeeded() throws IOException {
        List<Model> models = Model.allIn(MODULE.resolve("model"));
        assertThat(models).isNotEmpty();

        List<DynamicTest> tests = new ArrayList<>();
        for (Model model : models) {
            tests.add(keepsItsPromises(model));
        }
        for (Model model : models) {
            for (Safeguard safeguard : model.safeguards()) {
                tests.add(failsWithout(model, safeguard));
            }
        }
        return tests;
    }

    private DynamicTest keepsItsPromises(Model model) {
        String name = model.name() + " keeps its promises in every state";
        Future<String> report = searches.submit(() -> spin.search(model));
        // Spin reports no errors also when it has run out of memory or depth.
        return dynamicTest(
                name,
                () -> assertThat(report.get())
                        .as(name)
                        .contains("Full statespace search", "errors: 0")
                        .doesNotContain("Search not completed", "max search depth too small"));
    }

    private DynamicTest failsWithout(Model model, Safeguard safeguard) {
        String name = model.name() + " without " + safeguard.name() + " has a counterexample: " + safeguard.protects();
        String failure = (safeguard.preventsLivelock() ? "" : "assertion violated ") + safeguard.protects();
        Future<String> report = searches.submit(() -> spin.searchWithout(model, safeguard));
        return dynamicTest(name, () -> assertThat(report.get()).as(name).contains("pan:1: " + failure + " (at depth"));
    }
}
