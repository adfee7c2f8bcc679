#!/bin/bash
# Loads three controllers of four cores each with synthetic sites, and prints latency, CPU, memory and
# pauses. It takes 16 cores and needs Linux.
#
# Usage: tools/controller-load.sh NEW_FOLDER [SCENARIO]
#   CONTROLLER_OPTS  extra JVM options for the controllers
#   CONTROLLERS      how many there are (default 3), with four shards for each
#   CONTROLLERS_UP   one fewer kills a controller before measuring
#   FAULTS           steps of SECOND:ACTION:CONTROLLER, such as "5:kill:0 8:start:0 30:pause:1 31:resume:1"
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

mapfile -t allowed < <(taskset -cp $$ | sed 's/.*: //' | tr , '\n' |
  awk -F - -v first="$core" '{for (n = $1; n <= $NF; n++) if (n >= first) print n}')

# Replaces the calling subshell with Tiercast, on the nth group of cores. Groups share cores if there are too few.
pinned() {
  local each=${CONTROLLER_CORES:-4} group=() n
  for ((n = 0; n < ($1 == count ? ${SITE_CORES:-4} : each); n++)); do
    group+=("${allowed[(each * $1 + n) % ${#allowed[@]}]}")
  done
  exec taskset -c "$(IFS=,; echo "${group[*]}")" "$tiercast" "${@:2}"
}

cpu_ticks() {
  for pid in "$@"; do cat "/proc/$pid/stat" 2> /dev/null; done | awk '{sum += $14 + $15} END {print sum + 0}'
}

recorders() { for pid in $(controllers); do pgrep -P "$pid" || true; done; }

# Prints the controllers' cores plus their histories', the sites' in brackets, and the thousands of packets a second
# between controllers, over the next five seconds. A span in which a controller is killed or started reads too low.
cores() {
  local before sites_before histories_before histories pids segments
  mapfile -t pids < <(controllers)
  segments=$(peer_segments)
  mapfile -t histories < <(recorders)
  histories_before=$(cpu_ticks "${histories[@]}")
  before=$(cpu_ticks "${pids[@]}")
  sites_before=$(cpu_ticks "$sites")
  sleep 5
  awk -v ticks=$(($(cpu_ticks "${pids[@]}") - before)) -v own=$(($(cpu_ticks "$sites") - sites_before)) \
    -v past=$(($(cpu_ticks "${histories[@]}") - histories_before)) -v sent=$(($(peer_segments) - segments)) \
    'BEGIN {if (own > 0) printf " %.2f+%.2f (%.2f) %.1fk;", ticks / 500, past / 500, own / 500, sent / 5000}'
}

# start CONTROLLER [SUFFIX OF ITS LOGS]
start() {
  TIERCAST_READY_FILE="$out/ready-$1${2:-}" TIERCAST_JAVA_OPTS="-Xlog:safepoint:file=$out/pauses-$1${2:-}.log:timemillis ${CONTROLLER_OPTS:-}" \
    pinned "$1" controller --keys "$out/keys/controller-$1" --data "$out/data-$1" "${peers[@]}" > "$out/controller-$1${2:-}.log" 2>&1 &
  echo $! > "$out/pid-$1"
  disown
}

controllers() { cat "$out"/pid-*; }

play_faults() {
  local step second action which
  for step in ${FAULTS:-}; do
    IFS=: read -r second action which <<< "$step"
    sleep "$(awk -v ms=$((start_ms - $(date +%s%3N))) -v s="$second" 'BEGIN {s += ms / 1000; print (s > 0 ? s : 0)}')"
    case $action in
      kill) kill -KILL "$(cat "$out/pid-$which")" ;;
      pause) kill -STOP "$(cat "$out/pid-$which")" ;;
      resume) kill -CONT "$(cat "$out/pid-$which")" ;;
      start)
        date +%s.%3N > "$out/started-$which-at-$second"
        start "$which" "-at-$second"
        ;;
    esac
  done
}

# Prints how long after a restart its log first or last had each line.
describe_restart() {
  local began log=$out/controller-$1.log
  began=$(cat "$out/started-$1")
  since() { if [ -n "$1" ]; then awk -v at="$1" -v began="$began" 'BEGIN {printf "%.2f", at - began}'; else printf never; fi; }
  logged() { grep "$1" "$log" | "$2" -n 1 | cut -d ' ' -f 1 | tr _ ' ' | date -f - +%s.%3N; }
  echo "restart of $1: votes after $(since "$(logged 'Voting in shard' tail)") s," \
    "serves after $(since "$(logged 'Serving shard' tail)")," \
    "is ready after $(since "$(date -r "$out/ready-$1" +%s.%3N 2> /dev/null)")," \
    "leads after $(since "$(logged 'Leading shard' head)")"
}

# The TCP segments that the controllers have sent each other on the links that are open.
peer_segments() {
  for ((i = 0; i < count; i++)); do ss -Htin "( sport = $((port + 3 * i)) or dport = $((port + 3 * i)) )"; done |
    grep -o ' segs_out:[0-9]*' | awk -F : '{sum += $2} END {print sum + 0}'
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

trap 'kill -KILL $(jobs -p) $(controllers) 2> /dev/null || true' EXIT
for ((i = 0; i < count; i++)); do start "$i"; done
sleep 7

# shellcheck disable=SC2086 # the extra options are a list of words
TIERCAST_JAVA_OPTS="-XX:-UseParallelGC -XX:+UseZGC -Xms${SITE_HEAP:-6g} -Xmx${SITE_HEAP:-6g} ${SITE_OPTS:-} -XX:+AlwaysPreTouch" \
  pinned "$count" synthetic play "$scenario" ${FLEET_OPTS:-} --keys "$out/keys/sites" --cluster "$out/keys/cluster.json" --settle-s 12 ${PLAY_OPTS:-} \
  "${listeners[@]}" > "$out/figures.json" 2> "$out/sites.log" &
sites=$!
await() { until grep -qs "$1" "$out/sites.log"; do kill -0 $sites; sleep 0.01; done; }
await joined
if [ "${CONTROLLERS_UP:-$count}" -lt "$count" ]; then
  kill -KILL "$(cat "$out/pid-2")"
  rm "$out/pid-2"
fi
await measuring
start_ms=$(date +%s%3N)
start_time=$(date +%F_%T)
play_faults &

printf 'cores, every 5 s:'
while kill -0 $sites 2> /dev/null; do cores; done
echo
tr -d ' \n"' < "$out/figures.json"
printf '\nmemory in MB:'
for pid in $(controllers); do awk '/^Pss:/ {printf " %d", $2 / 1024}' "/proc/$pid/smaps_rollup" 2> /dev/null || true; done
printf '; of the histories:'
for pid in $(recorders); do awk '/^Pss:/ {printf " %d", $2 / 1024}' "/proc/$pid/smaps_rollup"; done
printf '; leaderships gained: '
cat "$out"/controller-*.log | awk -v start="$start_time" '$1 > start && /Leading shard/ {n++} END {printf "%d", n}'
sed -n 's/^\[\([0-9]*\)ms.*Total: \([0-9]*\) ns.*/\1 \2/p' "$out"/pauses-*.log | awk -v start="$start_ms" '
  $1 >= start {n++; sum += $2; if ($2 > max) max = $2}
  END {printf "; pauses: %d, mean %.1f ms, longest %.1f ms\n", n, n ? sum / n / 1e6 : 0, max / 1e6}'
for started in "$out"/started-*; do
  [ ! -e "$started" ] || describe_restart "${started##*/started-}"
done
