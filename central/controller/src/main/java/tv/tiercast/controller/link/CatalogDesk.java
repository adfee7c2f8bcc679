package tv.tiercast.controller.link;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.protobuf.ByteString;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.node.NodeContext;
import tv.tiercast.protocol.CatalogContents;
import tv.tiercast.protocol.site.CatalogAnswer;
import tv.tiercast.protocol.site.CatalogRequest;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.runtime.Document;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.Loop;

/**
 * Answers agents' requests for catalogs, behind all else on their links. It has a loop of its own, and works each difference out
 * once for all who ask. Any thread may call it.
 */
final class CatalogDesk {
    private static final int KEPT_ANSWERS = 16;

    /** An agent asks for no more than a grant can name. */
    private static final int MOST_REQUESTS_PER_LINK = 16;

    private record Step(Document from, Document to) {}

    private final Loop loop;
    private final NodeContext node;
    private final LoadingCache<Step, byte[]> answers = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(KEPT_ANSWERS)
            .build(CacheLoader.from(step ->
                    CatalogContents.answerWith(step.to, step.from).build().toByteArray()));

    CatalogDesk(Loop loop, NodeContext node) {
        this.loop = loop;
        this.node = node;
    }

    void onRequest(AgentLink agent, CatalogRequest request) {
        if (agent.catalogRequests.incrementAndGet() > MOST_REQUESTS_PER_LINK) {
            agent.drop("it asks for catalogs too often");
            return;
        }
        loop.execute(() -> {
            agent.catalogRequests.decrementAndGet();
            agent.send(answerTo(request, node.fleet()), Link.Precedence.BEHIND);
        });
    }

    private byte[] answerTo(CatalogRequest request, ClusterView fleet) {
        Document base = request.getBase().equals(Document.EMPTY.digest())
                ? Document.EMPTY
                : fleet.catalogWith(request.getBase()).orElse(Document.EMPTY);
        return fleet.catalogWith(request.getDigest())
                .map(wanted -> answers.getUnchecked(new Step(base, wanted)))
                .orElseGet(() -> notKept(request.getDigest()));
    }

    private static byte[] notKept(ByteString digest) {
        return ControllerFrame.newBuilder()
                .setCatalogAnswer(CatalogAnswer.newBuilder().setDigest(digest))
                .build()
                .toByteArray();
    }
}
