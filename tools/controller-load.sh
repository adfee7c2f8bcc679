#!/bin/bash
# Loads three controllers of four cores each with synthetic sites, and prints latency, CPU, memory and
# pauses. It takes 16 cores and needs Linux.
#
# Usage: tools/controller-load.sh NEW_FOLDER [SCENARIO]
#   CONTROLLER_OPTS  extra JVM options for the controllers
#   CONTROLLERS      how many there are (default 3), with four shards for each
#   CONTROLLERS_UP   one fewer kills a controller before measuring
#   PLAY_OPTS        extra options for the sites, such as --lanes 20 --standbys 0
#   FLEET_OPTS       options for the scenario, such as --sites 6000 --seed 7
#   CONTROLLER_CORES cores for each controller (default 4)
#   SITE_CORES       cores for the sites (default 4)
#   SITE_HEAP        their heap (default 6g), and SITE_OPTS their extra JVM options
#   FIRST_CORE       the first of the 16 cores (default 0); it also shifts the ports
set -eu
root=$(cd "$(dirname "$0")/.." && pwd)
out=$1
scenario=${2:-$root/scenarios/controller-load.yaml}
count=${CONTROLLERS:-3}
core=${FIRST_CORE:-0}
port=$((23100 + 10 * core))
"$root/tiercast" --version > /dev/null
tiercast=$root/cli/target/tiercast/bin/tiercast

# Replaces the calling subshell with Tiercast, on the nth group of cores.
pinned() {
  local each=${CONTROLLER_CORES:-4}
  exec taskset -c "$((core + each * $1))-$((core + each * $1 + ($1 == count ? ${SITE_CORES:-4} : each) - 1))" "$tiercast" "${@:2}"
}

cpu_ticks() {
  for pid in "$@"; do cat "/proc/$pid/stat" 2> /dev/null; done | awk '{sum += $14 + $15} END {print sum + 0}'
}

recorders() { for pid in "${pids[@]}"; do pgrep -P "$pid" || true; done; }

# Prints the controllers' cores plus their histories', and the sites' in brackets, over the next five seconds.
cores() {
  local before sites_before histories_before histories
  mapfile -t histories < <(recorders)
  histories_before=$(cpu_ticks "${histories[@]}")
  before=$(cpu_ticks "${pids[@]}")
  sites_before=$(cpu_ticks "$sites")
  sleep 5
  awk -v ticks=$(($(cpu_ticks "${pids[@]}") - before)) -v own=$(($(cpu_ticks "$sites") - sites_before)) \
    -v past=$(($(cpu_ticks "${histories[@]}") - histories_before)) \
    'BEGIN {if (own > 0) printf " %.2f+%.2f (%.2f)", ticks / 500, past / 500, own / 500}'
}

founders=() peers=() listeners=()
for ((i = 0; i < count; i++)); do
  founders+=("--controller=127.0.0.1:$((port + 3 * i))")
  peers+=("--peer=127.0.0.1:$((port + 3 * i))")
  listeners+=("--controller=127.0.0.1:$((port + 3 * i + 1))")
done

mkdir "$out"
"$tiercast" keys create "$out/keys" "${founders[@]}" > /dev/null
"$tiercast" keys enrol "$out/keys" agent sites --sites all > /dev/null
for ((i = 0; i < count; i++)); do
  # shellcheck disable=SC2086 # the extra options are a list of words
  "$tiercast" synthetic init "$scenario" ${FLEET_OPTS:-} --keys "$out/keys/controller-$i" --data "$out/data-$i" --shards $((4 * count)) &
done
wait

pids=()
trap 'kill $(jobs -p) 2> /dev/null' EXIT
for ((i = 0; i < count; i++)); do
  TIERCAST_JAVA_OPTS="-Xlog:safepoint:file=$out/pauses-$i.log:timemillis ${CONTROLLER_OPTS:-}" \
    pinned $i controller --keys "$out/keys/controller-$i" --data "$out/data-$i" "${peers[@]}" > "$out/controller-$i.log" 2>&1 &
  pids+=($!)
done
sleep 7

# shellcheck disable=SC2086 # the extra options are a list of words
TIERCAST_JAVA_OPTS="-XX:-UseParallelGC -XX:+UseZGC -Xms${SITE_HEAP:-6g} -Xmx${SITE_HEAP:-6g} ${SITE_OPTS:-} -XX:+AlwaysPreTouch" \
  pinned "$count" synthetic play "$scenario" ${FLEET_OPTS:-} --keys "$out/keys/sites" --cluster "$out/keys/cluster.json" --settle-s 12 ${PLAY_OPTS:-} \
  "${listeners[@]}" > "$out/figures.json" 2> "$out/sites.log" &
sites=$!
await() { until grep -qs "$1" "$out/sites.log"; do kill -0 $sites; sleep 0.1; done; }
await joined
if [ "${CONTROLLERS_UP:-$count}" -lt "$count" ]; then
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
printf '; of the histories:'
for pid in $(recorders); do awk '/^Pss:/ {printf " %d", $2 / 1024}' "/proc/$pid/smaps_rollup"; done
printf '; leaderships gained: '
cat "$out"/controller-?.log | awk -v start="$start_time" '$1 > start && /Leading shard/ {n++} END {printf "%d", n}'
sed -n 's/^\[\([0-9]*\)ms.*Total: \([0-9]*\) ns.*/\1 \2/p' "$out"/pauses-?.log | awk -v start="$start_ms" '
  $1 >= start {n++; sum += $2; if ($2 > max) max = $2}
  END {printf "; pauses: %d, mean %.1f ms, longest %.1f ms\n", n, n ? sum / n / 1e6 : 0, max / 1e6}'
