# Rewriting the manual for a stranger

**Problem.** At `47b3386f1` the README and `docs/` had about 96,000 words by `wc -w`. A review found them too terse: rules came as lists of exceptions, and few had an example.
Each fix had added a sentence to the page nearest its bug. So one page told an operator how to rescale, and also every threshold by which a slow machine is judged.

**Options.**

| option | what speaks against it |
| --- | --- |
| Rewrite each sentence plainly, and keep them all. | Plain sentences are longer, so the manual would have grown. |
| Move the pages into six folders. | Messages, alerts and hundreds of links name these files, and the README's table groups them as well. |
| Keep what a reader acts on, and give the rest another home. | A fact can get lost on the way. This won. |

**Where things went.** Most of the saving is a move, and not a deletion.

| what | its home |
| --- | --- |
| the ledger of promises, with its sentences unchanged | [promises/LIST.md](../../promises/LIST.md) |
| what checks each guarantee | [verify/README.md](../../verify/README.md#what-checks-each-promise) |
| what differs below a feature level, and upgrades from old builds | [one page of the manual](../../docs/older-jobs.md) |
| the thresholds of scaling, balancing and slow machines | [the controller's thresholds](the-controllers-thresholds.md) |
| the protocol's constants and bookkeeping | [its corner cases](the-protocols-corner-cases.md), as they were |
| each run with TLS | [what TLS costs](../runs/what-tls-costs.md) |
| the packages of a worker and a controller | their `package-info.java` |

Details that a command's help, a refusal or `/v1/openapi.json` gives on the spot were deleted. So were descriptions of inner steps that change nothing for a user. `git show 47b3386f1:docs/PAGE.md` has them.

**Checks.** A script listed every name in backticks that the old pages had and the new ones lacked. That brought back about ten facts, such as the objects that savepoints leave in the store.
It cannot find a lost sentence that names nothing. No test had checked the links, so `ManualLinksTest` now does.

**Wrong guesses.**
- The old manual never said how a job defines a view. The first draft named `withView`, which only wrappers use. The builder's call is `answering`.
- Two pages still linked to known issues that the README no longer had. Their anchors were valid, so no link check could have found them.
