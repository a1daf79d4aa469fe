package dev.tidewater.node.cli;

import dev.tidewater.node.document.Json;
import java.io.PrintStream;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** A command's answer, for a person or for a script. */
final class Output {
    static final String JSON = "--json";

    @Option(names = JSON, description = "Prints one JSON document, and any remarks on standard error.")
    private boolean json;

    static void printJson(Record document) {
        System.out.writeBytes(TerminalSafeJson.of(Json.writeIndented(document)));
        System.out.println();
    }

    /** @param text ends with its own newline */
    void print(Record document, Supplier<String> text) {
        if (json) {
            printJson(document);
        } else {
            System.out.print(text.get());
        }
    }

    PrintStream remarks() {
        return json ? System.err : System.out;
    }
}
