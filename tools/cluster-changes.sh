#!/usr/bin/env bash
# Changes a cluster with the operator's commands while the lab loads it and checks the promises:
# add a controller, remove one, replace a lost one, restart the rest in turn, move sites to another agent.
# Usage: tools/cluster-changes.sh NEW_FOLDER [SITES]. In the summary, see the longest join or change.
set -euo pipefail
tiercast=${TIERCAST:-$(dirname "$0")/../tiercast}
work=$1
sites=${2:-160}
port=$((9400 + RANDOM % 60 * 10))
mkdir "$work"
trap 'kill $(jobs -p) 2>/dev/null || true' EXIT

cat >"$work/load.yaml" <<END
name: cluster-changes
duration_s: 170
round_trip_ms: 0
sites: {count: $sites, viewers: 667}
events:
  - {at_s: 5, do: budget, sites: 0-19, to_share_of_need: 0.3, for_s: 5, every_s: 40, times: 4}
  - {at_s: 125, do: kill, node: controller-1, for_s: 0.1}
  - {at_s: 145, do: kill, node: controller-2, for_s: 0.1}
END
"$tiercast" run "$work/load.yaml" --out "$work/run" >"$work/summary.txt" 2>"$work/progress.txt" &
run=$!
until grep -q Playing "$work/progress.txt"; do kill -0 $run; sleep 1; done
keys=$work/run/keys
export TIERCAST_CLUSTER=$keys/cluster.json
setting() { sed -n "s/.*$1: '\{0,1\}\([0-9.:]*\).*/\1/p" "$work/run/agent-1.yaml" | head -n 1; }
peer=$(grep -o '127.0.0.1:[0-9]*' "$keys/controller-1/founding.json" | sed -n 4p)
step() { echo "$SECONDS s: $*"; }
controller() { "$tiercast" controller --keys "$keys/controller-$1" --data "$work/data-$1" --peer "$peer" >"$work/$1.log" 2>&1 & }
SECONDS=0

step add controller 3
"$tiercast" cluster add 127.0.0.1:$port
controller 3
added=$!
sleep 20
step drain and remove controller 0
"$tiercast" cluster remove 0
step lose controller 3, and replace it
kill -KILL $added
sleep 2
"$tiercast" cluster replace --gone 3 127.0.0.1:$((port + 3)) >"$work/replace.txt" 2>&1 &
replace=$!
until grep -q 'Waiting for controller 4' "$work/replace.txt"; do kill -0 $replace; sleep 0.5; done
controller 4
wait $replace
step move ten sites to a new agent
"$tiercast" keys enrol "$keys" agent agent-new --sites 1-37/4
"$tiercast" agent --keys "$keys/agent-new" --controller 127.0.0.1:$((port + 4)) --forwarder "$(setting forwarder)" \
  --listen 127.0.0.1:$((port + 6)) --role take_over >"$work/agent.log" 2>&1 &
step the scenario now restarts controllers 1 and 2
status=0
wait $run || status=$?
cat "$work/summary.txt"
exit $status
