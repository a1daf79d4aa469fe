# RC2. A local broker takes a path with a comma for two

**Open.** Rank 3, outage. One of several brokers stops with a `NoSuchFileException` for `log/meta.properties`, which does not name the cause. A lone broker starts, but its data is not in the directory that it was given. Choose a path with no comma.

## How it showed
Three of [the release checks of 0.2](../runs/promise-checks.md#the-release-checks-of-02) had a comma in their names, and so in their directories. Their brokers stopped at every start. Those runs now have other names.

## Cause
`BrokerSettings` gives the path to Kafka as `log.dirs`, which is a list. Kafka creates a directory for each half, the second of them under the working directory. The broker then looks for its files at the whole path.

## Design for a fix
The broker would refuse such a path before it writes anything, and say why.

## Test
It has none yet. A first attempt expected a lone broker to stop too, and showed that it starts.
