#!/bin/bash
# Times the history's questions on a generated week of 2 million viewers at 3,000 sites, of which the last day has
# viewers' events. One controller answers for all of it. Generating takes about 40 minutes and 8 GB, and is not repeated.
#
# Usage: tools/time-history.sh FOLDER, after ./mvnw -Dquick test-compile
set -eu
root=$(cd "$(dirname "$0")/.." && pwd)
"$root/tiercast" --version > /dev/null
PATH=$root/cli/target/tiercast/bin:$PATH
mkdir -p "$1"
cd "$1"
[ -d history ] ||
  java -cp "$root/cli/target/tiercast/lib/*:$root/central/history/target/test-classes" tv.tiercast.history.GeneratedHistory history 7 1
du -sm history/*
export XDG_CACHE_HOME=$PWD/cache
tiercast --make-class-archive > /dev/null

rm -rf keys data
export TIERCAST_CLUSTER=$PWD/keys/cluster.json
tiercast keys create keys --controller 127.0.0.1:23900 > /dev/null
tiercast synthetic init "$root/scenarios/peak.yaml" --keys keys/controller-0 --data data
tiercast controller --keys keys/controller-0 --data data --history history --history-days 30 > controller.log 2>&1 &
controller=$!
trap 'kill $controller' EXIT
until grep -q 'controller ready' controller.log; do
  kill -0 $controller
  sleep 1
done
sleep 20

TIMEFORMAT=%2R
while read -r -a question; do
  printf '%-45s' "${question[*]}"
  for _ in 1 2 3; do
    printf ' %s s' "$({ time tiercast "${question[@]}" > "${question[0]}.txt" 2>&1 || echo failed; } 2>&1)"
  done
  echo
done << 'END'
status
why 1001 --at 21:30
why 5 --at 21:30
report --since 24h
report --since 7d
timeline 20 --since 7d
timeline --since 24h
timeline --since 7d
channels
channels --since 7d
channel 3 --since 7d
events --since 21:30 --until 21:31 --csv
END
grep -E '^(Pss|Pss_Anon):' /proc/$controller/smaps_rollup
