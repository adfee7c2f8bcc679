#!/usr/bin/env bash
# Follows the changelog's steps from the last release to this build, and back, while the lab loads the cluster, cuts
# links and checks the promises. Sites must go on falling back beside nodes of either release.
# Usage: tools/rolling-upgrade.sh OLD_DISTRIBUTION NEW_FOLDER. It needs jq, and takes five minutes.
set -euo pipefail
old=$(realpath "$1")
new=$(realpath "${DISTRIBUTION:-$(dirname "$0")/../cli/target/tiercast}")
mkdir "$2"
work=$(realpath "$2")
sites=32 all_new_s=130 all_old_s=260
trap 'kill $(jobs -p) 2>/dev/null || true' EXIT

# The lab starts its nodes with the bin/tiercast beside it. This one starts each from the release that nodes/NAME
# links to, and does so again when it has stopped and nodes/NAME.hold is gone.
mkdir -p "$work/home/bin" "$work/nodes"
ln -s "$new/lib" "$new/conf" "$work/home"
cp "$new/bin/tiercast" "$work/home/bin/lab"
cat >"$work/home/bin/tiercast" <<END
#!/usr/bin/env bash
[ "\$1" != viewers ] || exec "$new/bin/tiercast" "\$@"
node=$work/nodes/\$(grep -oE "\$1-[0-9]+" <<<"\$*" | tail -n 1)
ln -s "$old" "\$node"
while :; do
  "\$node/bin/tiercast" "\$@" <&0 &
  echo \$! >"\$node.pid"
  wait \$!
  [ -e "\$node.hold" ] || exit 1
  while [ -e "\$node.hold" ]; do kill -0 \$PPID || exit 1; sleep 0.1; done
done
END
chmod +x "$work/home/bin/tiercast"

{
  echo "name: rolling-upgrade"
  echo "duration_s: $((all_old_s + 15))"
  echo "sites: {count: $sites, viewers: 100}"
  echo "events:"
  dip() { echo "  - {at_s: $1, do: budget, by: $2, sites: $3, to_share_of_need: $4, for_s: 3}"; }
  for at in $(seq 2 2 $((all_new_s - 6))) $(seq $((all_new_s + 6)) 2 $((all_old_s - 6))); do
    dip "$at" "$([ $((at % 10)) = 0 ] && echo operator || echo link)" $((at / 2 % sites)) 0.6
  done
  dip $all_new_s link all 0.3
  dip $all_old_s link all 0.3
} >"$work/load.yaml"
"$work/home/bin/lab" run "$work/load.yaml" --agents 1 --out "$work/run" >"$work/summary.txt" 2>"$work/progress.txt" &
run=$!
until grep -q Playing "$work/progress.txt"; do kill -0 $run; sleep 0.2; done
export TIERCAST_CLUSTER=$work/run/keys/cluster.json
sleep 0.5 # until the scenario's clock starts
SECONDS=0

step() { echo "$SECONDS s: $*"; }
fail() { step "FAILED: $*"; exit 1; }
await() { until "$@"; do kill -0 $run; sleep 0.2; done; }
is_gone() { ! kill -0 "$1" 2>/dev/null; }
starts() { grep -c "${1%-*} .*ready" "$work/run/logs/$1.log"; }
has_started() { [ "$(starts "$1")" -gt "$2" ]; }
is_calm() { "$1/bin/tiercast" status --json | jq -e '[.controllers[].reachable] | all' >/dev/null; }
ask() { "$new/bin/tiercast" cluster safe-to-restart "$@" --wait 1m; }
stop() {
  touch "$work/nodes/$1.hold"
  kill "$(cat "$work/nodes/$1.pid")"
  await is_gone "$(cat "$work/nodes/$1.pid")"
}
start() {
  local before
  step "$2 starts on $("$1/bin/tiercast" --version)"
  before=$(starts "$2")
  ln -sfn "$1" "$work/nodes/$2"
  rm "$work/nodes/$2.hold"
  await has_started "$2" "$before"
}
restart() {
  [ "${2%-*}" = controller ] || site_restarts_s+=("$SECONDS")
  stop "$2"
  start "$1" "$2"
}
site_restarts_s=()

"$old/bin/tiercast" backup "$work/before.json"
await is_calm "$old"
restart "$new" controller-0
ask controller 1
restart "$new" controller-1
step "roll back before the last controller, and go on again"
ask controller 1
restart "$old" controller-1
ask controller 1
restart "$new" controller-1
ask controller 2
restart "$new" controller-2
ask forwarder 0-$((sites - 1))
restart "$new" forwarder-0
ask agent 0-$((sites - 1))
restart "$new" agent-0
sleep 15
ask agent 0-$((sites - 1))
restart "$new" agent-1
[ $SECONDS -lt $((all_new_s - 5)) ] || fail "this machine was too slow for the scenario"
sleep $((all_new_s + 5 - SECONDS))

step "roll back"
ask agent 0-$((sites - 1))
restart "$old" agent-0
sleep 15
ask agent 0-$((sites - 1))
restart "$old" agent-1
ask forwarder 0-$((sites - 1))
restart "$old" forwarder-0
for n in 0 1 2; do
  ask controller $n
  restart "$old" controller-$n
done
await is_calm "$old"
[ $SECONDS -lt $((all_old_s - 5)) ] || fail "this machine was too slow for the scenario"
step "rolled back"

wait $run || true
cat "$work/summary.txt"
# The checker is not told of these restarts, so it gives a raise that falls due during one no more time.
"$new/bin/tiercast" check "$work/run" --json >"$work/verdict.json" || true
jq -e --argjson restarts "[$(IFS=,; echo "${site_restarts_s[*]}")]" '(.doubts == []) and (.violations | add) == ([.details[]
  | select(.promise == "priority" and (.what | test("could have had [0-9]+ for [0-9]+ ms")) and (.at_s as $at | any($restarts[]; . <= $at + 1 and $at <= . + 10)))]
  | length)' "$work/verdict.json" >/dev/null || fail "a promise was broken"
TIERCAST_MAIN=tv.tiercast.cli.lab.FallbackTimes "$new/bin/tiercast" "$work/run" >"$work/fallbacks.txt"
for at in $all_new_s $all_old_s; do
  fallen=$(awk -v at="$at" '$1 >= at && $1 < at + 3 {print $2}' "$work/fallbacks.txt" | sort -u | wc -l)
  [ "$fallen" = $sites ] || fail "only $fallen of $sites sites fell back at $at s"
done
step "all $sites sites fell back after the upgrade, and after the roll-back"
