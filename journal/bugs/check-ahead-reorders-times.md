# A check that was made ahead saw files' times in another order

- **Who found it.** A tester, a model that wrote none of the code, by asking what a record leaves out.
- **How it showed.** One run changed a committed output, and the next broke its source. Ahead, the output was the newer, so `make` built nothing and the check passed. The bad change landed, and the next good run failed its check.
- **Cause.** The others' files were written after the run's own, and not in their own order. A record has no times, so it held.
- **Fix.** A cargo lists its files oldest first, and the run's new content is stamped again after the cargoes.
- **What it leaves.** This was read, and not shown: a cargo has no ages, so a file that lands with its old time, as after `chmod`, looks newer ahead than the trunk and earlier cargoes. Nor does a record notice a commit of the same bytes meanwhile.
- **Test.** The script of this name.
