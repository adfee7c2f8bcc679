package tv.tiercast.controller.query;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.controller.story.FoldedStories;
import tv.tiercast.controller.story.StoryReplay;
import tv.tiercast.controller.story.ViewerHistory;
import tv.tiercast.core.chain.Chain;
import tv.tiercast.core.chain.Rebuild;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LedgerDifference;
import tv.tiercast.core.ledger.RefusedDemand;
import tv.tiercast.core.ledger.ViewerIndex;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.ledger.Change;

/** Finishes a shard's reply on the asker's thread, by rebuilding the sites that it has sent as bytes. */
public final class Replies {
    private Replies() {}

    public static Reply read(ByteString bytes) throws InvalidProtocolBufferException {
        CodedInputStream input = bytes.newCodedInput();
        input.enableAliasing(true); // a site's bytes are dropped once they are rebuilt
        Reply reply = Reply.parser().parseFrom(input);
        if (!reply.getCopy().hasFile() && reply.getViewersCount() == 0) {
            return reply;
        }
        Reply.Builder whole = reply.toBuilder().clearViewers();
        if (reply.getCopy().hasFile()) {
            whole.setCopy(rebuilt(reply.getCopy()));
        }
        reply.getViewersList()
                .forEach(trace -> (trace.hasFile() ? rebuilt(trace) : Optional.of(trace)).ifPresent(whole::addViewers));
        return whole.build();
    }

    private static SiteCopy rebuilt(SiteCopy sent) {
        SiteFile file = sent.getFile();
        Chain chain = new Rebuild(file.getChain()).chain();
        Ledger ledger = file.getAsStored() ? chain.end() : chain.base();
        SiteCopy.Builder copy = sent.toBuilder()
                .clearFile()
                .setLedger(ledger.snapshot())
                .addAllRefused(RefusedDemand.of(ledger, file.getWallMs()));
        ViewerIndex links = linksIn(file);
        for (int slot = 0; slot < ledger.size(); slot++) {
            int link = links.get(ledger.viewer(slot));
            if (file.getLinksAreFresh()) {
                copy.addLinks(link);
            } else {
                copy.addLinks(LinkState.NONE).addOldLinks(link);
            }
        }
        if (ledger.owner().getEpoch() == 0 && ledger.size() == 0) {
            copy.getLedgerBuilder()
                    .setBudget(sent.getDueBudget()); // no other is in force at a site that was never opened
        }
        if (chain.end().version() > ledger.version()) {
            copy.getLedgerBuilder().addAllUnconfirmed(unconfirmed(chain));
        }
        return copy.build();
    }

    /** A move that a later record takes back is listed too, since the site may have delivered only the first of the two. */
    private static Collection<Change> unconfirmed(Chain chain) {
        Map<Long, Change> byViewer = new LinkedHashMap<>();
        LedgerDifference.moves(chain.base(), chain.end()).forEach(move -> byViewer.put(move.getViewer(), move));
        for (ChainStep step : chain.tail()) {
            for (Change change : step.getRecord().getChangesList()) {
                if (LedgerDifference.isMove(chain.base(), change)) {
                    byViewer.computeIfAbsent(
                            change.getViewer(), viewer -> LedgerDifference.backTo(chain.end(), viewer));
                }
            }
        }
        return byViewer.values();
    }

    /** Events above the delivered version are those of the tail. */
    private static Optional<ViewerTrace> rebuilt(ViewerTrace sent) {
        SiteFile file = sent.getFile();
        long viewer = file.getViewer();
        StoryReplay replay = new StoryReplay(FoldedStories.of(file.getStories()));
        Chain chain = new Rebuild(file.getChain(), replay).chain();
        List<ViewerEvent> story = replay.history().story(viewer);
        story.addAll(ViewerHistory.storyIn(Lists.transform(chain.tail(), ChainStep::getRecord), viewer, chain.base()));
        sent.getEventsList().forEach(refusal -> insertByTime(refusal, story));
        Ledger ledger = chain.end().contains(viewer) ? chain.end() : chain.base();
        int slot = ledger.slotOf(viewer);
        ViewerTrace.Builder trace = sent.toBuilder().clearFile().clearEvents().addAllEvents(story);
        if (slot == Ledger.NONE) {
            return story.isEmpty() || file.getOnlyIfAdmitted() ? Optional.empty() : Optional.of(trace.build());
        }
        return Optional.of(trace.setNumber(ledger.number(slot))
                .setLink(file.getLinksAreFresh() ? linksIn(file).get(viewer) : LinkState.NONE)
                .setPlace(LedgerDifference.placeOf(ledger, slot))
                .build());
    }

    private static void insertByTime(ViewerEvent event, List<ViewerEvent> story) {
        int at = story.size();
        while (at > 0 && story.get(at - 1).getWallMs() > event.getWallMs()) {
            at--;
        }
        story.add(at, event);
    }

    private static ViewerIndex linksIn(SiteFile file) {
        ViewerIndex links = new ViewerIndex(file.getLinks().getViewerCount());
        for (int i = 0; i < file.getLinks().getViewerCount(); i++) {
            links.put(file.getLinks().getViewer(i), file.getLinks().getLink(i));
        }
        return links;
    }
}
