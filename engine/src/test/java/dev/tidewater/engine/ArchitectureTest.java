package dev.tidewater.engine;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The simulator can replay the engine only if all that varies from run to run reaches it through its ports. */
class ArchitectureTest {
    private static final JavaClasses ENGINE = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("dev.tidewater.engine");

    @Test
    void usesNoLibraryThatReachesOutside() {
        classes()
                .should()
                .onlyDependOnClassesThat()
                .resideInAnyPackage(
                        "",
                        "java..",
                        "dev.tidewater.api..",
                        "dev.tidewater.engine..",
                        "com.dynatrace.hash4j..",
                        "net.jpountz.lz4..",
                        "org.jspecify..",
                        "org.slf4j")
                .check(ENGINE);
    }

    @Test
    void startsNoThreadsAndWaitsForNone() {
        noClassLike("java\\.lang\\.(Thread.*|Process.*)|java\\.util\\.Timer.*").check(ENGINE);
        // Tasks run on the port's threads, so what they share with the loop may need a concurrent type.
        noClassLike(
                        "java\\.util\\.concurrent\\.(.*Executor.*|.*Future.*|ForkJoin.*|.*Blocking.*|CountDownLatch|Semaphore|locks\\.LockSupport)")
                .check(ENGINE);
        noCallLike("java\\..*\\.(parallel\\w*|wait)\\(.*").check(ENGINE);
    }

    @Test
    void readsNoClock() {
        noClassLike("java\\.time\\.(Clock|InstantSource)|java\\.util\\.(Date|Calendar)")
                .check(ENGINE);
        noCallLike("java\\.lang\\.System\\.(nanoTime|currentTimeMillis)\\(.*|java\\.time\\..*\\.now\\(.*")
                .check(ENGINE);
    }

    @Test
    void drawsNoRandomnessOfItsOwn() {
        noClassLike("java\\..*(SecureRandom|ThreadLocalRandom)").check(ENGINE);
        noCallLike("java\\.util\\.(Splittable)?Random\\.<init>\\(\\)|.*\\.RandomGenerator\\.(getDefault|of)\\(.*")
                .check(ENGINE);
        noCallLike("java\\..*\\.(random|randomUUID|identityHashCode)\\(.*|.*\\.shuffle\\(java\\.util\\.List\\)")
                .check(ENGINE);
    }

    @Test
    void touchesNoFileSocketOrEnvironment() {
        noClassLike(
                        "java\\.(net|nio\\.file|nio\\.channels)\\..*|java\\.io\\.(RandomAccess)?File(?!NotFound).*|java\\.lang\\.Runtime")
                .check(ENGINE);
        noCallLike("java\\.lang\\.System\\.(in|out|err|(getenv|getProperty|exit)\\(.*)")
                .check(ENGINE);
    }

    @Test
    void hasNoCyclesAmongItsPackages() {
        slices().matching("dev.tidewater.engine.(**)").should().beFreeOfCycles().check(ENGINE);
    }

    @ParameterizedTest
    @CsvSource({
        "worker, repartition time journal protocol storage port keyspace wire",
        "controller, repartition time journal protocol storage port keyspace wire",
        "repartition, time protocol storage port keyspace wire",
        "time, protocol storage port keyspace wire",
        "journal, protocol storage port keyspace wire",
        "protocol, storage port keyspace wire",
        "storage, port keyspace wire",
        "port, wire",
        "keyspace, wire",
        "wire, wire"
    })
    void aLayerImportsOnlyTheLayersBelowIt(String layer, String below) {
        String allowed = layer + "|" + below.replace(' ', '|');
        noClasses()
                .that()
                .resideInAPackage("dev.tidewater.engine." + layer + "..")
                .should()
                .dependOnClassesThat()
                .haveNameMatching("dev\\.tidewater\\.engine\\.(?!(" + allowed + ")\\.).*")
                .check(ENGINE);
    }

    @Test
    void theControllersPartsImportOnlyDownwards() {
        partUsesNoneOf("log", "membership|planning|savepoints|remedies|status").check(ENGINE);
        partUsesNoneOf("membership", "planning|savepoints|remedies|status").check(ENGINE);
        partUsesNoneOf("planning", "savepoints|status").check(ENGINE);
        partUsesNoneOf("savepoints", "graph|planning|status").check(ENGINE);
        partUsesNoneOf("starts", "graph|membership|planning|savepoints|remedies|status")
                .check(ENGINE);
    }

    @Test
    void theOrderOfCallsAndTheirStateKnowNothingOfEachOther() {
        String order = "order|input|join|broadcast|ticks";
        String state = "state|cache|timers|lsm|migration";
        workerPartsUseNoneOf(order, state + "|call|commit|term").check(ENGINE);
        workerPartsUseNoneOf(state, order).check(ENGINE);
    }

    @Test
    void onlyTheTermKnowsWhichStateBackendItHas() {
        noClasses()
                .that()
                .resideOutsideOfPackages("..engine.worker.cache", "..engine.worker.term")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("..engine.worker.cache")
                .check(ENGINE);
    }

    private static ArchRule workerPartsUseNoneOf(String parts, String others) {
        return noClasses()
                .that()
                .resideInAPackage("..engine.worker.[" + parts + "]")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("..engine.worker.[" + others + "]");
    }

    private static ArchRule partUsesNoneOf(String part, String others) {
        return noClasses()
                .that()
                .resideInAPackage("..engine.controller." + part)
                .should()
                .dependOnClassesThat()
                .resideInAPackage("..engine.controller.[" + others + "]");
    }

    private static ArchRule noClassLike(String pattern) {
        return noClasses().should().dependOnClassesThat().haveNameMatching(pattern);
    }

    private static ArchRule noCallLike(String pattern) {
        return noClasses()
                .should()
                .accessTargetWhere(describe(
                        "it matches " + pattern,
                        (JavaAccess<?> access) ->
                                access.getTarget().getFullName().matches(pattern)));
    }
}
