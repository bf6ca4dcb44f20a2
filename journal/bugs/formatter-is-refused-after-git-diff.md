# A formatter was refused after `git diff`

- **Found by.** A tester of the fixes, a model that wrote none of the code.
- **How it showed.** A gate undid a slip of spacing, and the whole run ended `check_failed`. It wrote by `mv` from `/tmp`, `git rebase --whitespace=fix`, `git checkout-index` or `tar`.
- **Cause.** In [the fix for copies](gate-copies-the-base-back.md), any copy counted once git had shown a patch. And one pair of lines that only the base has counted against all that git or `tar` wrote, except for a patch applied forwards.
- **Fix.** After a patch alone, a copy that differs from the run's file only in its spacing is the check's own. Those three writers, and `unzip`, are judged as a forward patch is: they must remove the run's whole change to the file, and add no line.
- **Test.** `TestACheckLandsItsOwnEditsAndNoOtherCommitsFiles`.

A gate that reverses a diff of spacing alone in `/tmp`, and copies the result in, now lands that. One whose formatter undoes a file's whole change of more than spacing, by a copy after `git diff`, is still refused with the changes kept.
