# One contract for the simulated Kafka and the real one

## The problem
Version 0.1 passed a long run of the simulator, and still gave wrong answers on stock Kafka. The simulated and the real log already shared a contract, but it
covered only what the engine itself does to a healthy log. Nothing in it deleted a topic, compacted one, or deposed a leader, so in those ways
the simulator was free to be kinder than Kafka.

## Options
| option | why not, or why |
| --- | --- |
| more faults in the black-box checker only | It is needed too, but a run takes minutes and meets few interleavings. It does not make the simulator truer. |
| random calls to both logs, with the answers compared | Many answers may rightly differ: where a read stops, when the cleaner runs, which broker is asked. The comparison would be a third model of Kafka. |
| **examples, with an operator behind an interface** | Chosen. Each test states one thing that the engine relies on, and [the list of assumptions](../../docs/assumptions.md) can cite it. |

`KafkaOperator` has the operations. On real brokers it uses Kafka's own clients, and a proxy to depose a leader. In the simulator it calls what the faults call.
The 14 tests take 35 s on three brokers. The log in memory is too simple for them, so it passes only the part of the contract that needs no failure and no producer state.

## What differed
- **The simulator had no transactions**, only gaps where markers would be. It now has them, and the ledger's senders open one now and then and abort it.
  That found a bug of 0.1 in two of the first 400 seeds. A range reads ahead while it waits for its predecessor. If that read held only a marker or aborted records, asking for the range's lag crashed the worker.
- **Its compaction** hid batches from a search, but still gave their records to readers. The contract's compaction now goes by key, and removes them for both. The fault that compacts outputs at random is as it was, since nothing reads those.
- **A compacted topic** refuses a record with no key, and the simulator took it.
- **The log in memory** did not refuse an offset past the end.
- **Kafka 3.9** takes a record that is stamped any time ahead, and 4.4 refuses one that is an hour ahead. The contract sets the limit on both.
- **The simulator is harsher** with a deposed leader: it misleads a client for up to 30 s, and the real client leaves within seconds. The contract allows both.

Unclean elections are not in the contract. `TruncationIT` imitates one, with a real broker that comes back without the end of its log.
