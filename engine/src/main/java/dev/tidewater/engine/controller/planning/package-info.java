/**
 * Decides who is to own what. The arithmetic of a layout is in {@code engine.placement}, and the policies in {@code engine.scaling}.
 *
 * <p>A plan has one of three causes: an operator's command ({@code CommandQueue}), a worker that comes or goes ({@code JoinsAndLeaves}), or
 * a policy ({@code Autoscaler}). Each has the {@code Proposer} work out a {@code Proposal} from the {@code Candidates} and their
 * {@code Holdings}. One that can wait is held for {@code ConnectionWarmup}. {@code Plans} then puts it through the {@code UpgradeRule}
 * and logs it, which is the one step of a move.
 */
package dev.tidewater.engine.controller.planning;
