# KN4f. A timer in processing time made other calls see a later broadcast table

**Fixed.** At feature level 3, such a timer sees [no more than its range has reached](../decisions/the-turn-of-a-timer-in-processing-time.md). No format has changed.

## How it showed
Found in an outside test of 47b3386f1, on real processes, in two ways. Controllers ran throughout, so there was no gap.

| job | fault | what was wrong |
| --- | --- | --- |
| alarms, a `keyBy`, and a lookup | One of two workers was paused for 4.5 s. | 17 of 40 events got a price that was sent 1.5 s after their acknowledgement. Without the alarms, none did. |
| a window with `earlyEvery`, and a lookup | The workers were down for 15 s. | 1,059 closed windows and 611 corrections saw rows from up to 31 s later. Without early results, none did. |

## Cause
The timer had no cut, so it saw the table of its time of day, wherever its range stood in its input. A key never goes back, so the key's waiting records then saw that table too.
What it emitted had no cut either. A later stage took that for nothing new, and let it pass the other senders' earlier records.

**Why no check saw it.** The twins' only timer in processing time neither looked at a table nor sent anything on.

## Tests
`BroadcastTimersTest`, six shapes of `BroadcastTurnsTest`, and the twins' trait `ALARMS_BEFORE_A_LOOKUP`. `planted-bugs/broadcast.txt` puts both forms back.
