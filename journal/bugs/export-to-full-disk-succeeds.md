# Commands exited with 0 when their output could not be written

**Found by** the `operator` tester, a model.

**How it showed.** `config export` to a full disk wrote nothing and succeeded. So did `access grant`, whose token is shown only once.

**Cause.** Java's `PrintWriter` and `PrintStream` both swallow errors. Asking the command's writer is not enough, since the stream beneath it has already swallowed the failure.

**Fix.** After every command, one place asks both. The message says that the command was carried out, since a token has been made by then.

**Test.** `MainTest.aCommandWhoseOutputCannotBeWrittenFails`.

**Cost.** A command whose reader closes the pipe early, as `head` may, now exits with 1.
