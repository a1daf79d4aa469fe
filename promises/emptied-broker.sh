#!/usr/bin/env bash
# emptied-broker.sh EMPTIED [PAUSED]: three brokers alone, numbered 1 to 3. One may be paused for some seconds. Then the others are
# killed, one's disk is emptied (or none's), and all come back at once.
# It prints how many acknowledged records are left, and exits with 1 if any is gone. It needs root and kcat.
# It starts itself again as the first process of new namespaces, so it can meet nobody else's ports or processes.
{ [ $$ = 1 ] && [ -n "${INSIDE:-}" ]; } || INSIDE=1 exec unshare --net --pid --mount-proc --fork --kill-child "$0" "$@"
ip link set lo up
tw=${TIDEWATER:-$(dirname "$0")/../tidewater} emptied=${1:-2} paused=${2:-} kafka=127.0.0.1:21101,127.0.0.1:21102,127.0.0.1:21103
work=$(mktemp -d)
trap '{ kill -9 "${pid[@]}"; wait; } 2>/dev/null; rm -rf "$work"' EXIT
export TIDEWATER_BROKER_OPTS="-Xmx400m -XX:TieredStopAtLevel=1"

start() {
  "$tw" broker --id "$1" --dir "$work/$1" --port $((21100 + $1)) --controller-port $((21200 + $1)) \
    --voters 1@127.0.0.1:21201,2@127.0.0.1:21202,3@127.0.0.1:21203 \
    --set auto.create.topics.enable=true --set num.partitions=6 >"$work/$1.log" 2>&1 &
  pid[$1]=$!
}
listening() { for _ in $(seq 120); do [ "$(cat "$work"/?.log | grep -c 'Kafka is listening')" = 3 ] && return; sleep 1; done; echo "The brokers did not start."; exit 2; }
partitions() { kcat -L -b $kafka -t events 2>/dev/null | grep 'partition [0-9]'; }
in_sync() { for _ in $(seq "$1"); do [ "$(partitions | grep -c 'isrs: .,.,.')" = 6 ] && return; sleep 1; done; return 1; }
records() { timeout 20 kcat -C -b $kafka -t events -e -q 2>/dev/null | wc -l; }

for id in 1 2 3; do start $id; done
listening
in_sync 60 && seq 6000 | sed 's/.*/&:&/' | kcat -P -b $kafka -t events -K: -X acks=all -X enable.idempotence=true 2>/dev/null || exit 2
sleep 6
echo "Acknowledged, and on all three disks: $(records) records."

killed=$(seq 3 | grep -vx "${paused:-0}")
[ -z "$paused" ] || { kill -STOP "${pid[$paused]}"; sleep 10; }
for id in $killed; do kill -STOP "${pid[$id]}"; done
for id in $killed; do kill -9 "${pid[$id]}"; wait "${pid[$id]}"; done 2>/dev/null
rm -rf "${work:?}/$emptied"
for id in $killed; do start "$id"; done
[ -z "$paused" ] || kill -CONT "${pid[$paused]}"
listening
if ! in_sync 40; then
  echo "40 s after all three are back: $(partitions | grep -c 'leader -1') of 6 partitions have no leader. Restarting broker $emptied."
  kill "${pid[$emptied]}"
  wait "${pid[$emptied]}"
  start "$emptied"
  listening
  in_sync 60
fi
left=$(records)
grep -h 'Truncating events.* to offset 0' "$work"/?.log | sed 's/, dir=[^]]*//' | head -2
echo "Left: $left records."
[ "$left" = 6000 ]
