#!/usr/bin/env bash
# Has a release write the keys, data folders, backup and tickets that ReleasedDataIT opens, and records its API's answers.
# Usage: tools/save-release-data.sh DISTRIBUTION. It needs curl, jq and zip, and writes to the test's resources.
set -euo pipefail
root=$(realpath "$(dirname "$0")/..")
PATH=$(realpath "$1")/bin:$PATH
version=$(tiercast --version | grep -oE '[0-9]+\.[0-9]+\.[0-9]+')
archive=$root/cli/src/test/resources/releases/$version.zip
work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -r "$work"' EXIT
cd "$work"

# The folders hold these addresses, so the test uses them too.
C0=127.0.0.1:19110 C1=127.0.0.1:19120 C2=127.0.0.1:19130 AGENT=127.0.0.1:19140 FORWARDER=127.0.0.1:19150
API=http://127.0.0.1:19112
tiercast keys create keys --controller $C0 --controller $C1 --controller $C2
tiercast keys enrol keys forwarder forwarder --sites 0-3
tiercast keys enrol keys agent agent --sites 0-3
export TIERCAST_CLUSTER=$work/keys/cluster.json
call() { curl -fsS --fail-early -H "Authorization: Bearer $(jq -r .token keys/cluster.json)" "$@"; }
cp -r "$root/examples/network" .
for n in 0 1 2; do
  tiercast init --keys keys/controller-$n --data data/controller-$n --network network/network.yaml --shards 2
  tiercast controller --keys keys/controller-$n --data data/controller-$n --peer $C0,$C1,$C2 >$n.log 2>&1 &
done
tiercast forwarder --keys keys/forwarder --data data/forwarder --listen $FORWARDER >forwarder.log 2>&1 &
tiercast agent --keys keys/agent --controller 127.0.0.1:19111 --forwarder $FORWARDER --listen $AGENT >agent.log 2>&1 &
agent=$!
until tiercast status | grep -q 'No alarms'; do sleep 1; done

mkdir tickets answers history
viewers=()
watch() {
  tiercast ticket "$1" --site "$2" --priority "$3" >"tickets/$1"
  tiercast watch --ticket "$(cat "tickets/$1")" --agent $AGENT --channel "$4" --device "$5" >"$1.log" 2>&1 &
  viewers+=($!)
  until grep -q kbit/s "$1.log"; do kill -0 $!; sleep 0.2; done
}
watch 1 0 premium 2 tv
watch 2 0 basic 1 phone
# Enough bytes for a snapshot, so that what follows is only in the log.
call "$API/v1/budgets#[1-450]" >/dev/null \
  -d '{"source": "network-operations-centre-of-both-regions", "budgets": [{"sites": "all", "share": 0.9}]}'
sed -i 's/old-town/new-town/' network/sites.csv
tiercast config apply network/network.yaml
tiercast access rotate-ticket-key
watch 3 1 critical 3 tablet
watch 4 3 standard 2 tv
tiercast budget 3 0 --source works
tiercast access grant night-shift --operator --profile keys/night-shift.json
tiercast access grant leaver --profile keys/leaver.json
tiercast access revoke leaver
calls=(config config/versions tokens ticket-keys audit sites/{0,1,3}/ledger)
since() { printf '%s\n' "$1" "$version" | sort -CV; }
if since 0.2.0; then
  tiercast priority 2 critical --site 0
  tiercast keys enrol keys agent stolen --sites 0
  tiercast access revoke-certificate stolen
  calls+=(revocations sites/0/priorities)
fi
if since 0.6.0; then
  call "$API/v1/budgets" -d '{"source": "poller", "sequence": 4, "budgets": [{"site": 1, "withdraw": true}]}'
  call "$API/v1/link-readings" -d '{"source": "poller", "sequence": 5, "readings": [{"site": 1, "uplink_kbps": 900000}]}'
  call "$API/v1/link-readings" -d '{"source": "ended", "readings": [{"site": 0, "uplink_kbps": 800000}]}'
  tiercast budget 0 --withdraw --source ended
  # The history is written once a minute.
  at_ms=$(date +%s%3N)
  sleep 130
  for viewer in 1 2 3 4; do
    call "$API/v1/history/viewers/$viewer?at_ms=$at_ms" -o "history/$viewer.json"
  done
  # The answers may tell of the present minute too.
  sleep 130
fi

# Viewers that are killed stay in the ledger. The audit trail follows within 3 s.
kill -KILL $agent "${viewers[@]}"
sleep 5
for path in "${calls[@]}"; do call "$API/v1/$path" --create-dirs -o "answers/$path.json"; done
tiercast backup backup.json
kill -KILL $(jobs -rp)
wait
mkdir -p "$(dirname "$archive")"
rm -f "$archive"
zip -qrXD9 "$archive" keys data tickets answers history backup.json
echo "Wrote $archive"
