# What a node and a command may spend on starting

A new worker often starts on one core, or beside busy ones, just when the job needs it; and `tidewater rescale` is inside
every benchmark's timing. The plan was Javalin for HTTP and Jackson's data binding for JSON, so we measured what they cost
before any of our code runs: a JVM on one core that does the one thing and halts. Three runs each, on a shared machine.

| what it does | CPU seconds | peak memory, MB |
| --- | --- | --- |
| nothing | 0.06 | 44 |
| Javalin 7.3 starts and answers one request | 1.58-2.39 | 122 |
| the JDK's server does the same, on virtual threads | 0.34-0.50 | 64 |
| jackson-databind writes and reads one record | 0.89-1.25 | 80 |
| jackson-jr does the same | 0.28-0.29 | 58 |
| `HttpClient.newHttpClient()` | 0.53-0.55 | 75 |
| picocli parses one option | 0.36-0.50 | 60 |

**Chosen:** the JDK's server, jackson-jr and `HttpURLConnection`. The API has four routes, and a console needs only files
and a stream of events beside them. The price is a hundred lines that map records to snake_case, and that the server
sends header names as `Tidewater-epoch`, which HTTP treats as the same name. Picocli stays: its help and errors are worth it.

The API later moved to Netty, because the JDK's server could not be defended against [floods](floods.md).

**A wrong guess:** that a class-data archive would halve a command's time. `rescale` against a stand-in server took
0.41-0.54 s through the launcher; its JVM alone took 0.37 s, and 0.29-0.31 s with an archive, which leaves out picocli's
classes because their format is too old. That does not pay for a training run after every build.

**Builds and running nodes.** A JVM reads its jars for as long as it lives, and Maven rewrites them in place. So the
launcher runs everything from a copy under `.run/`, named by its checksum, and a local cluster remembers its copy: a worker
that a later `rescale` starts runs the same code as its peers.

**Starting on two cores.** With Kafka, a controller and five to eight idle workers on two cores, the longest stall of a
worker's loop was 0.59 s (two runs), and the default 1.5 s failure timeout fenced nobody. That is little margin for a busy
worker. But a restart waits about four timeouts, for the old controller and then the old workers: 35 s in all at 5 s,
against 20 s at 1.5 s. Small machines get 3 s.

Both runs also showed a bug: `rescale 8` became two plans, so `--wait` returned early. The status listed a spare as soon
as it was admitted, but plans use only those that have sent a heartbeat. Now the status waits for that too.
