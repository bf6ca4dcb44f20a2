# The operator read an old head

- **Found by.** A model that also wrote the fix, following the lead of a tester, a model that wrote none of the code.
- **How it showed.** A group grew from one sequencer to three. With all stopped, the first was started with both its disk and its settings from when it was alone. `cat` with the operator's token gave an old file and exit 0. A lone sequencer's old disk does the same.
- **Cause.** [A log that has gone back](old-lone-sequencer-loses-commits.md) was left open to every read of the operator's, for the sake of `backup`.
- **Fix.** A read that names no version fails and says why. `backup` names one in all of its reads.
- **Test.** [faults/disks/old-lone-sequencer-loses-commits.sh](../../faults/storage/old-lone-sequencer-loses-commits.sh), which fails without the fix.

The lead was that such a disk could elect itself and lose commits. With its current settings it waited for the others. With the old ones it led, and acknowledged nothing.
`status` and `GetHead` still give the operator the log's last version, and `status` says that a store is past it.
