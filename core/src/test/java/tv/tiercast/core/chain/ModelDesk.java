package tv.tiercast.core.chain;

import java.util.ArrayList;
import java.util.List;
import tv.tiercast.core.chain.ModelViewer.Request;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.TicketTerm;
import tv.tiercast.protocol.site.SiteRequest;

/** An agent's queue of requests, which gives every final answer that the rules allow. */
final class ModelDesk {
    private record Queued(Request request, SiteRequest message) {}

    private final ModelSite site;
    private final List<Queued> queue = new ArrayList<>();
    private long lastSeq;

    ModelDesk(ModelSite site) {
        this.site = site;
    }

    /** Their viewers keep reporting. */
    List<SiteRequest> after(long seq, long nowMs) {
        return queue.stream()
                .map(Queued::message)
                .filter(message -> message.getSeq() > seq)
                .map(message -> message.toBuilder()
                        .setOldestMeasurementMs(nowMs - site.reportAgeMs)
                        .build())
                .toList();
    }

    /** Viewers ask again, and the new ledger then says what became of their requests. */
    void onOpened() {
        queue.clear();
    }

    void onDelivered(Ledger delivered) {
        queue.removeIf(queued -> queued.message.getSeq() <= delivered.throughSeq());
    }

    /** A request, or its repeat, at an agent that owns the site. */
    void onAsked(Request request, ModelAgent agent, Ledger delivered) {
        long epoch = delivered.owner().getEpoch();
        ModelViewer viewer = request.viewer;
        int slot = delivered.slotOf(viewer.id);
        Queued queued =
                queue.stream().filter(one -> one.request == request).findFirst().orElse(null);
        Refusal refusal = delivered.refusals().of(viewer.id, request.key);
        if (request.epoch > epoch) {
            return;
        }
        if (slot != Ledger.NONE
                ? delivered.requestKey(slot) == request.key
                : delivered.departures().keyOf(viewer.id) == request.key) {
            viewer.hear(delivered);
            site.answer(request, true);
        } else if (refusal != null) {
            site.answer(request, false);
        } else if (agent.surroundings().cutOff() && (queued == null || agent.mayRefuse(queued.message.getSeq()))) {
            queue.remove(queued);
            site.answer(request, false);
        } else if (queued == null && request.epoch != 0 && site.refusesEarlierRequests) {
            site.answer(request, false);
        } else if (queued == null) {
            request.epoch = epoch;
            SiteRequest message = SiteRequest.newBuilder()
                    .setSeq(++lastSeq)
                    .setViewer(viewer.id)
                    .setRequestKey(request.key)
                    .setChannel(request.channel)
                    .setPriority(viewer.priority)
                    .setDevice(viewer.device)
                    .setLink(viewer.link)
                    .build();
            if (site.namesPorts) {
                String port = (viewer.id % 2 == 1 ? "east/" : "west/") + viewer.id;
                message = message.toBuilder()
                        .setTicket(TicketTerm.newBuilder().setPort(port))
                        .build();
            }
            queue.add(new Queued(request, message));
        }
    }
}
