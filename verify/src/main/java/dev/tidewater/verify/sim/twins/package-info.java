/**
 * The check of twins: the same log must give the same answer. A seed draws a {@code Recipe} of operators and a {@code Script} of
 * records. One {@code Twin} runs them undisturbed, and a {@code Disturber} puts another through a chain of disturbances. Both must give
 * what a {@code Batch} computes from the script.
 *
 * <p>In a few places the manual permits more than one answer. Say that a use arrives at 10.0 s, and tariffs at 9.9, 10.2 and 11 s. Its lookup
 * must see the first tariff, may see the second, and must not see the third. {@code RowRules} says so, each twin reports the row that it
 * saw, and the batch goes on with that row. If no node ran at the time, which {@code Witnesses} notes, the rules are wider.
 *
 * <p>To add an operator, start at {@code Step}, or at {@code Extra} if no other need follow it. To aim seeds at some meeting of operators and traffic, add a {@code Trait}.
 */
package dev.tidewater.verify.sim.twins;
