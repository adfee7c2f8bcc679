# An interrupted renewal left a folder that no command could mend

**Found by** the `operator` tester, a model.

**How it showed.** After Ctrl-C, `keys renew` and `keys list` failed for good with "key.pem is not the key of cert.pem".

**Cause.** The key was replaced before the certificate had even been signed, and a renewal demanded a matching pair in order to read the old name.

**Fix.** All three files are signed and synced in a draft folder, and then renamed one straight after another. A renewal reads only the certificate, so a repeat mends whatever is left, and `keys list` warns of such a folder. Writers take a lock, since the `upkeep` tester once saw two renewals mix their files.

The tester proposed that a revocation read only the certificate too. With `--keep-newest` that is wrong: after half a renewal the folder's certificate is the stolen one, which would have been spared. That case is refused.

Swapping the whole folder would be atomic only with a native call, and the folder holds other files and may be a running node's.

**Tests.** `KeyFoldersTest.aRenewalMendsHalfARenewalAndUntilThenNoCertificateIsSpared` and `SecretFilesTest.filesThatBelongTogetherAreWrittenAllOrNotAtAll`. The lock has no test.

**Cost.** `keys/` gains the empty file `.keys-lock`.
