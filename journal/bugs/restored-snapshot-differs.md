# A restored snapshot lands an ignored file

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** A rival ignored a snapshot's new file. After a refresh the file stayed out in the first cluster, and landed in a restored one.

**Cause.** It is the price of [an earlier fix](restored-snapshot-keeps-half-under-a-new-ignore.md): `oweStaleReads` marks such files as tracked for good.

**Fix.** The mark is saved as one that lasts only until a program is told, and a refresh or a repair takes it away. It stays if a file of the workspace has been moved there meanwhile.

**Test.** `faults/operator/restored-snapshot-differs.sh`. Its branch now reads `.gitignore` first, since the script sometimes passed without the fix.
