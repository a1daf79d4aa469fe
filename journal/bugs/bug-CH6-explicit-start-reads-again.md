# CH6. A stage that replaced another repeated its results if no kept stage followed

**Fixed.** A replacing stage no longer appends a dropped stage's results a second time. A time or a file of offsets counts from where that stage stopped, and `earliest` is refused.

- **How it showed.** Found by reading the fix of [CH3](bug-CH3-start-latest.md). In the simulator, a renamed input with an early `--start` time billed every earlier use twice.
- **Cause.** `Replacements` protected only kept stages. An output that the job goes on writing has had those records too.
- **Fix.** An output of appends that the job writes already counts like a kept stage. Reading again stays possible where it repeats nothing: for a new output, for upserts, for a new join's table, and for one side of a new stage whose other side goes on.
  Flooring every replacement was weighed. It would leave a renamed join without its rows.
- **Limit.** Whether a function with two senders writes a result for each record of one is not visible in the graph, so such a stage may be refilled from one of them.
- **Test.** `ClosingCutTest.norDoesOneThatIsGivenAnEarlierTime`, the one after it, and `GraphDiffTest.aTopicIsReadAgainOnlyWhereNoResultIsAppendedTwice`.
- **Cost.** Such a change with a time or a file needs feature level 2, and logs one position for each range of the replaced stage, once. Nothing for each output partition.
