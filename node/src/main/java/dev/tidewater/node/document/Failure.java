package dev.tidewater.node.document;

/** The body of every answer other than 200. */
public record Failure(String error) {
    /** How the error begins that a node gives until it has a job to ask. */
    public static final String STARTING = "this node is starting";
}
