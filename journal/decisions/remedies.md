# Ways out for a blocked job, and skipping one record

## The problem
In 0.1 a range that met a record which throws stayed blocked until the job's code was changed. A record that hangs took every worker in turn. The only
other way out was a new job, which loses the state. Trials from outside found the same kind of dead end for inputs and outputs, so there would be several
commands that each give something up.

## One path for all of them
A remedy is a record in a sealed family. The controller asks its handler what it would give up, answers with that if the request is not confirmed, and
otherwise logs it with the request's nonce and answers when it is durable. A new remedy needs a record, a handler, a route and a command.

`--yes` cannot come from a config file or the environment, as every other option can, because it would then confirm what nobody had read.

## Where a skip lives
| option | for | against |
| --- | --- | --- |
| A call to the range's owner | Nothing is logged. | It is lost if the owner fails before its next commit, and a worker that hangs cannot take the call. |
| A new epoch whose checkpoint is one offset later | Workers need no change. | It cannot write the dead letter in the same commit. It cannot name a timer, or a record that a joined range has not reached yet. |
| **The control log, and every assignment** | It outlasts every node, and a new owner has it with its ranges. The dead letter and the new offset are one commit. | Each event checks whether any skip stands, and every worker gets two more assignments. |

We did not measure these against each other, since only the last is right in every case.

## What we got wrong at first
- A timer was named by its cell's name in hexadecimal. That name holds the key, and Tidewater promises to log no key, so it is now a 64-bit hash.
- Checking for a skip just before the call is not enough. A range that waits for a page runs the records behind it, so a record that hangs would
  hang there. The planted bug `run-a-skipped-record-ahead` shows this.

## Limits
- Only a worker that lives can say which record it is on. If a record kills its process, the status gives the last committed offset, and the operator has
  to find the record and use `--force`.
- A stage with event time decodes each record once more, for the watermark. A skip does not stop that, so it does not help if the codec itself hangs.
- A savepoint does not carry skips. A job that starts from one before the record is blocked on it again.
- If a timer's owner died between the commit and its next heartbeat, that skip was never spent. [That is fixed](../bugs/bug-K38-timer-skip-never-spent.md).
