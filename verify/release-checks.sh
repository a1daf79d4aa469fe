#!/usr/bin/env bash
# Makes the fault runs that a release needs, several at once, each on cores of its own.
#
#   verify/release-checks.sh SEED CORES [PATTERN]
#
# SEED is a number that no earlier release has used, CORES is a list such as 0-31, and PATTERN picks runs by their names.
# With MINUTES set, no run starts that is likely to end later. EARLIER is the launcher of the last release's distribution.
# It exits with 1 if a run failed, and else with 2 if one was not made. See "Before a release" in README.md.
# shellcheck disable=SC2317 # the commands of the runs are called by name
set -euo pipefail

cores_per_run=4
# A run that takes this many minutes has hung.
longest_minutes=30

# Each line is a run's name, the minutes that it usually takes, and its command. They start in this order,
# so those that a release cannot do without come first, and among them the longest.
runs() {
  cat <<'RUNS'
shop-operations 20 chaos --job shop --operations --rate 300
shop-disasters 6 small_chaos --job shop --disasters --rate 200
shop-tls 5 small_chaos --job shop --tls --rate 200
metering-operations 15 small_chaos --operations --rate 500
trims 14 check 0 changes=trims
trials-of-faults 9 check 30 trials=storm,outage,cut-broker,clocks,wrong-clock-at-start,suspension
storms 7 check_onto_9_partitions 80
changes 8 check 30 changes=storm,growth,graph,growth,restore
trials-of-upgrades 7 check 30 trials=level,upgrade,stop
metering-disasters 4 small_chaos --disasters --rate 500
metering-tls 4 small_chaos --tls --rate 500
earlier-data 5 check_from_earlier 0 earlier-data
RUNS
  for job in $(simulated_jobs); do
    echo "simulate-$job 1 simulate --job $job --seeds 40"
  done
  echo "trials-of-remedies 6 check 0 trials=large-reads,backlog,blocked-output,poison,lost-input"
  for trap in coming-home,slow-machines small-disks,store-outage dead-machines,shared-files; do
    # The name becomes a directory, and Kafka takes a comma in a path for a list.
    echo "${trap/,/+} 7 check 0 $trap"
  done
  echo "full-disks 5 check_an_import 0 full-disks"
  for trap in lost-files lost-journal lost-control-log stale-brokers old-voter forgotten-after-a-cut \
    frozen-through-replace journal-lost-in-a-savepoint empty-voter forgotten-producer; do
    echo "$trap 5 check 0 $trap"
  done
}

fail() {
  echo "release-checks: $*" >&2
  exit 2
}

simulated_jobs() {
  "$TIDEWATER" simulate --help | tr -d '\n' | sed 's/.*One of \([^(]*\)(default.*/\1/; s/,/ /g'
}

