# Every node by hand, with keys that are made offline, as the manual of release 0.5.0 has it. It must go on working.
tar -xzf tiercast-0.8.0.tar.gz
export PATH="$PWD/tiercast-0.8.0/bin:$PATH"
C0=127.0.0.1:7100 C1=127.0.0.1:7110 C2=127.0.0.1:7120
SITE_PORTS=127.0.0.1:7101,127.0.0.1:7111,127.0.0.1:7121
AGENT=127.0.0.1:7500 STANDBY=127.0.0.1:7510 FORWARDER=127.0.0.1:7600
tiercast keys create keys --controller $C0 --controller $C1 --controller $C2
tiercast keys enrol keys forwarder forwarder-1 --sites 0
tiercast keys enrol keys agent agent-1 --sites 0
tiercast keys enrol keys agent agent-2 --sites 0
export TIERCAST_CLUSTER="$PWD/keys/cluster.json"
for n in 0 1 2; do
  tiercast init --keys keys/controller-$n --data data/controller-$n \
    --network tiercast-0.8.0/examples/network/network.yaml
  tiercast controller --keys keys/controller-$n --data data/controller-$n --peer $C0,$C1,$C2 >controller-$n.log 2>&1 &
done
printf 'viewer,port\n1001,line1\n' >ports.csv
tiercast forwarder --keys keys/forwarder-1 --data data/forwarder-1 --listen $FORWARDER \
  --bridge br0 --uplink up0 --ports ports.csv >forwarder.log 2>&1 &
tiercast agent --keys keys/agent-1 --controller $SITE_PORTS --forwarder $FORWARDER --listen $AGENT >agent.log 2>&1 &
tiercast agent --keys keys/agent-2 --controller $SITE_PORTS --forwarder $FORWARDER --listen $STANDBY \
  --role standby >standby.log 2>&1 &
until tiercast site 0 | grep -q ': ok$'; do sleep 1; done
TICKET=$(tiercast ticket 1001 --site 0 --priority premium)
tiercast watch --ticket "$TICKET" --agent $AGENT --standby $STANDBY --channel 2 --for 5
