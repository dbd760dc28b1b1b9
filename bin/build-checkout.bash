# Sourced by bin/gangway in a checkout. Maven rewrites jars in place, which crashes a JVM that has them open, so
# commands run from an immutable copy of each build under target/launcher/.

launcher_directory=$home_directory/target/launcher
launcher_modules=(runtime protocol log coordinator shuffle operators worker command-support bridge local-run cli verifier)

# Usage: has_newer_source REFERENCE_FILE MODULE...   Also true if REFERENCE_FILE does not exist.
has_newer_source() {
  local reference_file=$1 module source_paths=("$home_directory/pom.xml")
  for module in "${@:2}"; do
    source_paths+=("$home_directory/$module/pom.xml" "$home_directory/$module/src/main")
  done
  [[ ! -e $reference_file || -n $(find "${source_paths[@]}" -newer "$reference_file" -print -quit 2>/dev/null) ]]
}

# False after `mvn package`, so a test that Maven runs does not start a second build.
has_outdated_jar() {
  local module jar_file
  for module in "${launcher_modules[@]}"; do
    case $module in
      cli | verifier) jar_file=$home_directory/$module/target/gangway-$module.jar ;;
      *) jar_file=$(compgen -G "$home_directory/cli/target/lib/gangway-$module-*.jar") || return 0 ;;
    esac
    has_newer_source "$jar_file" "$module" && return 0
  done
  return 1
}

run_maven() {
  command -v mvn >/dev/null || {
    echo "gangway: mvn was not found; install Apache Maven to build this checkout" >&2
    exit 1
  }
  echo "Building Gangway..." >&2
  rm -rf "$home_directory"/{cli,verifier}/target/lib
  MAVEN_OPTS="-XX:TieredStopAtLevel=1 ${MAVEN_OPTS:-}" \
    mvn -q -B -T 2 -Dquick -Dmaven.test.skip=true -f "$home_directory/pom.xml" -pl cli,verifier -am package \
    >"$launcher_directory/build.log" 2>&1 </dev/null 9>&- || {
    cat "$launcher_directory/build.log" >&2
    echo "gangway: the build failed" >&2
    exit 1
  }
}

# Keeps every copy that a process runs from, and the previous one, from which a command may be about to start.
delete_unused_copies() {
  local copy_directory
  for copy_directory in "$launcher_directory"/build-*; do
    if [[ -d $copy_directory && ! $copy_directory -ef $launcher_directory/current ]] &&
      ! grep -qsF -f <(echo "$copy_directory/") /proc/[0-9]*/{cmdline,environ}; then
      rm -rf "$copy_directory"
    fi
  done
}

is_copy_outdated() {
  has_newer_source "$launcher_directory/current/build-start-time" "${launcher_modules[@]}"
}

create_copy() (
  flock 9
  is_copy_outdated || return 0
  delete_unused_copies
  copy_directory=$(mktemp -d "$launcher_directory/build-XXXXXX")
  chmod 755 "$copy_directory"
  touch "$copy_directory/build-start-time"
  if has_outdated_jar; then
    run_maven
  fi
  mkdir "$copy_directory"/{lib,verifier-lib}
  cp "$home_directory"/cli/target/{gangway-cli.jar,lib/*.jar} "$copy_directory/lib"
  cp "$home_directory"/verifier/target/{gangway-verifier.jar,lib/*.jar} "$copy_directory/verifier-lib"
  ln -s "${copy_directory##*/}" "$copy_directory/current"
  mv -fT "$copy_directory/current" "$launcher_directory/current"
) 9>"$launcher_directory/build.lock"

# Sets install_directory.
prepare_install_directory() {
  if is_copy_outdated; then
    mkdir -p "$launcher_directory"
    create_copy
  fi
  install_directory=$(readlink -f "$launcher_directory/current")
}
