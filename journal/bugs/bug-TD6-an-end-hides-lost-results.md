# TD6. A job ended as a success although it had reported lost results

**Fixed.** Found in an outside test of d566e0a1f, on real processes. No release has it.

**How it showed.** An output lost 100 of 200 acknowledged results, and `status` said so. When the input was done, the report vanished, and all nodes exited with 0.

**Cause.** `Ending` did not look at losses, and an ended job reports no problems.

**Fix.** The job does not end while a loss or a repeat waits for `accept-loss`. A loss that no node has noticed by the end still goes unreported.

**Test.** `EndedTablesTest.aJobThatHasLostResultsEndsOnlyOnceThatIsAccepted`.
