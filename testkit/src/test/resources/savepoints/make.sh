#!/usr/bin/env bash
# make.sh DIRECTORY DISTRIBUTION JOB_CLASS: adds that directory, as README.md describes. It needs kcat, a JDK and this tree's compiled tests.
set -euo pipefail

[ $# = 3 ] || { echo "usage: make.sh DIRECTORY DISTRIBUTION JOB_CLASS" >&2; exit 2; }
here=$(cd "$(dirname "$0")" && pwd)
out=$here/$1 tidewater=$2/tidewater job=$3
scratch=$(mktemp -d)
cluster=$scratch/cluster
trap '"$tidewater" down --dir "$cluster" >/dev/null; rm -rf "$scratch"' EXIT

# send FROM UNTIL: the events of EveryKindOfState.events. If the wait is too short, OldSavepointsTest fails.
send() {
  for ((n = $1; n < $2; n++)); do echo "u$((n % 7)) $((n * 1000)),i$(((n * n + n / 13) % 5))"; done |
    kcat -P -b "$bootstrap" -t events -K ' ' -X partitioner=murmur2 -X enable.idempotence=true
  sleep 8
}

answers() {
  kcat -C -q -e -b "$bootstrap" -t answers -f '%k %s\n' | LC_ALL=C sort
}

last_rows() {
  kcat -C -q -e -b "$bootstrap" -t rows -f '%k %s\n' | awk '{ last[$1] = $0 } END { for (key in last) print last[key] }' | LC_ALL=C sort
}

mkdir "$out" "$out/store"
mkdir -p "$scratch/job/META-INF/services" "$scratch/job/dev/tidewater/testkit"
echo "dev.tidewater.testkit.$job" >"$scratch/job/META-INF/services/dev.tidewater.api.JobProvider"
cp "$here"/../../../../target/test-classes/dev/tidewater/testkit/{EveryKindOfState,LaterOperators}*.class "$scratch/job/dev/tidewater/testkit"
jar --create --file "$scratch/job.jar" -C "$scratch/job" .

TIDEWATER_WARM_UP=0 "$tidewater" up --dir "$cluster" --jar "$scratch/job.jar" --workers 2 --partitions 2 --worker-heap 256m | tee "$scratch/up"
bootstrap=$(awk '$1 == "Kafka:" { print $2 }' "$scratch/up")
send 0 120
"$tidewater" repartition split --dir "$cluster" --wait
send 120 200
"$tidewater" savepoint take --dir "$cluster"
answers >"$scratch/before"
send 200 320
answers | LC_ALL=C comm -13 "$scratch/before" - >"$out/later-answers.txt"
[ "$job" != LaterOperators ] || last_rows >"$out/last-rows.txt"
cp "$cluster"/store/savepoint.* "$out/store"
