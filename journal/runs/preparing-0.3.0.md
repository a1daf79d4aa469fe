# Preparing release 0.3.0

All of this ran on a 32-core machine at a load of 90 to 190, so no time here is a benchmark.

## The kept data
A build of `b45f594d4` wrote [the savepoints](../../testkit/src/test/resources/savepoints/README.md) and [the bundled jobs' data](../../examples/src/test/resources/earlier-builds/README.md). The API's signatures are those of `757edcfa4`.

No saved job had this release's new operators, so we added `LaterOperators`. No saved job has records that wait for their turns, shared logs, a re-keyed first stage or a mend's receipts, unless a bundled job happens to.

`scripts/keep-release-data` failed twice:
1. Our first `LaterOperators` put `inTimeOrder()` before a join of tables, and the job was rightly refused.
2. The first results of `billing` came after the script's wait of 6 s, so they counted as results from after the savepoint. We suspected the 12 s that a range waits for ticks. But in two runs of each build in turn, `9d552cb60` took 2.0 and 20.1 s, and 0.3.0 took 2.1 and 20.8 s.
   The 20 s fit a new owner's wait before a partition counts as idle, which we did not trace. The script now waits longer, and we ran its last loop by hand.

`EarlierBuildsIT` gained three cases, of about 47 s each at that load.

## The README and the tutorial
From a fresh clone on four cores, the demo answered all 231,053 events correctly. Its growth had a p99 of 607 ms in the worst second, against 203 ms in calm, while the hypervisor withheld 25% of the processor time.

The README's job and the tutorial's first job ran on real processes as written. The tutorial's test did not compile, since the page named none of its imports. `GuideTest` cannot notice that, because it compares only the snippets.

## The Javadoc
Two links in the engine's comments failed the release's build. CI does not build the Javadoc, so only step 6 of a release finds such a link.

## The manual
`wc -w` gave 59,964 words for `docs/`, and gives 58,796. We aimed at 55,000. That count takes the bars of tables for words, and without those it is 54,183.
We cut repeats, sample messages and introductions. What is left is mostly limits, formats and remedies that stand only once.