# Prints the cores of each run that can go at once, from a list such as 0-7,16-23.
groups_of() {
  local span
  for span in ${1//,/ }; do seq "${span%-*}" "${span#*-}"; done | sort -nu |
    xargs -n "$cores_per_run" | awk -v size="$cores_per_run" -v OFS=, 'NF == size { $1 = $1; print }'
}

# These are the commands of the runs. Each becomes the run's process.
chaos() { pinned "$TIDEWATER" chaos --seed "$seed" --duration 1m --dir "$TMPDIR/run" "$@"; }
small_chaos() { chaos --max-workers 3 --controllers 2 --partitions 3 --meters 500 --reads 50 "$@"; }
simulate() { pinned "$TIDEWATER" simulate --from "${seed}000" "$@"; }
check() { RATE=300 SHRINK=4 pinned "$home/promises/check.sh" "$seed" "$@"; }
check_onto_9_partitions() { HEIR_PARTITIONS=9 check "$@"; }
check_an_import() { IMPORT=1 check "$@"; }
check_from_earlier() { EARLIER=$earlier check "$@"; }

pinned() {
  exec timeout --verbose --kill-after=10s "${longest_minutes}m" taskset -c "$cores" "$@"
}

# report VERDICT DETAIL
report() {
  printf '%-7s %-28s seed %-7s %s\n' "$1" "$name" "$seed" "$2" | tee -a "$dir/verdicts"
}

make_run() {
  local began=$SECONDS
  # shellcheck disable=SC2086 # the command is split into words on purpose
  TMPDIR=$dir/$name $command >"$dir/$name.log" 2>&1 </dev/null &
  if wait $!; then
    report passed "$((SECONDS - began)) s"
    rm -rf "${dir:?}/$name"/*
  else
    report FAILED "$((SECONDS - began)) s, exit code $?; see $dir/$name.log"
  fi
}

# The shop job needs a pair of groups. See journal/bugs/bug-K63-unexplained-failed-runs.md.
would_starve() {
  [[ $name == shop-* && $(taskset -c "$cores" nproc) = "$cores_per_run" ]]
}

# Makes runs on some cores until none is left. To create a run's directory is to claim it.
work_on() {
  local cores=$1 seed name minutes command
  trap end_children TERM
  while read -r seed name minutes command; do
    if would_starve || ! mkdir "$dir/$name" 2>/dev/null; then
      continue
    elif [[ $command == check_from_earlier* && -z $earlier ]]; then
      report "NOT RUN" "EARLIER is not set"
    elif [ -n "${MINUTES:-}" ] && ((SECONDS + 60 * minutes > 60 * MINUTES)); then
      report "NOT RUN" "it would not end within $MINUTES minutes"
    else
      make_run
    fi
  done <"$dir/runs"
}

end_children() {
  jobs -p | xargs -r kill 2>/dev/null
  wait
  exit 2
}

[[ ${1:-} =~ ^[1-9][0-9]{0,8}$ && ${2:-} =~ ^[0-9]+(-[0-9]+)?(,[0-9]+(-[0-9]+)?)*$ ]] || fail "$(sed -n '4s/^# */usage: /p' "$0")"
[[ ${MINUTES:-1} =~ ^[1-9][0-9]*$ ]] || fail "MINUTES is '$MINUTES', and must be a whole number."
[ -x "${JAVA_HOME:-}/bin/javac" ] || fail "set JAVA_HOME to a JDK 25."
[ "$(id -u)" = 0 ] || fail "run this as root, since each run makes a network of its own."
groups=$(groups_of "$2")
[ -n "$groups" ] || fail "give it at least $cores_per_run cores."
for cores in $groups; do
  [ "$(taskset -c "$cores" nproc 2>/dev/null)" = "$cores_per_run" ] || fail "this machine lacks some of the cores $cores."
done
# The check would start every run on the build that EARLIER names.
earlier=${EARLIER:-}
unset EARLIER
[[ -z $earlier || -f $earlier ]] || fail "EARLIER is '$earlier', and must be the launcher in a distribution."

home=$(cd "$(dirname "$0")/.." && pwd)
dir=$(mktemp -d -t release-checks-XXXXXX)
# All runs share one copy of the build, so the tree may be built again meanwhile.
"$home/tidewater" dist "$dir/dist" >/dev/null
export TIDEWATER=$dir/dist/tidewater
runs | awk -v first="$1" -v pattern="${3:-.}" '$1 ~ pattern { printf "%d%02d %s\n", first, NR, $0 }' >"$dir/runs"
[ -s "$dir/runs" ] || { rm -rf "$dir"; fail "no run has a name that matches '$3'."; }
echo "$(wc -l <"$dir/runs") runs of $(git -C "$home" describe --always --dirty), with their logs in $dir"

trap end_children INT TERM
# The first four groups work in pairs.
for cores in $(head -n 4 <<<"$groups" | xargs -n 2 | tr ' ' ,) $(tail -n +5 <<<"$groups"); do
  work_on "$cores" &
done
wait
while read -r seed name _; do
  [ -d "$dir/$name" ] || report "NOT RUN" "it needs $((2 * cores_per_run)) cores"
done <"$dir/runs"
rm -rf "$dir/dist"
find "$dir" -maxdepth 1 -type d -empty -delete

passed=$(grep -c ^passed "$dir/verdicts" || true) failed=$(grep -c ^FAILED "$dir/verdicts" || true)
left=$(($(wc -l <"$dir/runs") - passed - failed))
echo "In $SECONDS s, $passed passed, $failed failed and $left were not run."
exit $((failed > 0 ? 1 : left > 0 ? 2 : 0))
