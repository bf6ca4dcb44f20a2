# `rg` ignored an ignore file that is a link

- **Found by.** A tester of searches, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It listed what the real one leaves out.
- **Cause.** The link counted as an empty file.
- **Fix.** Such a search is declined, and goes to the real program.
- **Test.** [faults/search/linked-ignore-file.sh](../../faults/search/linked-ignore-file.sh), which fails at 9887434.
