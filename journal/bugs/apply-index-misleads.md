# `git apply --index` failed with a wrong reason

- **Found by.** A tester, a model that wrote none of the code, suspected it from reading 9887434. A model that also wrote the fix showed it.
- **How it showed.** It said that a tracked file was not in the index, and exited 1.
- **Cause.** The throwaway index is empty.
- **Fix.** `--index`, `--cached` and `--3way` exit 128, and say to leave them out.
- **Test.** [faults/git/shim-answers-differ.sh](../../faults/git/shim-answers-differ.sh), which fails without the fix.
