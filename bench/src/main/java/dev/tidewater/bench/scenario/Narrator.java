package dev.tidewater.bench.scenario;

import dev.tidewater.bench.engine.Engine;
import dev.tidewater.bench.report.Recording;
import java.nio.file.Path;

/** The words around a run: what is printed before and after it, and the headings between its lines of progress. */
interface Narrator {
    void introduce(String title);

    /** Runs the step that starts the engine or attaches to it, which takes a while and prints nothing. */
    void whileStarting(int workers, int spares, Run.Step start) throws InterruptedException;

    void showAround(Engine engine);

    String history(long profiles);

    String coldSpares();

    String warmUp();

    String steady();

    /** @param name of the stretch, as the report has it */
    String rescale(String name, int from, int to);

    String landed(double secondsToCarry, double secondsToFinish);

    String billing(int meters);

    void conclude(Recording recording, Path out);
}
