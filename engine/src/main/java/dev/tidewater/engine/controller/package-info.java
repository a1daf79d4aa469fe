/**
 * The controller: who is in the job, who owns what, and what is garbage. It is on neither the event path nor the commit
 * path.
 *
 * <p>A {@link dev.tidewater.engine.controller.Controller} stands by until it claims the control log, and then runs a {@code Leader}.
 * Start there: it passes each message and each tick to the part that deals with it. The parts import only downwards:
 *
 * <pre>
 * status                  what operators and readers are told
 * planning    savepoints  who is to own what; cuts and copies of the job's state
 * membership              who is in the job, and what each has said
 * log                     the replicated state, and the only way to change it
 * </pre>
 *
 * <p>{@code Creation} makes a job's first decision, and {@code GarbageCollector} frees what no lineage names any more.
 */
package dev.tidewater.engine.controller;
