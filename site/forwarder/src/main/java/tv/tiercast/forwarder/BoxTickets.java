package tv.tiercast.forwarder;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.forwarder.plane.BoxScreen;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.ledger.TicketTerm;
import tv.tiercast.protocol.relay.BoxList;
import tv.tiercast.protocol.site.SiteKeys;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.protocol.ticket.Ticket;

/** Makes a ticket for each box in a site's ports table, under the site's newest key. */
public final class BoxTickets {
    /** Far more than a relay can send to. It bounds the time that signing takes from delivery, and the size of the list. */
    static final int MOST_BOXES = 10_000;

    private final int site;
    private final Supplier<List<BoxScreen>> table;
    private final Supplier<ByteString> agentsNote;
    private ByteString readNote = ByteString.EMPTY;
    private @Nullable TicketKey key;
    private List<BoxScreen> listed = List.of();
    private BoxList boxes = BoxList.getDefaultInstance();

    /** @param agentsNote it holds the site's ticket keys */
    public BoxTickets(int site, Supplier<List<BoxScreen>> table, Supplier<ByteString> agentsNote) {
        this.site = site;
        this.table = table;
        this.agentsNote = agentsNote;
    }

    /** Empty while no agent has left a key here. */
    public Optional<BoxList> current() {
        TicketKey before = key;
        if (!agentsNote.get().equals(readNote)) {
            readNote = agentsNote.get();
            key = newestKeyIn(readNote).orElse(key);
        }
        List<BoxScreen> earlier = listed;
        listed = table.get();
        if (key != null && !(Objects.equals(key, before) && listed.equals(earlier))) {
            SiteKey signer = new SiteKey(site, key);
            BoxList.Builder list = BoxList.newBuilder();
            for (BoxScreen box : Iterables.limit(listed, MOST_BOXES)) {
                TicketTerm term = TicketTerm.newBuilder()
                        .setSharesStream(box.address() != 0)
                        .build();
                Ticket ticket = signer.issue(box.viewer(), box.priority(), term, box.port());
                list.addRowsBuilder()
                        .setTicket(ticket.toText())
                        .setDevice(box.device())
                        .setLineKbps(box.lineKbps())
                        .setAddress(box.address());
            }
            boxes = list.build();
        }
        return key == null ? Optional.empty() : Optional.of(boxes);
    }

    private static Optional<TicketKey> newestKeyIn(ByteString note) {
        try {
            return SiteKeys.parseFrom(note).getKeysList().stream()
                    .filter(each -> !each.getSecret().isEmpty())
                    .max(Comparator.comparingInt(TicketKey::getId));
        } catch (InvalidProtocolBufferException e) {
            return Optional.empty(); // the agent finds the same, and writes another
        }
    }
}
