#!/bin/sh
# For bin/tiercast: plays ClassTour, and has the JVM archive the classes that it loaded.
set -eu
java=$1 home=$2 archives=$3
place=$(dirname "$archives")
mkdir -p "$place"
# The nodes of one machine start together. One makes the archive, and the others find it made.
exec 9>>"$place/lock"
if command -v flock >/dev/null; then flock 9; fi
[ ! -f "$archives-site.jsa" ] || exit 0

# Those of earlier releases and JDKs, and of installations that are gone.
rm -rf "$place"/*.jsa "$place"/work.*
ln -sfn "$home" "$place/home"
for other in "$(dirname "$place")"/*/home; do
  [ ! -L "$other" ] || [ -e "$other" ] || rm -rf "$(dirname "$other")"
done

work=$(mktemp -d "$place/work.XXXXXX")
trap 'rm -rf "$work"' EXIT
jvm() {
  "$java" "@$home/conf/common.options" -Xmx1g -XX:TieredStopAtLevel=1 \
    "-Dtiercast.home=$home" -cp "$home/lib/*" "$@" >"$work/log" 2>&1 </dev/null || {
    echo "tiercast: cannot make the class archive, so starts will be slower:" >&2
    tail -n 20 "$work/log" >&2
    exit 1
  }
}
tour() {
  jvm -XX:+UseG1GC "-XX:DumpLoadedClassList=$work/classes" tv.tiercast.cli.ClassTour "$work" "$1"
}
# dump COLLECTOR KIND
dump() {
  jvm "-XX:+Use$1GC" -Xshare:dump "-XX:SharedClassListFile=$work/classes" "-XX:SharedArchiveFile=$work/new"
  # The JVM trusts an archive's contents, so a power cut must not leave half of one.
  sync "$work/new"
  mv "$work/new" "$archives-$2.jsa"
}
tour cluster
dump G1 cluster
dump Z zgc
# A site has an archive of its own, since a process pays in memory for the classes that it does not use.
tour site
dump G1 site
