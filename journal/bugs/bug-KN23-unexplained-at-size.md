# KN23. Three things that are unexplained at size

**Open.** Large runs left three things unexplained: restores that read from few of the store's servers, and two delays of 1.4 and 2.9 s.

## How it showed
In the runs at size before d85756c7.

## Cause
Unknown.

A fourth was a leader that lost its place 15 s after 330 workers restarted. That is most likely [FL20](bug-FL20-leaders-depose-each-other.md): the simulator shows the same course from 2,000 workers on, with warm code.
The real leader had just started, so its code was cold, and each of its 330 closers also searched every output partition. Nobody profiled that leader, so this is not proved.

## What is left
They have not been run again.

## Test
None, since the cause is unknown.
