# TWL2. A controller's death let an old partition run ahead of a new one

**Fixed.** Wrong answer: later broadcast rows, outside any gap.

**How it showed.** `simulate --job ENDED_TWINS --seed 27` failed on 0b9c8f581. Behind a reminder and a window, a lookup saw a row that was sent 3.3 s after its event. Later builds passed only by their timing, so it was traced on that one.

**Cause.** In a grown input, a new partition's record goes ahead of an old partition's later ones only with a proof: a tick that has it, and a later tick *of the same controller* that lacks the others. `TickSearch.findFollowers` looked for the first of these only up to the page where the record first appears. There it was the last tick of its page, and of a controller that then died. The other controller's ticks were on the next page, and did not count. So the old partition's whole backlog went first, and its keys' timers kept those later cuts.

**Fix.** Both ticks may be on the next page. With that change alone, the record passes its gate on 0b9c8f581, and the seed passes.

**Wrong guess.** The seed also has a change of the graph and a restore, and neither had a part in it.

**Test.** `SourceWindowsTest.anotherControllerProvesTheOrderOfARecordWhoseFirstWitnessDiedAtTheEndOfAPage`.
