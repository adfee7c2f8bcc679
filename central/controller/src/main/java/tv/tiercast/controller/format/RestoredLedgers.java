package tv.tiercast.controller.format;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import tv.tiercast.controller.operator.LastOpener;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SiteDeclaration;
import tv.tiercast.controller.wire.SiteImage;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/** The ledgers that a restored cluster starts with. They hold only the backup's declarations and openers, which the settings have no room for. */
public final class RestoredLedgers {
    private RestoredLedgers() {}

    /** The chunks of each shard's first snapshot. */
    public static List<List<ByteString>> of(Settings backedUp, int shards) {
        List<List<ByteString>> chunks = Stream.<List<ByteString>>generate(ArrayList::new)
                .limit(Math.max(0, shards))
                .toList();
        Map<Integer, SiteSnapshot.Builder> ledgers = new TreeMap<>();
        for (SiteDeclaration each : backedUp.getRestoredDeclarationsList()) {
            ledgers.computeIfAbsent(
                            each.getSite(), site -> SiteSnapshot.newBuilder().setSite(site))
                    .setVersion(1)
                    .getBudgetBuilder()
                    .addDeclarations(each.getDeclaration());
        }
        Map<Integer, SiteImage.Builder> images = new TreeMap<>();
        for (LastOpener each : backedUp.getRestoredOpenersList()) {
            ledgers.putIfAbsent(
                    each.getSite(),
                    SiteSnapshot.newBuilder().setSite(each.getSite()).setVersion(1));
            images.put(each.getSite(), SiteImage.newBuilder().setRestoredOpener(each));
        }
        for (SiteConfig site : backedUp.getConfig().getSitesList()) {
            SiteSnapshot.Builder ledger = ledgers.get(site.getId());
            if (ledger != null && shards > 0) {
                Budget based = Budgets.withBase(ledger.getBudget(), Budgets.baseKbps(site));
                ledger.setBudget(LinkBudgets.withDeclarations(based, based.getDeclarationsList()));
                chunks.get(Integer.remainderUnsigned(site.getId(), shards))
                        .add(images.getOrDefault(site.getId(), SiteImage.newBuilder())
                                .setFormat(Formats.LEDGER_IMAGE)
                                .setLedger(ledger)
                                .setBudgetVersion(ledger.getVersion())
                                .setListsDeclared(true)
                                .build()
                                .toByteString());
            }
        }
        return chunks;
    }
}
