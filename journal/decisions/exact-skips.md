# A skip of an operator's timer gives up one thing

## The problem
`skip-record --timer` deletes a timer. An operator's timer may release many records, and does bookkeeping that later results need
([PB2](../bugs/bug-PB2-skip-drops-a-whole-instant.md), [PB3](../bugs/bug-PB3-skipped-result-silences-a-window.md)).

## Options
| option | why not, or why |
| --- | --- |
| A timer for each held record | Every record of every such job would pay, and stored instants would need a migration. Not built. |
| Split an instant as soon as its call throws | It does nothing for a call that hangs, and rewrites state at each outage of a service. Not built. |
| Search in memory, with no stored format | A record that hangs would kill each new owner under the same standing order. Not built. |
| **Replace the timer with a `SkippedTimer`** | Only a skip pays. The search is committed like any call, so it survives moves and failovers. |

Each step of the search has a number in its tag. Otherwise a new owner that began again at a sound record would be blocked in the name of the one that hung, and the next skip would drop the wrong record.

## Wrong guesses
- The first draft stored the search at the instant's own time. A function's timer with an empty tag sorts before it, and would release the whole instant
  between two steps. To keep that timer unset until the end would lose a cancellation by one of the records. The search now lies a millisecond earlier.
- It had no `Feature`, since d85756c7 ignores the tag. But that build would then lose the instant, in a mixed fleet or after going back.
