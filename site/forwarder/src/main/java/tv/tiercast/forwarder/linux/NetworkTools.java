package tv.tiercast.forwarder.linux;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import tv.tiercast.runtime.OperationFailedException;

/** Runs the system's programs for setting up a network. */
final class NetworkTools {
    private NetworkTools() {}

    /** @param debianPackage the one that has the program */
    static void run(String debianPackage, String input, String... command) {
        try {
            Process tool = new ProcessBuilder(command).redirectErrorStream(true).start();
            try (OutputStream script = tool.getOutputStream()) {
                script.write(input.getBytes(UTF_8));
            }
            String said = new String(tool.getInputStream().readAllBytes(), UTF_8);
            if (tool.onExit().join().exitValue() != 0) {
                throw new OperationFailedException(
                        debianPackage + " refused the forwarder's commands: " + said.strip());
            }
        } catch (IOException e) {
            throw new OperationFailedException(
                    "cannot run " + command[0] + ", of the package " + debianPackage + ": " + e.getMessage(), e);
        }
    }
}
