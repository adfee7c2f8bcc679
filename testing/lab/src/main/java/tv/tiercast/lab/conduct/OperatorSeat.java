package tv.tiercast.lab.conduct;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import tv.tiercast.controller.operator.DeclarationOutcome;
import tv.tiercast.controller.operator.SiteDeclaration;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/** The calls that the lab makes as the operator. Each future completes or fails within seconds, on any thread. */
public interface OperatorSeat {
    /** All the declarations have one source and one sequence. A site left out of the answer is unknown. */
    CompletableFuture<List<DeclarationOutcome>> declare(List<SiteDeclaration> declarations);

    /** The committed ledger. */
    CompletableFuture<SiteSnapshot> ledger(int site);

    /** Each shard's leader, or {@link Leaders#NONE}, as that controller sees it. */
    CompletableFuture<int[]> leaders(int controller);

    /** The true time of day. */
    long wallMs();
}
