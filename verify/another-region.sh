#!/usr/bin/env bash
# Follows docs/another-region.md with two local Kafkas and Apache Kafka's MirrorMaker, which it fetches. It takes a few minutes.
set -euo pipefail
cd "$(dirname "$0")/.."

module=$PWD/verify/mirror-maker
./tidewater maven -q -f "$module/pom.xml" package
MIRROR_MAKER_CLASSPATH=$module:$(cat "$module/target/classpath.txt") ./tidewater test MirrorIT
