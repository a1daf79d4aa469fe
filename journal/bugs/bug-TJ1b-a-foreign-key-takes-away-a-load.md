# TJ1b. A join by foreign key took away a plain join's load of its table

**Fixed.** Found in an outside test of 6e393418f, as TJ1. No release has it.

**How it showed.** Orders were joined with customers, and the customers by foreign key with a table that was made of the orders. If the code declared the second join first, 500 of 500 orders of a backfill got no customer. The job was healthy.

**Cause.** A join by foreign key has its left table wait for its right one, only to save work. `StagePlan.startAfter` leaves out a wait that would close a cycle, so it left out the one that the plain join needs.

**Fix.** The waits that only save work are settled last, when the job is built.

**Test.** `LoadsBesideAForeignKeyTest`.
