# What the scripts beside this one share. Sourced, never run.

home=$(cd "$(dirname "$0")" && pwd)

# shellcheck disable=SC2034 # the scripts that source this use it
FAULTS='kill|lose|restart|pause|cut'

say() { echo "$(date -u +%T.%3N) $*"; }

fail() {
  echo "${0##*/}: $*" >&2
  exit 2
}

await_next_second() {
  local micros=$((1002000 - 10#${EPOCHREALTIME#*[.,]}))
  sleep "${micros}e-6"
}

# hosts LIST: one a line. In a list, "w7..9" stands for "w7,w8,w9".
hosts() {
  local item
  for item in ${1//,/ }; do
    if [[ $item =~ ^(.*[^0-9])([0-9]+)\.\.([0-9]+)$ ]]; then
      seq -f "${BASH_REMATCH[1]}%.0f" "${BASH_REMATCH[2]}" "${BASH_REMATCH[3]}"
    else
      echo "$item"
    fi
  done
}

# place HOST LIST: counted from 1, or nothing if the host is not in the list.
place() { hosts "$2" | awk -v host="$1" '$0 == host { print NR }'; }

# each LIST PREFIX SUFFIX: joined by commas.
each() { hosts "$1" | sed "s|.*|$2&$3|" | paste -sd, -; }

# Each run has ports of its own. Machines turn to a new run at different moments, and must not meet the last one's nodes.
set_ports() {
  [[ $1 =~ ^[0-9]+$ ]] && (($1 < 40)) || fail "--run must be a number from 0 to 39."
  kafka_port=$((9092 + 2 * $1)) quorum_port=$((9093 + 2 * $1)) store_port=$((9000 + $1))
  controller_port=$((7000 + $1)) api_port=$((8000 + $1))
}
