package tv.tiercast.forwarder;

import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import tv.tiercast.forwarder.plane.DataPlane;
import tv.tiercast.forwarder.plane.Feed;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.protocol.forwarder.SavedCatalog;
import tv.tiercast.protocol.relay.ChannelGuide;
import tv.tiercast.protocol.site.SealedCatalog;
import tv.tiercast.protocol.site.SealedCatalogs;
import tv.tiercast.protocol.ticket.PackageNames;
import tv.tiercast.runtime.Disk;
import tv.tiercast.runtime.Platform;

/** Keeps the agents' catalog through their restarts, for controllers that lose it, and shows the data planes its tiers and the relays its channels. Any thread may call it. */
final class CatalogKeeper {
    private final SideFile file;
    private volatile SavedCatalog saved;
    private volatile Supplier<ListMultimap<Integer, Feed>> tiersByChannel = Suppliers.memoize(this::readTiers);
    private volatile Supplier<ChannelGuide> guide = Suppliers.memoize(this::readGuide);

    CatalogKeeper(Platform platform, Disk disk) {
        file = new SideFile(platform, disk, "catalog");
        saved = parse(file.read());
    }

    /** Returns what is saved, if the agent has not seen it. Only one that has may replace it. */
    synchronized Optional<SavedCatalog> onMessage(SavedCatalog agents) {
        if (!agents.getSealed().isEmpty() && agents.getTag() == saved.getTag()) {
            return Optional.empty(); // the site's other agent was first
        }
        if (agents.getKnownTag() != saved.getTag()) {
            return Optional.of(saved);
        }
        if (!agents.getSealed().isEmpty()) {
            saved = agents.toBuilder().clearKnownTag().build();
            tiersByChannel = Suppliers.memoize(this::readTiers);
            guide = Suppliers.memoize(this::readGuide);
            file.saveSoon(() -> List.of(saved.toByteString().asReadOnlyByteBuffer()));
        }
        return Optional.empty();
    }

    DataPlane.Factory serve(DataPlane.Factory planes) {
        return (site, loop, clockUs) -> {
            DataPlane plane = planes.open(site, loop, clockUs);
            plane.readCatalog(channel -> tiersByChannel.get().get(channel));
            plane.readAllTiers(() -> tiersByChannel.get().values());
            return plane;
        };
    }

    ChannelGuide guide() {
        return guide.get();
    }

    private ChannelGuide readGuide() {
        ChannelGuide.Builder read = ChannelGuide.newBuilder();
        ListMultimap<Integer, String> packages = ArrayListMultimap.create();
        newest().getPackagesList()
                .forEach(each -> each.getChannelsList()
                        .forEach(number -> packages.put(number, PackageNames.of(each.getName()))));
        for (ChannelConfig channel : newest().getChannelsList()) {
            ChannelGuide.Entry.Builder entry = ChannelGuide.Entry.newBuilder()
                    .setName(channel.getName())
                    .addAllPackages(packages.get(channel.getNumber()))
                    .setRadio(channel.getTiersList().stream().allMatch(tier -> tier.getHeight() == 0));
            channel.getTiersList().stream()
                    .sorted(Comparator.comparingInt(TierConfig::getKbps))
                    .forEach(tier -> entry.setTopKbps(tier.getKbps())
                            .setCodec(entry.getCodec().isEmpty() ? tier.getCodec() : entry.getCodec())
                            .setSoundCodec(
                                    entry.getSoundCodec().isEmpty() ? tier.getSoundCodec() : entry.getSoundCodec())
                            .addAddresses(tier.getAddress()));
            read.putChannels(channel.getNumber(), entry.build());
        }
        return read.build();
    }

    private ListMultimap<Integer, Feed> readTiers() {
        ImmutableListMultimap.Builder<Integer, Feed> feeds = ImmutableListMultimap.builder();
        for (ChannelConfig channel : newest().getChannelsList()) {
            channel.getTiersList().stream()
                    .filter(tier -> !tier.getInvented())
                    .forEach(tier -> feeds.put(
                            channel.getNumber(),
                            new Feed(channel.getNumber(), tier.getKbps(), tier.getAddress(), tier.getSource())));
        }
        return feeds.build();
    }

    private NetworkConfig newest() {
        try {
            return SealedCatalogs.parseFrom(saved.getSealed()).getCatalogsList().stream()
                    .map(SealedCatalog::getConfig)
                    .max(Comparator.comparingLong(NetworkConfig::getVersion))
                    .orElse(NetworkConfig.getDefaultInstance());
        } catch (InvalidProtocolBufferException e) {
            return NetworkConfig.getDefaultInstance(); // an agent replaces it
        }
    }

    private static SavedCatalog parse(List<byte[]> chunks) {
        try {
            return chunks.isEmpty() ? SavedCatalog.getDefaultInstance() : SavedCatalog.parseFrom(chunks.get(0));
        } catch (InvalidProtocolBufferException e) {
            return SavedCatalog.getDefaultInstance(); // an agent brings it again
        }
    }
}
