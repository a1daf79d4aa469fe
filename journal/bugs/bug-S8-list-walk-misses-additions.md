# S8. A walk over a list missed what was added once the list had been emptied

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested keyed state and its migration.
A call used a list as a work queue. It removed the only task and added the next, and the walk ended with that one left behind.

## Cause
A list gives positions out again after it has been emptied, or after `removeLast`, and a walk goes by position. A backward walk had the opposite fault, and met elements that were added behind it.

## Fix
`ListWalks` notes within a call each position from which a list is filled again, and a walk that has passed it takes up from there. Lists with a time to live use it too. Nothing stored has changed.

It costs a lookup each time that a call opens a list.

## Test
`ListWalksTest`, of which five of six cases fail without the fix. The first case is the first reproduction.

## Attacked
`ListWalksTest.alwaysGoesOnToTheNextElementThatIsLeftWhateverTheCallDoes` holds 300 random mixes of steps, additions and removals against a model, in both directions, with and without a time to live. It found nothing.
