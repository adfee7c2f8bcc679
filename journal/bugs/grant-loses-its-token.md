# `access grant --profile` made a token and then lost it

**Found by** a model.

**How it showed.** With a path that could not be written, the command failed, but the token existed, nobody had it, and its name was taken.

**Cause.** The file was first touched after the call.

**Fix.** The command first makes and deletes a draft beside the file. Writing the profile itself first would destroy an existing one whenever the grant is refused. If the write still fails, as on a full disk, the error says that the token was made and how to revoke it.

**Test.** `AccessIT` gives a folder as the path, and then grants the same name.

**Cost.** None.
