package tv.tiercast.api.service;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tv.tiercast.api.model.BudgetList;
import tv.tiercast.api.model.BudgetListRequest;
import tv.tiercast.api.model.ListedBudget;
import tv.tiercast.controller.operator.SiteDeclaration;
import tv.tiercast.controller.query.Query;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.LinkSources;
import tv.tiercast.core.ledger.PlannedBudgets;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.PlannedStart.Stage;
import tv.tiercast.runtime.SiteSet;

/** The budgets that stand or are due, with a line for each call. */
public final class BudgetListing {
    private static final Comparator<ListedBudget> BY_START = Comparator.comparing(
                    (ListedBudget one) -> one.getStage() != Stage.STARTED)
            .thenComparingLong(ListedBudget::getStartsWallMs)
            .thenComparing(ListedBudget::getSource)
            .thenComparing(ListedBudget::getSites)
            .thenComparing(ListedBudget::getLink);

    private record Call(String source, long call, String who, Stage stage) {
        static Call of(SiteDeclaration each) {
            Declaration one = each.getDeclaration();
            return new Call(one.getSource(), one.getCall(), one.getWho(), PlannedBudgets.stageOf(one));
        }
    }

    private BudgetListing() {}

    public static BudgetList of(Backend backend, BudgetListRequest request) {
        SiteIndex index = backend.index();
        Set<Integer> sites = numbers(request.getSites().isEmpty() ? index.all() : index.sites(request.getSites()));
        if (!request.getRegion().isEmpty()) {
            sites.retainAll(numbers(index.region(request.getRegion())));
        }
        Map<Integer, ShardQueries.Answer> answers = new ShardQueries(backend)
                .sweepPatiently(
                        sites.stream().mapToInt(backend::shardOf),
                        page -> Query.newBuilder().setDeclarations(page));
        Set<Integer> unreported = answers.values().stream()
                .flatMap(answer -> answer.reply().getUnreportedList().stream())
                .collect(Collectors.toSet());
        SiteSet unknown = SiteSet.of(sites.stream().mapToInt(site -> site).filter(site -> {
            ShardQueries.Answer answer = answers.get(backend.shardOf(site));
            return answer == null || answer.stale() || unreported.contains(site);
        }));
        Map<Call, List<SiteDeclaration>> calls = answers.values().stream()
                .flatMap(answer -> answer.reply().getDeclarationsList().stream())
                .filter(each -> sites.contains(each.getSite())
                        && !PlannedBudgets.isOver(each.getDeclaration())
                        && !Budgets.isUplink(each.getDeclaration()))
                .collect(Collectors.groupingBy(Call::of));
        return BudgetList.newBuilder()
                .addAllBudgets(calls.values().stream()
                        .map(BudgetListing::line)
                        .sorted(BY_START)
                        .toList())
                .setUnknownSites(unknown.size() == 0 ? "" : unknown.toString())
                .build();
    }

    private static ListedBudget line(List<SiteDeclaration> call) {
        Declaration first = call.get(0).getDeclaration();
        LongSummaryStatistics kbps =
                call.stream().mapToLong(each -> each.getDeclaration().getKbps()).summaryStatistics();
        ListedBudget.Builder line = ListedBudget.newBuilder();
        if (!LinkSources.linkOf(first).isEmpty()) {
            line.setLink(LinkSources.linkOf(first));
        }
        return line.setSource(LinkSources.withoutLink(Budgets.sourceOf(first)))
                .setStage(PlannedBudgets.stageOf(first))
                .setSites(SiteSet.of(call.stream().mapToInt(SiteDeclaration::getSite))
                        .toString())
                .setLeastKbps(kbps.getMin())
                .setMostKbps(kbps.getMax())
                .setStartsWallMs(first.hasStart() ? first.getStart().getWallMs() : first.getMadeWallMs())
                .setExpiresWallMs(first.getExpiresWallMs())
                .setWho(first.getWho())
                .setNote(first.getNote())
                .setMaintenance(first.getMaintenance())
                .setLinkReading(first.getLinkReading())
                .build();
    }

    private static Set<Integer> numbers(Collection<SiteConfig> sites) {
        return sites.stream().map(SiteConfig::getId).collect(Collectors.toCollection(HashSet::new));
    }
}
