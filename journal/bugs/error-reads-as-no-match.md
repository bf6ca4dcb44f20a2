# A failed search read as no match

- **Found by.** A tester, a model that wrote none of the code, suspected it from reading 9887434. A model that also wrote the fix showed it.
- **How it showed.** `! branchyard search 'x('` passed.
- **Cause.** Every failure exited 1.
- **Fix.** They exit 2, as grep's do.
- **Test.** [faults/search/error-reads-as-no-match.sh](../../faults/search/error-reads-as-no-match.sh), which fails without the fix.
