package tv.tiercast.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Model.UsageMessageSpec;
import picocli.CommandLine.ScopeType;
import tv.tiercast.cli.up.StopSignal;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.Release;
import tv.tiercast.runtime.SiteSet;

/** The {@code tiercast} command. Exit status: 0 success, 1 a failed operation, 2 bad input or usage. */
@Command(
        name = "tiercast",
        description = "Puts live-TV viewers in multicast quality tiers, within each site's uplink budget.",
        versionProvider = Main.Version.class,
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        scope = ScopeType.INHERIT)
public final class Main {
    private final UnaryOperator<Platform> adapter;

    private Main(UnaryOperator<Platform> adapter) {
        this.adapter = adapter;
    }

    /** The platform on which a node runs: the real one, unless the lab has wrapped it. */
    public Platform adapt(Platform real) {
        return adapter.apply(real);
    }

    public static void main(String[] args) {
        if (System.getProperty("os.name").equals("Linux")) {
            startProgramsWithoutTheJdksHelper();
            if (args.length > 0 && args[0].equals("up")) {
                StopSignal.heed();
            }
        }
        int status;
        try {
            status = commandLine(UnaryOperator.identity(), args).execute(args);
        } finally {
            StopSignal.release();
        }
        System.exit(status);
    }

    /**
     * Java usually starts programs through a helper among its files, which refuses a running JVM once an update has replaced
     * it. VFORK copies no page tables, but Java 25 deprecates it. See journal/bugs/java-update-stops-restarts.md.
     */
    private static void startProgramsWithoutTheJdksHelper() {
        System.getProperties()
                .putIfAbsent(
                        "jdk.lang.Process.launchMechanism", Runtime.version().feature() < 25 ? "VFORK" : "FORK");
    }

    public static CommandLine commandLine() {
        return commandLine(UnaryOperator.identity());
    }

    /** Picocli takes a tenth of a second to read every command's options, so it is given only the one named, if any. */
    public static CommandLine commandLine(UnaryOperator<Platform> adapter, String... args) {
        List<Class<?>> named = CommandGroups.ALL.stream()
                .filter(type -> args.length > 0 && !type.equals(CommandLine.HelpCommand.class))
                .filter(type -> CommandGroups.nameOf(type).equals(args[0]))
                .toList();
        List<Class<?>> commands = named.isEmpty() ? CommandGroups.ALL : named;
        CommandLine root = new CommandLine(new Main(adapter));
        commands.forEach(root::addSubcommand);
        root.getHelpSectionMap().remove(UsageMessageSpec.SECTION_KEY_COMMAND_LIST_HEADING);
        root.getHelpSectionMap().put(UsageMessageSpec.SECTION_KEY_COMMAND_LIST, CommandGroups::describe);
        return root.setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .registerConverter(Address.class, converter(Address::parse))
                .registerConverter(SiteSet.class, converter(SiteSet::parse))
                .setExecutionStrategy(Main::runAndFlush)
                .setExecutionExceptionHandler((error, command, parsed) -> report(error, command));
    }

    /** Neither a writer nor {@code System.out} throws for a full disk, and each hides the other's failure. */
    private static int runAndFlush(CommandLine.ParseResult parsed) {
        int status = new CommandLine.RunLast().execute(parsed);
        CommandLine command =
                parsed.asCommandLineList().get(parsed.asCommandLineList().size() - 1);
        if (status == 0 && (command.getOut().checkError() || System.out.checkError())) {
            complain(command, "the command was carried out, but its output could not be written");
            return 1;
        }
        return status;
    }

    private static <T> CommandLine.ITypeConverter<T> converter(Function<String, T> parser) {
        return text -> {
            try {
                return parser.apply(text);
            } catch (BadInputException e) {
                throw new CommandLine.TypeConversionException(e.getMessage());
            }
        };
    }

    private static int report(Exception thrown, CommandLine command) throws Exception {
        Exception error = thrown instanceof UncheckedIOException io && io.getCause() != null ? io.getCause() : thrown;
        if (error instanceof NoSuchFileException missing) {
            complain(command, missing.getFile() + ": no such file");
            return 2;
        }
        if (error instanceof BadInputException || error instanceof OperationFailedException) {
            complain(command, String.valueOf(error.getMessage()));
            return error instanceof BadInputException ? 2 : 1;
        }
        if (error instanceof FileSystemException file) {
            complain(command, file.getFile() + ": " + causeOf(file));
            return 1;
        }
        if (error instanceof IOException) {
            complain(command, error.toString());
            return 1;
        }
        throw error;
    }

    /** A message may quote a file, whose control characters must not reach the terminal. */
    private static void complain(CommandLine command, String message) {
        Screen screen = new Screen();
        ("tiercast: " + message).lines().forEach(screen::line);
        command.getErr().print(screen);
        command.getErr().flush();
    }

    private static String causeOf(FileSystemException error) {
        if (error.getReason() != null) {
            return error.getReason();
        }
        return error instanceof AccessDeniedException ? "permission denied" : error.toString();
    }

    static final class Version implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"tiercast " + Release.VERSION};
        }
    }
}
