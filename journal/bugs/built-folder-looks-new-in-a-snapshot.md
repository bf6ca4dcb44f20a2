# A built folder looked new in a snapshot

**Who found it.** A tester of the fixes to times, a model that wrote none of the code.

**How it showed.** A folder was a target of `make`. An agent built it, edited its source and took a snapshot. In a run from that, `make` found nothing to do, and the stale folder landed. No release had this.

**Cause.** It came with [folders' places in the order of files](folder-is-older-than-what-it-outdates.md). Their times were not saved, so loading put each changed one last. That suits only a folder that is a source.

**Fix.** A saved branch has its folders' times, and loads them in one order with its writes. In a snapshot of 0.4, a folder has the attempt's start, as it did there.

**Test.** `faults/mount/built-folder-looks-new-in-a-snapshot.sh`, and the case `snapshot` of `faults/mount/folder-is-older-than-what-it-outdates.sh` for a source.
