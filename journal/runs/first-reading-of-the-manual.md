# A first reading of the manual

A model that had seen none of the source read the docs of `e981afc6`. From those alone it wrote a job, and guessed where three changes would go. It then checked the guesses against the code.
That is one reading by one model. It read whole pages where a person might skim, so it says little about how long a person would take.

## The job
It joins bicycle rides with their stations' districts by `joinAsOf`, and sums the fares in hourly windows. It compiled at the first try, and its test passed under all three disruptions at the second.
On a local cluster it gave the right sums through a rescale from two workers to three. A shorter form is now in [the tutorial](../../docs/tutorial.md#join-with-a-table).

| what slowed it | what was mended |
| --- | --- |
| The test got no results and no error. The page on testing said to advance the clock past the idle timeout, but an idle table only follows the clock, which was then still before the window's end. | The page says how far to advance, and the tutorial shows it. |
| The machine's Maven ran on JDK 17, so `mvn package` succeeded with no test run. The tutorial said so in passing. | It says so in bold, with the way to check. |
| The only example of a join used a `topic(...)` that no page defined, so the table's event time had to be put together from three pages. | The tutorial has a whole join, and the page on joins begins with which one to use. |
| The tutorial's test used AssertJ, which the starter project lacks. | It uses JUnit's assertions. |
| The tutorial was the first fifth of a page of reference. | It has a page of its own. |

## The three changes
| change | the guess from the docs | what the code showed |
| --- | --- | --- |
| a new problem code | `protocol.problem`, and the runbook | Right, and that package says how. No page said what gathers the problems for `status`. |
| a new field in a commit | the package `journal`, `CommitDraft`, and the rules for numbered fields | The rules were enough, but `JournalRecord` was named only in an example about a fence. `Committer` builds the record. A field that a range must keep also needs `Section.applyTo` and `Checkpoint`, which no page said. |
| a new kind of keyed state | `api`, and `StateAccess` in `worker.call` | `StateAccess` is in `worker.cache`. A list is named in 32 source files, among them those for expiry, erasure, schemas, exports and imports, and no page warned of those. Commits, SST files and moves name none. |

[The table of where a change goes](../../CONTRIBUTING.md#where-a-change-goes) now has all three.
