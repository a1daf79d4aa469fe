package dev.tidewater.engine;

import org.opentest4j.TestAbortedException;

/**
 * Marks the end of a test as expected to fail, because it shows a bug that is among the README's known issues.
 *
 * <pre>{@code
 * cluster.compact(input);                            // the set-up, which fails as any test does
 * long counted = cluster.count();
 * KnownBug.expectFailure("ID", "but was: 7", () -> assertThat(counted).isEqualTo(10));
 * }</pre>
 *
 * <p>The assertion states the right behaviour. To turn the test into an ordinary one, unwrap it.
 */
public final class KnownBug {
    /** An assertion of the behaviour that the bug breaks. */
    @FunctionalInterface
    public interface Promise {
        void check() throws Exception;
    }

    private KnownBug() {}

    /**
     * Ends the test as skipped if the promise is broken in the known way, and fails it otherwise.
     *
     * @param id as in {@code journal/bugs/bug-ID-*.md}
     * @param symptom part of the failed assertion's message, which tells this bug from another failure
     */
    public static void expectFailure(String id, String symptom, Promise promise) {
        allowFailure(id, symptom, promise);
        throw new AssertionError("Known bug " + id + " no longer shows. If it is fixed, make this an ordinary test,"
                + " and take it out of the README's known issues.");
    }

    /** The same for a race that cannot be forced, except that the test passes in a run that misses the race. */
    public static void allowFailure(String id, String symptom, Promise promise) {
        try {
            promise.check();
        } catch (AssertionError broken) {
            if (!String.valueOf(broken.getMessage()).contains(symptom)) {
                throw new AssertionError("This is not known bug " + id + ", which says '" + symptom + "'.", broken);
            }
            throw new TestAbortedException("expected to fail, and did: known bug " + id, broken);
        } catch (Exception unexpected) {
            throw new AssertionError("This is not known bug " + id + ", which breaks an assertion.", unexpected);
        }
    }
}
