package tv.tiercast.core.figures;

import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import java.util.List;
import tv.tiercast.core.fit.ViewerFit;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.RefusedDemand;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.plan.Offline;
import tv.tiercast.protocol.figures.AudienceFigures;
import tv.tiercast.protocol.ledger.Refusal;

/** Works out how a site's viewers fare. It looks at every one of them. */
public final class AudienceCount {
    private AudienceCount() {}

    /** The links are packed states, by slot. */
    public static AudienceFigures of(Lineup catalog, Ledger ledger, int[] links, long wallMs) {
        Long2IntLinkedOpenHashMap members = new Long2IntLinkedOpenHashMap();
        int atGoal = 0;
        double scores = 0;
        for (int slot = 0; slot < ledger.size(); slot++) {
            ViewerFit fit = ViewerFit.of(catalog, ledger, slot, links[slot]);
            atGoal += fit.obstacle() == ViewerFit.Obstacle.NONE ? 1 : 0;
            scores += fit.score();
            members.addTo((long) ledger.channel(slot) << Integer.SIZE | ledger.kbps(slot), 1);
        }
        AudienceFigures.Builder figures = AudienceFigures.newBuilder()
                .setViewers(ledger.size())
                .setAtGoal(atGoal)
                .setScoreSum(scores)
                .setNeedKbps(needKbps(catalog, ledger, links, wallMs));
        members.forEach((group, count) -> figures.addChannel((int) (group >>> Integer.SIZE))
                .addKbps((int) group)
                .addMembers(count));
        return figures.build();
    }

    /** A site that denies nobody anything needs what it carries, which spares it a whole plan. */
    private static long needKbps(Lineup catalog, Ledger ledger, int[] links, long wallMs) {
        List<Refusal> refused = RefusedDemand.of(ledger, wallMs);
        return ledger.rationed() == 0 && ledger.parked() == 0 && refused.isEmpty()
                ? ledger.loadKbps()
                : Offline.of(catalog.under(ledger.budget()), ledger, links, refused)
                        .needKbps();
    }
}
