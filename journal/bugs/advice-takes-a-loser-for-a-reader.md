# The dashboard gave advice that was unsafe to follow

- **How it showed.** For `grep -q ^port= f || echo port=$I >> f` it advised `append`, under which five different ports landed. It advised `tolerate` for runs that had lost a claim and written elsewhere. Its snippet dropped the file's `check` and `readers`, and it found no rule for items under a heading of TODO.md.
- **Cause.** A rule lands the *lost* attempt's edit, and the adviser saw only the run's last. Two earlier fixes guessed from that: a warning, and then "a loser that changed nothing is unknown".
- **Fix.** Each conflict now records what the lost attempt did with the file, and a digest of its change. One loser that gave up or wrote something else rules out every rule.
- **Test.** `TestTheDashboardAdvisesNoRuleWhereRunsDependOnEachOther` and `TestFollowingAdviceKeepsAFileRightAndChecked`, in a browser, and the tests beside the adviser.

| considered | why not |
| --- | --- |
| Store the lost edit | A stage to the stores for every conflict, for the sake of a page |
| A digest of lines | The same entry gets a comma in one place of a JSON file and not in another. Words do not change |
| The digest alone | `date >> log` differs each time, and is the plainest case for `append`. So an append by an attempt that never read the content counts as independent |

An attempt that was stopped before it wrote shows nothing. `lines` and `keys` are still offered then, since they conflict where two runs meet. `append` and `changelog` are only named, with their condition. Edits to different lines that depend on each other can so get `lines`.

**What following the advice then showed.** A file named as a changelog was excused from the comparison of the two edits, and four entries got one number. Only manifests and lockfiles are excused now.
Two dependences cannot be seen in a race, so the advice for `append` and `changelog` names them. The kernel asks for a file's size on every open, so `echo $(wc -c < f) >> f` looks like `date >> f`. And a limit on the number of lines shows only once it is reached.
