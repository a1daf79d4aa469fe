# A broadcast lookup sees a recorded cut, and waits for its turn

A lookup in a backlog went by senders' timestamps ([the earlier decision](the-time-of-a-broadcast-lookup.md)). That missed changes when a clock went wrong ([BV6a](../bugs/bug-BV6a-a-wrong-clock-that-nobody-saw.md)).
It now sees the table's offsets at the end of its event's window. That cut travels with the record.
