# shellcheck shell=bash disable=SC2154 # the launcher sets $home and $run
# A quick build for the loop of editing and testing. Left alone, Maven compiles a whole module, and all those after it, for one
# edited line. This compiles the sources that changed and those that name one of them. It can miss a class that uses a changed one
# without naming it, so lint and the full test runs never use it.

list_sources() {
  find "$home"/*/src/{main,test}/java -name '*.java' "$@" 2>/dev/null | LC_ALL=C sort
}

# Reads source files' paths, and deletes their classes.
delete_classes() {
  local source class
  while read -r source; do
    class=${source/\/src\/main\/java\///target/classes/}
    class=${class/\/src\/test\/java\///target/test-classes/}
    printf '%s\0' "${class%.java}.class" "${class%.java}"\$*.class
  done | xargs -0 rm -f
}

recompile() {
  local changed
  list_sources >"$run/sources.new" || true
  if [ "$run/sources" -nt "$run/built" ] && [ -z "$(find "$home"/{,*/}pom.xml -newer "$run/built")" ]; then
    changed=$(list_sources -newer "$run/built" || true; LC_ALL=C comm -23 "$run/sources" "$run/sources.new")
    if [ -n "$changed" ]; then
      { echo "$changed"; tr '\n' '\0' <"$run/sources.new" | xargs -0 grep -lwF "$(sed 's:.*/::; s:\.java$::' <<<"$changed")" || true; } |
        delete_classes
    fi
    package -Dmaven.compiler.useIncrementalCompilation=false
  else
    package
  fi
  mv "$run/sources.new" "$run/sources"
  touch "$run/sources"
}
