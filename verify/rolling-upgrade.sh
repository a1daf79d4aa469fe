#!/usr/bin/env bash
# Upgrades a metering job from an earlier build to this one, a node at a time, while 'tidewater chaos' loads, reads, rescales and
# checks it. It goes forward, back, and forward again with SIGKILL. Then it raises the feature level, and has an earlier worker refused.
#
#   verify/rolling-upgrade.sh EARLIER_DISTRIBUTION [ITS_FEATURE_LEVEL]
#
# The builds must talk to each other, which f82a90be and this one do not. It takes seven minutes,
# and the ports 17000 to 17199 of the loopback address.
set -euo pipefail

[ $# -ge 1 ] || { sed -n '5s/^# */usage: /p' "$0" >&2; exit 2; }
earlier=$(cd "$1" && pwd)/tidewater level=${2:-0}
this=$(cd "$(dirname "$0")/.." && pwd)/tidewater
dir=$(mktemp -d)
kafka=127.0.0.1:17000 urls=http://127.0.0.1:17101,http://127.0.0.1:17102
shared=(--job=metering "--bootstrap=$kafka" "--controllers=127.0.0.1:17011,127.0.0.1:17012" "--store=$dir/store"
  --set=failure-timeout=3s --set=snapshot-age=10s)
export TIDEWATER_WARM_UP=0 TIDEWATER_WORKER_OPTS=-Xmx512m

# Nodes 1 and 2 are the controllers.
nodes=(1 2 3 4 5)

fail() {
  echo "rolling-upgrade: $*; see $dir" >&2
  exit 1
}

stop_all() {
  touch "$dir/stopping"
  cat "$dir"/*.pid | xargs kill -9 2>/dev/null || true
  wait
}

# Runs a command to its end, with its pid in a file meanwhile.
track() {
  local name=$1 code=0
  "${@:2}" >>"$dir/$name.log" 2>&1 &
  echo $! >"$dir/$name.pid"
  wait $! 2>/dev/null || code=$?
  rm "$dir/$name.pid"
  return $code
}

# Restarts a node whenever it exits, with the build that its file names.
supervise() {
  local node=$1 build own
  until [ -e "$dir/stopping" ]; do
    build=$(<"$dir/$node.build")
    own=(worker "--id=w$node" "--dir=$dir/w$node")
    if [ "$node" -le 2 ]; then
      own=(controller --partitions=6)
      [ "$build" = "$earlier" ] || own+=("--feature-level=$level")
    fi
    track "$node" "$build" "${own[@]}" "${shared[@]}" "--listen=127.0.0.1:1701$node" "--http=127.0.0.1:1710$node" || sleep 0.2
  done
}

await() {
  local deadline=$((SECONDS + 90))
  until "$@" >/dev/null 2>&1; do
    [ $SECONDS -lt $deadline ] || fail "gave up waiting for: $*"
    sleep 0.2
  done
}

is_ready() { curl -sf "http://127.0.0.1:1710$1/v1/ready"; }
has_ended() { ! kill -0 "$1"; }
is_at_latest_level() { "$this" status "--url=$urls" | grep "^Feature level [0-9]*\. Every node"; }

roll() {
  local build=$1 signal=$2 node pid
  for node in "${nodes[@]}"; do
    await is_ready "$node"
    echo "$build" >"$dir/$node.build"
    pid=$(<"$dir/$node.pid")
    kill "-$signal" "$pid"
    await has_ended "$pid"
    await is_ready "$node"
    echo "${SECONDS}s: node $node runs $build after SIG$signal"
    sleep 2
  done
}

trap stop_all EXIT
track broker "$this" broker "--dir=$dir/kafka" --port=17000 --controller-port=17001 &
for node in "${nodes[@]}"; do
  echo "$earlier" >"$dir/$node.build"
  supervise "$node" &
done
for node in "${nodes[@]}"; do await is_ready "$node"; done
"$earlier" rescale 3 "--url=$urls"
track checker "$this" chaos "--bootstrap=$kafka" "--url=$urls" --duration=5m --min-workers=2 --max-workers=3 "--dir=$dir/record" &
checker=$!
load_ends=$((SECONDS + 300))
sleep 10

roll "$this" TERM
roll "$earlier" TERM
roll "$this" KILL
await "$this" raise-feature-level --yes "--url=$urls"
await is_at_latest_level
echo "${SECONDS}s: the level is raised"
track refused timeout 60 "$earlier" worker "${shared[@]}" --id=late "--dir=$dir/late" || true
grep 'supports feature level' "$dir/refused.log" || fail "an earlier worker was not refused"
[ $SECONDS -lt $load_ends ] || fail "the load ended before the upgrade did"

wait $checker || fail "the checker objects"
tail -n 40 "$dir/checker.log"
trap - EXIT
stop_all
rm -rf "$dir"
