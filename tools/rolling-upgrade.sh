#!/usr/bin/env bash
# Follows the changelog's steps from the last release to this build, and back, while the lab loads the cluster, cuts
# links and checks the promises. Sites must fall back while all their nodes are new, and at no other time.
# Usage: tools/rolling-upgrade.sh OLD_DISTRIBUTION NEW_FOLDER. It needs jq, and takes five minutes.
set -euo pipefail
old=$(realpath "$1")
new=$(realpath "${DISTRIBUTION:-$(dirname "$0")/../cli/target/tiercast}")
mkdir "$2"
work=$(realpath "$2")
sites=32 all_new_s=130 all_old_s=270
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
  local release=$1 node before=()
  shift
  for node; do
    step "$node starts on $("$release/bin/tiercast" --version)"
    before+=("$(starts "$node")")
    ln -sfn "$release" "$work/nodes/$node"
    rm "$work/nodes/$node.hold"
  done
  for node; do
    await has_started "$node" "${before[0]}"
    before=("${before[@]:1}")
  done
}
restart() { stop "$2"; start "$1" "$2"; }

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
new_plans_from_s=$SECONDS
ask forwarder 0-$((sites - 1))
restart "$new" forwarder-0
ask agent 0-$((sites - 1))
restart "$new" agent-0
sleep 15
ask agent 0-$((sites - 1))
last_old_s=$SECONDS
restart "$new" agent-1
[ $SECONDS -lt $((all_new_s - 5)) ] || fail "this machine was too slow for the scenario"
sleep $((all_new_s + 5 - SECONDS))

step "roll back"
"$new/bin/tiercast" backup "$work/after.json"
ask agent 0-$((sites - 1))
restart "$old" agent-0
first_old_s=$((SECONDS + 2))
sleep 15
ask agent 0-$((sites - 1))
restart "$old" agent-1
ask forwarder 0-$((sites - 1))
restart "$old" forwarder-0
for n in 0 1 2; do stop controller-$n; done
new_plans_until_s=$SECONDS
for n in 0 1 2; do
  mv "$work/run/data/controller-$n" "$work/controller-$n.aside"
  "$old/bin/tiercast" restore "$work/after.json" --keys "$work/run/keys/controller-$n" --data "$work/run/data/controller-$n"
done
start "$old" controller-{0,1,2}
await is_calm "$old"
[ $SECONDS -lt $((all_old_s - 5)) ] || fail "this machine was too slow for the scenario"
step "rolled back"

wait $run || true
cat "$work/summary.txt"
# 0.2.0 lets lower priorities take a site's last 1%, so its plans are not held to today's rule of priority.
"$new/bin/tiercast" check "$work/run" --json >"$work/verdict.json" || true
jq -e "(.doubts == []) and (.violations | add) == ([.details[] | select(.promise == \"priority\"
  and (.at_s < $new_plans_from_s or .at_s > $new_plans_until_s))] | length)" "$work/verdict.json" >/dev/null ||
  fail "a promise was broken"
TIERCAST_MAIN=tv.tiercast.cli.lab.FallbackTimes "$new/bin/tiercast" "$work/run" >"$work/fallbacks.txt"
mixed=$(awk "\$1 < $last_old_s || \$1 > $first_old_s" "$work/fallbacks.txt")
[ -z "$mixed" ] || fail "beside an old node, sites fell back (second, site): $mixed"
fallen=$(cut -d' ' -f2 "$work/fallbacks.txt" | sort -u | wc -l)
[ "$fallen" = $sites ] || fail "only $fallen of $sites sites fell back"
step "all $sites sites fell back, and only between $last_old_s and $first_old_s s"
