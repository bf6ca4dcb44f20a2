# `retain` hid a removal from a tenant's `make`

- **Found by.** A tester, a model that wrote none of it, at 26e16fc2.
- **How it showed.** A list was built from a folder, and two of its files were removed. The later one was outside the tenant's read prefixes, and came back after the horizon had passed. The tenant's `make` exited 0 and left the stale list.
- **Cause.** The newest removal stood for the forgotten ones, and its name's next row covered it.
- **Fix.** The stand-in is a row of its own, under the name `.`. The newest removal stays too, since a copy may take its pages from peers of which only some have a stand-in. The next pass then makes one from it.
- **What it costs.** A row for each folder that has had a removal. A tenant's `make` may build once more after a removal that it cannot see.
- **Test.** [faults/times/retain-hides-a-removal-from-make.sh](../../faults/times/retain-hides-a-removal-from-make.sh), which fails at 26e16fc2, and `TestARemovalIsStoodForAfterItsNameIsBack`.
