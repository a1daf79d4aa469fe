# KN23. Four things that are unexplained at size

**Open.** Large runs left four things unexplained: a leader that lost its place after 330 workers restarted, restores that read from few of the store's servers, and two delays of 1.4 and 2.9 s.

## How it showed
In the runs at size before d85756c7.

## Cause
Unknown.

## What is left
They have not been run again.

## Test
None, since the cause is unknown.
