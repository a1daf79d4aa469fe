/**
 * Decides who is to own what. The arithmetic of a layout is in {@code controller.placement}, and the policies in {@code controller.autoscale}.
 *
 * <p>A plan has one of three causes: an operator's command ({@code CommandQueue}), a worker that comes or goes ({@code JoinsAndLeaves}), or
 * a policy ({@code Autoscaler}). Each has the {@code Proposer} work out a {@code Proposal} from the {@code Candidates} and their
 * {@code Holdings}. One that can wait is held for {@code ConnectionWarmup}. {@code Plans} then puts it through the {@code UpgradeRule}
 * and logs it, which is the one step of a move.
 *
 * <p>For example, an operator asks for eight workers, and the job has five. The proposal takes three spares, and leaves most ranges where
 * they are. The spares first connect to the present owners. One record of the control log then gives them their ranges.
 */
package dev.tidewater.engine.controller.planning;
