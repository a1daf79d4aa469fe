#!/usr/bin/env bash
# Makes the files of one build in this directory, by running that build. README.md says what they are. It needs kcat and a JDK 25.
#
#   make.sh RELEASE DISTRIBUTION savepoint JOB
#   make.sh RELEASE DISTRIBUTION running metering
#   make.sh RELEASE DISTRIBUTION stopped JOB
set -euo pipefail

[ $# = 4 ] || { sed -n '4,6s/^# */usage: /p' "$0" >&2; exit 2; }
here=$(cd "$(dirname "$0")" && pwd)
out=$here/$1 tidewater=$2/tidewater lib=$2/lib kind=$3 job=$4
case $job in
  metering) inputs=readings outputs='usage notices' ;;
  metering-accounts) inputs=readings outputs='usage notices accounts' ;;
  balances) inputs=deposits outputs=balances ;;
  billing) inputs='billing-tariffs billing-customers billing-usage' outputs='billing-invoices billing-revenue billing-unbilled' ;;
  orders) inputs='shop.public.customers shop.public.orders' outputs=named-orders ;;
  nexmark) inputs='persons auctions bids' outputs='nexmark-q3 nexmark-q5 nexmark-q8 nexmark-q11' ;;
  nexmark-q3 | nexmark-q8) inputs='persons auctions' outputs=$job ;;
  nexmark-q5 | nexmark-q11) inputs=bids outputs=$job ;;
  *) echo "make.sh: it has no inputs for the job $job; add them" >&2; exit 2 ;;
esac
scratch=$(mktemp -d)
cluster=$scratch/cluster
options=(--dir "$cluster" --job "$job" --workers 2 --partitions 2 --worker-heap 256m)
broker=''
trap '"$tidewater" down --dir "$cluster" >/dev/null || true; [ -z "$broker" ] || kill -9 "$broker"; rm -rf "$scratch"' EXIT

send() {
  kcat -P -b "$bootstrap" -t "$1" -K $'\t' -X partitioner=murmur2 -X enable.idempotence=true
}

start_kafka() {
  "$tidewater" broker --dir "$scratch/kafka" --port 17000 --controller-port 17001 >"$scratch/broker.log" 2>&1 &
  broker=$!
  options+=(--bootstrap 127.0.0.1:17000 --create-input)
  until kcat -L -b 127.0.0.1:17000 >/dev/null 2>&1; do kill -0 "$broker"; sleep 1; done
}

# The billing job joins as of its customers' timestamps. Old ones count only if they are there before the job is.
send_old_customers() {
  "${JAVA_HOME:+$JAVA_HOME/bin/}java" -Dslf4j.internal.verbosity=ERROR -cp "$(printf '%s:' "$lib"/{kafka-clients,slf4j-api}-*.jar)" \
    "$here/SendOld.java" 127.0.0.1:17000 billing-customers <"$here/inputs/billing-customers.old.tsv"
}

# A wait that is too short gives other results than the other builds did, which is refused below.
send_all() {
  for topic in $inputs; do send "$topic" <"$here/inputs/$topic.$1.tsv"; done
  sleep 6
}

results() {
  for topic in $outputs; do kcat -C -q -e -b "$bootstrap" -t "$topic" -f '%t\t%k\t%s\n'; done |
    awk -F '\t' '$1 == "usage" || $1 == "accounts" { last[$1, $2] = $0; next } { print } END { for (key in last) print last[key] }' | LC_ALL=C sort
}

savepoint() {
  send_all before
  # Its customers can take 20 s to count as idle, and its first results wait for that.
  [ "$job" != billing ] || sleep 25
  "$tidewater" savepoint take --dir "$cluster"
  results >"$scratch/before"
  send_all after
  results | LC_ALL=C comm -13 "$scratch/before" - >"$scratch/after"
  [ -f "$here/results/$job.tsv" ] || cp "$scratch/after" "$here/results/$job.tsv"
  diff "$here/results/$job.tsv" "$scratch/after"
  (cd "$cluster/store" && jar --create --no-manifest --file "$out/$job.zip" savepoint.*)
}

kill_nodes() {
  awk -F '[:,]' '/"kind"/ { is_node = $2 !~ /broker/ } /"pid"/ && is_node { print $2 }' "$cluster/cluster.json" | xargs kill -9
  "$tidewater" down --dir "$cluster"
}

# The first half of the input is flushed to the store, and the second is only in the journal when every node is killed.
running() {
  head -n 12 "$here/inputs/readings.before.tsv" | send readings
  sleep 35
  tail -n +13 "$here/inputs/readings.before.tsv" | send readings
  sleep 8
  results | grep '^notices' >"$here/results/metering-notices-before.tsv"
  kill_nodes
  (cd "$cluster" && jar --create --no-manifest --file "$out/running-$job.zip" cluster.json kafka-cluster-id kafka store)
}

# As running, for any job, and on a broker of its own. The last four records of its last input are only in the journal.
stopped() {
  local last=${inputs##* }
  for topic in ${inputs% *}; do send "$topic" <"$here/inputs/$topic.before.tsv"; done
  head -n -4 "$here/inputs/$last.before.tsv" | send "$last"
  sleep 35
  tail -n 4 "$here/inputs/$last.before.tsv" | send "$last"
  sleep 8
  results >"$scratch/published.tsv"
  kill_nodes
  kill "$broker"
  wait "$broker" || true
  broker=''
  jar --create --no-manifest --file "$out/stopped-$job.zip" -C "$scratch" published.tsv -C "$scratch" kafka -C "$cluster" store
}

mkdir -p "$out" "$here/results"
[[ $job != billing && $kind != stopped ]] || start_kafka
[ "$job" != billing ] || send_old_customers
TIDEWATER_WARM_UP=0 "$tidewater" up "${options[@]}" | tee "$scratch/up"
bootstrap=$(awk '$1 == "Kafka:" { print $2 }' "$scratch/up")
"$kind"
