package tv.tiercast.cli;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LedgerWarmUp;
import tv.tiercast.protocol.ledger.SiteRecord;

/**
 * Does in the background what a process's first storm would otherwise wait for. A class that is first used in a storm
 * is read from its jar on the spot, and sends the compiled methods that mention it back to the interpreter.
 */
public final class WarmStart {
    private static final Logger LOG = LoggerFactory.getLogger(WarmStart.class);
    private static final int LEAST_CORES = 4;
    private static final int CUTS = 300;

    private WarmStart() {}

    /** Loads the modules of these classes, the protocols and the ledger. A small machine has no core to spare for it. */
    public static void begin(Class<?>... modules) {
        begin(() -> {}, modules);
    }

    /** The same, and then a warm-up of the node's own. */
    public static void begin(Runnable ownWarmUp, Class<?>... modules) {
        if (Runtime.getRuntime().availableProcessors() < LEAST_CORES) {
            return;
        }
        beside(() -> {
            List.of(SiteRecord.class, Ledger.class).forEach(WarmStart::loadModuleOf);
            List.of(modules).forEach(WarmStart::loadModuleOf);
            LedgerWarmUp.run(CUTS);
            ownWarmUp.run();
        });
    }

    /** Does, on a thread of its own, what the caller will soon need. */
    public static void beside(Runnable work) {
        Thread thread = new Thread(work, "warm-start");
        thread.setDaemon(true);
        thread.start();
    }

    public static void loadModuleOf(Class<?> anchor) {
        try {
            Path jar = Path.of(
                    anchor.getProtectionDomain().getCodeSource().getLocation().toURI());
            if (Files.isRegularFile(jar)) {
                for (String name : classesIn(jar)) {
                    Class.forName(name, true, anchor.getClassLoader());
                }
            }
        } catch (IOException | URISyntaxException | ClassNotFoundException e) {
            LOG.warn("Could not load the module of {} ahead of time", anchor.getName(), e);
        }
    }

    /** Leaves out protobuf's descriptors, which are large and not on any hot path. */
    private static List<String> classesIn(Path jar) throws IOException {
        try (ZipFile zip = new ZipFile(jar.toFile())) {
            return zip.stream()
                    .map(ZipEntry::getName)
                    .filter(name -> name.endsWith(".class") && !name.endsWith("Proto.class"))
                    .map(name -> name.substring(0, name.lastIndexOf('.')).replace('/', '.'))
                    .toList();
        }
    }
}
