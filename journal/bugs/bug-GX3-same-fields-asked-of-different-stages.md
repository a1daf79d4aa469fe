# GX3. An upgrade was asked about a join whose sides are different stages

**Fixed.** A needless refusal. No release had it.

- **How it showed.** `TWINS` seed 237 of 8dbcc66b4 could not upgrade.
- **Cause.** [PB4's guard](bug-PB4-swapped-sides-of-one-topic.md) looked only at the topics behind the two sides.
- **Fix.** It does not ask if the sides share no sender and each has the senders that it had. It still asks after a renaming or an import, since those can hide a swap.
- **Test.** `LikeSidesTest.norDoSidesThatAreStillTheSameTwoStages`.
- **Cost.** None.
