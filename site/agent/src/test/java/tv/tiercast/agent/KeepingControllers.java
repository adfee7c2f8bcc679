package tv.tiercast.agent;

import java.util.ArrayList;
import java.util.List;
import tv.tiercast.core.chain.ChainKeeper;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.chain.SiteClaim;
import tv.tiercast.protocol.chain.SiteGrant;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.site.Digest;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.LinkStates;
import tv.tiercast.protocol.site.SiteSummary;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.Platform;

/** The same replicas for a site that plans. They keep its chain, and show tests its base and its owner's link states. */
final class KeepingControllers extends ScriptedControllers {
    ChainKeeper keeper = new ChainKeeper(new Ledger(SITE));
    SiteSummary summary = SiteSummary.getDefaultInstance();
    final List<SiteAppend> appends = new ArrayList<>();
    long uplinkKbps = BUDGET_KBPS;

    private long questions;

    KeepingControllers(Platform platform, TicketKey master, List<Address> listen) {
        super(platform, master, listen);
        echoes = true;
    }

    /** Commits an operator's figure, and sends it to every agent. */
    void declare(long kbps) {
        Declaration cut = Declaration.newBuilder()
                .setSource("operator")
                .setSequence(keeper.declared().revision())
                .setKbps(kbps)
                .build();
        keeper.revise(declared -> declared.declare(cut));
        replicaOf.keySet().forEach(link -> send(link, standing()));
    }

    @Override
    void allowFallbacks() {}

    @Override
    long timeToEcho(Link link) {
        return timeOfAgentAt(link);
    }

    @Override
    void onMessage(Link link, FromSite message) {
        Owner granted = keeper.granted();
        boolean owner = message.getClockId() == granted.getClockId();
        if (owner) {
            onOwner(link, message);
        } else if ((message.hasHello() || message.hasSummary()) && !deafToStrangers) {
            send(link, standing().setGranted(granted));
        }
        if (replicaOf.get(link) != leader && !message.getRelay()) {
            return;
        }
        if (message.hasClaim()) {
            claim(link, message, owner);
        }
        if (message.hasAppend()) {
            appends.add(message.getAppend());
            if (settlesRequests) {
                send(
                        link,
                        ToSite.newBuilder()
                                .setReceipt(keeper.append(
                                        message.getAppend(), (step, rows, before) -> log.add(step.getRecord()))));
                ledger = keeper.chain().end();
            }
        }
    }

    private void onOwner(Link link, FromSite message) {
        ownerHeardMs = loop.nowMs();
        keysVersionHeard = message.getKeysVersion();
        if (message.hasHello()) {
            attaches += replicaOf.get(link) == leader ? 1 : 0;
            sendWithKeys(link, standing().setGranted(keeper.granted()), keeper.granted());
        }
        if (message.hasKeyNote()) {
            keyNote = message.getKeyNote().toBuilder()
                    .setEpoch(keeper.granted().getEpoch())
                    .build();
        }
        if (message.hasSummary()) {
            summary = message.getSummary();
            lastDigest = Digest.newBuilder()
                    .setForwarderDown(summary.getForwarderDown())
                    .addAllUntold(summary.getUntoldList())
                    .build();
            missedFallbacks = summary.getMissedCutsList();
            summary.getLocalRefusalsList().forEach(local -> localRefusals.add(local.getRefusal()));
            vitals = summary.getVitalsCount() == 0 ? vitals : summary.getVitalsList();
            send(link, standing().setWantLinkStates(++questions));
        }
        if (message.hasLinkStates()) {
            LinkStates states = message.getLinkStates();
            measurements.accept(
                    message.getClockId(),
                    Digest.newBuilder()
                            .setSeq(states.getId())
                            .setFull(true)
                            .addAllViewer(states.getViewerList())
                            .addAllLink(states.getLinkList())
                            .build());
        }
    }

    private void claim(Link link, FromSite message, boolean owner) {
        attaches++;
        if (!mayReplace(keeper.granted(), message.getAttach()) && !owner) {
            send(link, ToSite.newBuilder().setGranted(keeper.granted()));
            return;
        }
        SiteClaim claim = message.getClaim().toBuilder()
                .setOwner(successorOf(keeper.granted(), message))
                .build();
        SiteGrant grant = keeper.claim(claim, wallMs.getAsLong());
        ownerHeardMs = loop.nowMs();
        sendWithKeys(link, standing().setGrant(grant), grant.getOwner());
        if (!deafToStrangers) {
            replicaOf.keySet().forEach(each -> send(each, ToSite.newBuilder().setGranted(grant.getOwner())));
        }
    }

    private ToSite.Builder standing() {
        ToSite.Builder message =
                ToSite.newBuilder().setDeclared(keeper.declared().message());
        message.getEntryBuilder()
                .setConfigVersion(network.getVersion())
                .getConfigBuilder()
                .setUplinkKbps(uplinkKbps)
                .setTvShare(1);
        return message;
    }
}
