#!/usr/bin/env bash
# Runs a job of two stages until the controller has trimmed the topic between them twice, and checks every answer. At the start and after
# each trim, the job is rescaled, and loses a worker and then all workers with their disks. The first trim empties a partition. Every
# process is then restarted, the broker too, before that partition is written again.
#
#   verify/stage-trims/run.sh [DISTRIBUTION]
#
# No clock or setting is changed, so it takes about 75 minutes. It needs kcat and jq, and JAVA_HOME must name a JDK 25.
set -euo pipefail

here=$(cd "$(dirname "$0")" && pwd)
dir=$(mktemp -d)
[ $# = 1 ] || "$here/../../tidewater" dist "$dir/dist"
dist=${1:-$dir/dist}
partitions=4 teams=8

say() { echo "${SECONDS}s: $*"; }
fail() { say "$*; see $dir" >&2 && exit 1; }
cluster() { "$dist/tidewater" "$@" "--dir=$dir/cluster"; }

await() {
  local deadline=$((SECONDS + $1))
  until "${@:2}" >/dev/null 2>&1; do
    [ $SECONDS -lt $deadline ] || fail "gave up waiting for: ${*:2}"
    sleep 2
  done
}

# Sends an event a second for each of the five players of so many teams. The last batch is acknowledged before the next is sent.
start_load() {
  touch "$dir/sending" "$dir/sent"
  while [ -e "$dir/sending" ]; do
    awk -F: -v "teams=$1" '{ sent[$1]++ }
      END { for (p = 0; p < 5 * teams; p++) printf "p%d:t%d %d\n", p, p / 5, sent["p" p] + 1 }' "$dir/sent" >"$dir/batch"
    kcat -b "$kafka" -P -t events -K: -X partitioner=murmur2 -X enable.idempotence=true <"$dir/batch"
    cat "$dir/batch" >>"$dir/sent"
    sleep 1
  done &
  load=$!
}

stop_load() {
  rm "$dir/sending"
  wait "$load"
}

has_every_result() {
  kcat -b "$kafka" -C -t results -e -q -f '%k %s\n' >"$dir/results"
  [ "$(wc -l <"$dir/results")" -ge "$(wc -l <"$dir/sent")" ]
}

check() {
  await 120 has_every_result
  awk '$3 != ++players[$2] || $4 != $3 || $5 != ++teams[$1] { print "wrong: " $0; exit 1 }' "$dir/results" || fail "an answer is wrong"
  cmp <(awk '{ print $2 ":" $1, $3 }' "$dir/results" | sort) <(sort "$dir/sent") || fail "the results are not those of the events"
  say "all $(wc -l <"$dir/results") answers are right. The topic between the stages has offsets $(extents | paste -sd,)"
}

offsets() { for ((p = 0; p < partitions; p++)); do kcat -b "$kafka" -Q -t "$between:$p:$1" | awk '{ print $NF }'; done; }
extents() { paste -d- <(offsets -2) <(offsets -1); }
trimmed() { offsets -2 | awk '{ sum += $1 } END { print sum }'; }
has_trimmed_over() { [ "$(trimmed)" -gt "$1" ]; }
has_an_emptied_partition() { extents | grep -E '^([1-9][0-9]*)-\1$'; }

kill_workers() {
  cluster status --json | jq -r "$1 | \"\(.pid) \(.dir)\"" >"$dir/victims"
  while read -r pid disk; do
    kill -9 "$pid"
    rm -rf "$disk"
  done <"$dir/victims"
}

go_through_faults() {
  start_load $teams
  cluster rescale 3 --wait
  sleep 5
  kill_workers '.workers[0]'
  sleep 10
  cluster rescale 2 --wait
  kill_workers '(.workers + .spares)[]'
  sleep 2
  cluster up
  sleep 10
  stop_load
  check
}

restart_everything() {
  cluster down
  cluster up
}

"$JAVA_HOME/bin/javac" -cp "$(echo "$dist"/lib/tidewater-api-*.jar)" -d "$dir/job" "$here/Teams.java"
mkdir -p "$dir/job/META-INF/services"
echo Teams >"$dir/job/META-INF/services/dev.tidewater.api.JobProvider"
"$JAVA_HOME/bin/jar" -cf "$dir/teams.jar" -C "$dir/job" .

trap 'rm -f "$dir/sending"; cluster down' EXIT
kafka=$(cluster up "--jar=$dir/teams.jar" --workers=2 --spares=1 --partitions=$partitions --unflushed --worker-heap=256m --json | jq -r .bootstrap)
between=$(cluster status --json | jq -r '.stages[1].topic')
restart_everything
go_through_faults

start_load 1
await 5400 has_an_emptied_partition
stop_load
check
first=$(trimmed)
restart_everything
go_through_faults

start_load $teams
await 900 has_trimmed_over "$first"
stop_load
go_through_faults

trap - EXIT
cluster down
rm -rf "$dir"
