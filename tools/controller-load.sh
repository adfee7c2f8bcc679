#!/bin/bash
# Loads three controllers of four cores each with synthetic sites, and prints latency, CPU, memory and
# pauses. It takes 16 cores and needs Linux.
#
# Usage: tools/controller-load.sh NEW_FOLDER [SCENARIO]
#   CONTROLLER_OPTS  extra JVM options for the controllers
#   CONTROLLERS_UP   2 kills one controller before measuring (default 3)
#   PLAY_OPTS        extra options for the sites, such as --lanes 3000 --standbys 1
#   SITE_CORES       cores for the sites (default 4)
#   FIRST_CORE       the first of the 16 cores (default 0); it also shifts the ports
set -eu
root=$(cd "$(dirname "$0")/.." && pwd)
out=$1
scenario=${2:-$root/scenarios/controller-load.yaml}
core=${FIRST_CORE:-0}
port=$((23100 + 10 * core))
"$root/tiercast" --version > /dev/null
tiercast=$root/cli/target/tiercast/bin/tiercast

# Replaces the calling subshell with Tiercast, on the nth group of four cores.
pinned() {
  exec taskset -c "$((core + 4 * $1))-$((core + 4 * $1 + ($1 == 3 ? ${SITE_CORES:-4} : 4) - 1))" "$tiercast" "${@:2}"
}

cpu_ticks() {
  for pid in "${pids[@]}"; do cat "/proc/$pid/stat"; done | awk '{sum += $14 + $15} END {print sum}'
}

# Prints the controllers' cores over the next five seconds.
cores() {
  local before
  before=$(cpu_ticks)
  sleep 5
  awk -v ticks=$(($(cpu_ticks) - before)) 'BEGIN {printf " %.2f", ticks / 500}'
}

mkdir "$out"
"$tiercast" keys create "$out/keys" --controller=127.0.0.1:{$port,$((port + 3)),$((port + 6))} > /dev/null
"$tiercast" keys enrol "$out/keys" agent sites --sites all > /dev/null
for i in 0 1 2; do
  "$tiercast" synthetic init "$scenario" --keys "$out/keys/controller-$i" --data "$out/data-$i" &
done
wait

pids=()
trap 'kill $(jobs -p) 2> /dev/null' EXIT
for i in 0 1 2; do
  TIERCAST_JAVA_OPTS="-Xlog:safepoint:file=$out/pauses-$i.log:timemillis ${CONTROLLER_OPTS:-}" \
    pinned $i controller --keys "$out/keys/controller-$i" --data "$out/data-$i" > "$out/controller-$i.log" 2>&1 &
  pids+=($!)
done
sleep 7

# shellcheck disable=SC2086 # the extra options are a list of words
TIERCAST_JAVA_OPTS="-XX:-UseParallelGC -XX:+UseZGC -Xms4g -Xmx4g -XX:+AlwaysPreTouch" \
  pinned 3 synthetic play "$scenario" --keys "$out/keys/sites" --cluster "$out/keys/cluster.json" --settle-s 12 ${PLAY_OPTS:-} \
  --controller=127.0.0.1:{$((port + 1)),$((port + 4)),$((port + 7))} > "$out/figures.json" 2> "$out/sites.log" &
sites=$!
await() { until grep -qs "$1" "$out/sites.log"; do kill -0 $sites; sleep 0.1; done; }
await joined
if [ "${CONTROLLERS_UP:-3}" = 2 ]; then
  kill -9 "${pids[2]}"
  unset 'pids[2]'
fi
await measuring
start_ms=$(date +%s%3N)
start_time=$(date +%F_%T)

printf 'cores, every 5 s:'
while kill -0 $sites 2> /dev/null; do cores; done
echo
tr -d ' \n"' < "$out/figures.json"
printf '\nmemory in MB:'
for pid in "${pids[@]}"; do awk '/^Pss:/ {printf " %d", $2 / 1024}' "/proc/$pid/smaps_rollup"; done
printf '; leaderships gained: '
cat "$out"/controller-?.log | awk -v start="$start_time" '$1 > start && /Leading shard/ {n++} END {printf "%d", n}'
sed -n 's/^\[\([0-9]*\)ms.*Total: \([0-9]*\) ns.*/\1 \2/p' "$out"/pauses-?.log | awk -v start="$start_ms" '
  $1 >= start {n++; sum += $2; if ($2 > max) max = $2}
  END {printf "; pauses: %d, mean %.1f ms, longest %.1f ms\n", n, n ? sum / n / 1e6 : 0, max / 1e6}'
