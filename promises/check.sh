#!/usr/bin/env bash
# check.sh SEED SECONDS [TRAP]   runs a cluster under faults and judges the record; see README.md
# check.sh SEED SECONDS trials   the same for the second job, through all its trials, or those named as trials=NAME,NAME
# check.sh SEED SECONDS changes  the same for the third job, through all its changes, or those named as changes=NAME,NAME
# check.sh judge DIR             judges a kept record again
# check.sh doctor DIR            spoils a kept record that passed in many ways, and requires the judge to object to each
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
[ $# -ge 2 ] || { sed -n '2,6s/^# //p' "$0"; exit 2; }
TIDEWATER=$(readlink -f "${TIDEWATER:-$here/../tidewater}")
: "${JAVA_HOME:?set JAVA_HOME to a JDK 25}"
export TIDEWATER JAVA_HOME BROKER_LAUNCHER=$TIDEWATER
work=$(mktemp -d)
keep=''
trap '[ -n "$keep" ] || rm -rf "$work"' EXIT

# A source tree is copied as a distribution, so that it can be rebuilt while the check runs.
if [ -f "$(dirname "$TIDEWATER")/pom.xml" ]; then
  "$TIDEWATER" dist "$work/dist" >/dev/null
  # Only the tree has Kafka 3.9, and must fetch it before the run has no network.
  if [ "${TIDEWATER_KAFKA:-}" = 3.9 ]; then "$TIDEWATER" broker --help >/dev/null; else BROKER_LAUNCHER=$work/dist/tidewater; fi
  TIDEWATER=$work/dist/tidewater
fi
lib=$(dirname "$TIDEWATER")/lib
# Only other people's libraries: Kafka's client, Jackson and an S3 server.
libraries=$(grep -v '^tidewater-' "$lib/verify.classpath" | sed "s:^:$lib/:" | paste -sd:)

"${EARLIER:-$TIDEWATER}" new "$work/project" >/dev/null
api=$(ls "$work"/project/maven/dev/tidewater/tidewater-api/*/*.jar)
# package NAME CLASS SOURCE...
package() {
  mkdir -p "$work/$1/META-INF/services"
  echo "$2" >"$work/$1/META-INF/services/dev.tidewater.api.JobProvider"
  "$JAVA_HOME/bin/javac" --release 17 -proc:none -nowarn -cp "$api" -d "$work/$1" "$here"/src/job/Rules.java "${@:3}"
  "$JAVA_HOME/bin/jar" cf "$work/$1.jar" -C "$work/$1" .
}
case ${3:-} in
  trials*)
    for version in 1 2 3; do package almanac-$version job.Almanac "$here"/src/{job/Entry,almanac/Almanac,almanac/$version/Tally}.java; done
    ;;
  changes*) package utility job.Utility "$here"/src/{job/Entry,utility/Utility}.java ;;
  *) package ledger job.Ledger "$here/src/job/Ledger.java" ;;
esac
[ -f "$work/ledger.jar" ] || gcc -shared -fPIC -O2 -o "$work/shifted-clock.so" "$here/src/shifted-clock.c"
"$JAVA_HOME/bin/javac" -proc:none -nowarn -cp "$libraries" -d "$work/classes" "$here"/src/job/{Rules,Entry}.java "$here"/src/check/*.java
echo '<configuration><root level="OFF"/></configuration>' >"$work/quiet.xml"
java=("$JAVA_HOME/bin/java" -XX:+PerfDisableSharedMem -XX:+UseSerialGC --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow
  -Dlogback.configurationFile="$work/quiet.xml" -cp "$work/classes:$libraries")

case $1 in
  judge) "${java[@]}" -Xmx4g check.Judge "$2"; exit ;;
  doctor) "${java[@]}" -Xmx4g check.Doctor "$2"; exit ;;
esac

{ [ "$(id -u)" = 0 ] && type ip nft unshare >/dev/null; } || { echo "The check needs root, ip, nft and unshare."; exit 2; }

# Every process ends with these namespaces, and no packet or rule leaves them.
echo "The run is in $work."
keep=yes
unshare --net --mount --pid --fork --kill-child --mount-proc bash -c 'mount -t tmpfs none /run && "$@"' - \
  "${java[@]}" -XX:-UseSerialGC -XX:+UseG1GC -Xmx768m check.Run "$work" "$@"
verdict=0
"${java[@]}" -Xmx4g check.Judge "$work" | tee "$work/verdict" || verdict=$?
# KEEP_DISKS leaves the disks and the store, and KEEP the record of a run that passed. Off by default, since they take
# disk space. Turn it on to look into a run. No gain was measured. See journal/decisions/switches-that-are-off.md.
[ -n "${KEEP_DISKS:-}" ] || rm -rf "$work"/{disks,store,dist,project}
if [ $verdict = 0 ] && [ -z "${KEEP:-}" ]; then keep=''; else echo "The record and the logs are in $work."; fi
exit $verdict
