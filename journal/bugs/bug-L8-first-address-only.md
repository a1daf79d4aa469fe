# L8. A node tried only the first address of a broker's name

**Fixed.** Rank 3, outage.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested commits, outputs, inputs and the Kafka client.
A name had two addresses, and only the second had a broker. As `--bootstrap`, no node started. As the broker's advertised name, with the first address dropping connections, no controller led.

## Cause
`Endpoint.acceptsConnections` resolved one address. And `Connection` closed a dial that had timed out with `NetworkClient.close`, which forgets which address it had tried.

## Fix
The probe tries every address, and a dial that times out is ended with `NetworkClient.disconnect`, after which the next address is tried.
Each new connection still starts at the first address, so one that drops connections costs it 2.5 s and a retry.

## Test
`DeadAddressIT` has both forms at once, and fails without the fix. In the first reproduction, run again in both forms, the worker joined.

## Attacked
The bootstrap name had three addresses: one refused connections, one dropped them, and the last had the broker. A controller and a worker started and gave right results.
With `request.timeout.ms=120000`, and on a crowded machine, that took 80 s.
