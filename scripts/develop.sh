# shellcheck shell=bash disable=SC2154 # the launcher sets $home and $run
# The launcher's commands for people who work on Tidewater itself. The launcher sources this file.

# shellcheck source=scripts/recompile.sh
. "$home/scripts/recompile.sh"

build_strictly() {
  echo "Building Tidewater, and checking its format and warnings ..." >&2
  # Maven sees no reason to compile again what it compiled without the checks, so that would never be checked.
  local classes
  for classes in "$home"/*/target/{classes,test-classes}; do
    [[ -f $run/checked && -z $(find "$classes" -name '*.class' -newer "$run/checked" 2>/dev/null | head -n 1) ]] ||
      rm -rf "$classes"
  done
  package -Pstrict
  touch "$run/checked"
}

lint() {
  "$home/scripts/index-journal" | cmp -s - "$home/journal/INDEX.md" || fail "journal/INDEX.md is out of date; run './tidewater format'."
  if [ -e "$home/.git" ] && git -C "$home" grep -nIE '^(<{7}|>{7}) ' >&2; then fail "those lines are left from a merge."; fi
  locked build_strictly
  if command -v shellcheck >/dev/null; then
    (cd "$home" && shellcheck -x tidewater .ci/run scripts/* promises/*.sh verify/*.sh ./*/src/test/resources/*/make.sh)
  else
    echo "tidewater: found no shellcheck, so the scripts are not checked." >&2
  fi
}

run_tests() {
  if [ -z "${TIDEWATER_NO_BUILD:-}" ]; then
    case " $* " in
      *" all "*) lint ;;
      "  " | *" unit "* | " --lanes "*) locked package ;;
      *) locked recompile ;;
    esac
  fi
  [ $# = 0 ] || locked fetch_old_kafka
  # Now, since the lock names a process id, and so would not keep apart tests that have namespaces of their own.
  (TIDEWATER_NO_BUILD=1 find_lib)
  local target=$home/verify/target
  # shellcheck disable=SC2046 # the options are split into words on purpose
  exec "$JAVA_HOME/bin/java" $(options_of command) -Dtidewater.home="$home" -cp "$target/test-classes:$(cat "$target/classpath.txt")" \
    dev.tidewater.verify.suite.Suite "$@"
}

develop() {
  (umask go-w && mkdir -p "$run")
  case $1 in
    lint) lint ;;
    compile) locked recompile ;;
    test) run_tests "${@:2}" ;;
    format)
      "$home/scripts/index-journal" >"$home/journal/INDEX.md"
      maven -q spotless:apply "${@:2}"
      ;;
    record-formats)
      maven -q -pl engine -am test -Dtest=GoldenRecordsTest -Dsurefire.failIfNoSpecifiedTests=false \
        -Dtidewater.record-formats=true
      ;;
    maven) maven "${@:2}" ;;
  esac
}
