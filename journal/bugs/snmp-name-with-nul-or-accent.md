# An `ifName` with a NUL or an accent was said not to exist

**Found by** the `network` tester, a model.

**How it showed.** The monitor ended with "it has no interface whose ifName is 'eth0'", though the device listed it.

**Cause.** The SNMP library shows a value with any unprintable byte in hexadecimal, and names were compared in that form.

**Fix.** A name is decoded as UTF-8, less any NULs at its end.

**Test.** `SnmpGaugeTest.aNameMayEndInNulOrHaveAnAccent`.
