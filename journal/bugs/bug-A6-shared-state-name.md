# A6. A function and an aggregate shared their state if it had the same name

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested what a job's author relies on.
A flow had `aggregate("count", ...)`, and beside it a function with a state called "count". Three clicks gave 1, 3, 5 from one and 2, 4, 6 from the other.

## Cause
An aggregate stores under its bare name. A stage's declared states are a set, so two equal ones became one before the check for a repeated name, and undeclared state was not checked at all.

## Fix
A pipeline does not build if a stage with a function declares a state that one of its operators keeps. A function that uses such a state without declaring it fails in that call, before it has read or written it.

It costs a refusal: such a job must rename its function's state. A function can no longer read an aggregate's state on purpose either. A view still can.

## Test
`NeighboursTest`. Its two refusals fail without the fix. The first reproduction is now refused when the job is built.

## Attacked
The function was put behind `inTimeOrder()`, and the aggregate's state was given a time to live, in each combination. A function that used the state was refused every time, and one that did not ran as before.
