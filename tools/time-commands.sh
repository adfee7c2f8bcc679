#!/bin/bash
# Times the operator's commands, JVM start included, the API's reads and the console's pages, against three controllers
# with 6,000 synthetic sites of uneven size. A tenth of them are short of budget.
#
# Usage: tools/time-commands.sh NEW_FOLDER [VIEWERS_PER_SITE [CHANNEL_CHANGES_PER_HOUR]]
set -eu
root=$(cd "$(dirname "$0")/.." && pwd)
out=$1
runs=5
port=23050
"$root/tiercast" --version > /dev/null
tiercast=$root/cli/target/tiercast/bin/tiercast
export TIERCAST_CLUSTER=$out/keys/cluster.json

mkdir "$out"
cat > "$out/fleet.yaml" << END
duration_s: 900
sites: {count: 6000, viewers: ${2:-833}, spread: 1}
zaps_per_hour: ${3:-20}
events: [{at_s: 0, do: budget, sites: 3-5999/10, to_share_of_need: 0.4, by: link}]
END
"$tiercast" keys create "$out/keys" --controller=127.0.0.1:{$port,$((port + 3)),$((port + 6))} > /dev/null
"$tiercast" keys enrol "$out/keys" agent sites --sites all > /dev/null
trap 'kill $(jobs -p) 2> /dev/null' EXIT
for i in 0 1 2; do
  "$tiercast" synthetic init "$out/fleet.yaml" --keys "$out/keys/controller-$i" --data "$out/data-$i"
  "$tiercast" controller --keys "$out/keys/controller-$i" --data "$out/data-$i" --peer=127.0.0.1:{$port,$((port + 3)),$((port + 6))} > "$out/controller-$i.log" 2>&1 &
done
"$tiercast" synthetic play "$out/fleet.yaml" --keys "$out/keys/sites" \
  --controller=127.0.0.1:{$((port + 1)),$((port + 4)),$((port + 7))} > /dev/null 2> "$out/sites.log" &
sites=$!
until grep -qs measuring "$out/sites.log"; do kill -0 $sites; sleep 0.2; done

"$tiercast" config export > "$out/same.yaml"
sed 's/kbps: 4500,/kbps: 4400,/' "$out/same.yaml" > "$out/ladders.yaml"
viewer=$("$tiercast" site 7 --json | sed -n 's/.*"sample_viewer": \([0-9]*\).*/\1/p' | head -n 1)

timed() {
  local times=() start name=${*:2}
  for _ in $(seq $runs); do
    start=$(date +%s%3N)
    "$@" > "$out/last.txt" 2>&1 || { echo "$name FAILED: $(tail -n 1 "$out/last.txt")"; return; }
    times+=($(($(date +%s%3N) - start)))
  done
  printf '%s\n' "${times[@]}" | sort -n | awk -v name="${name//$out\//}" '
    {ms[NR] = $1} END {printf "%-44s median %4d ms, slowest %4d\n", name, ms[(NR + 1) / 2], ms[NR]}'
}

measure() { timed "$tiercast" "$@"; }

token=$(sed -n 's/.*"token": "\(.*\)".*/\1/p' "$TIERCAST_CLUSTER")
get() { curl -fsS --cacert "$out/keys/ca/ca.pem" -H "Authorization: Bearer $token" "https://127.0.0.1:$((port + 2))$1"; }

for path in /readyz /metrics /v1/{status,sites,sites/13,sites/13/ledger,"viewers/$viewer",leaders,config,audit,backup} \
  /v1/{budgets,channels,channels/1,channel-rules,disabled-tiers,enrolment,ports,events} \
  /v1/{whoami,tokens,ticket-keys,revocations,config/versions,sites/13/priorities} /healthz /openapi.json \
  /v1/{history/report,history/timeline,safe-to-restart/controller/0,safe-to-restart/agent/0-5999}; do
  timed get "$path"
done

(cd "$out" && "$root/tools/time_pages.py" "http://127.0.0.1:$((port + 2))" "$token" \
  /{,site/13,"viewer/$viewer",budgets,channels,channel/1,timeline,report,controllers,audit}) || echo "A page FAILED"

measure status
measure sites --json
measure site 7
measure why "$viewer"
measure ticket 1 --site 7
measure budget 7 100
measure budget 0-59 10%
measure whatif 8 100
measure whatif all 10%
measure config export
measure config validate "$out/same.yaml"
measure config diff "$out/ladders.yaml"
measure config apply "$out/same.yaml"
measure budgets
measure channels
measure channel 1
measure channel 3 --priority premium --for 1m --dry-run
measure report
measure timeline
measure why "$viewer" --at "$(date -u -d '20 seconds ago' +%FT%TZ)"
measure events --since 1m --csv
measure ports
measure console
measure config history
measure access tokens
measure priority "$viewer" premium --site 7
measure enrolment list
measure enrolment tokens 0-5999 --standby
measure cluster safe-to-restart controller 0
measure channel 3 --priority premium --for 1m
measure budget all 90%
measure audit
measure backup "$out/backup.json"
