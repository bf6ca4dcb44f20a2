# The dashboard gave advice that was unsafe to follow

- **How it showed.** For `grep -q ^port= f || echo port=$I >> f` it advised `append`, under which five different ports landed. It advised `tolerate` for runs that had lost a claim and written elsewhere. Its snippet dropped the file's `check` and `readers`, and it found no rule for items under a heading of TODO.md.
- **Cause.** A rule lands the *lost* attempt's edit, and the adviser saw only the run's last. Two earlier fixes guessed from that: a warning, and then "a loser that changed nothing is unknown".
- **Fix.** Each conflict now records what the lost attempt did with the file, and a digest of its change. One loser that gave up or wrote something else rules out every rule.
- **Test.** `TestTheDashboardAdvisesNoRuleWhereRunsDependOnEachOther` and `TestFollowingAdviceKeepsAFileRightAndChecked`, in a browser, and the tests beside the adviser.

| considered | why not |
| --- | --- |
| Store the lost edit | A stage to the stores for every conflict, for the sake of a page |
| A digest of lines | The same entry gets a comma in one place of a JSON file and not in another. Words do not change |
| Take any append that did not read the content for independent (65739e0), so that `date >> log` gets a rule | A tester's `echo $(wc -c < f) >> f` reads only the size, and duplicates landed. `append` now needs both an equal digest and no read. For timestamps the advice names the rule and its condition, with no lines to paste |

An attempt that was stopped before it wrote shows nothing. `lines` and `keys` are still offered then, since they conflict where two runs meet. `append` and `changelog` are only named, with their condition. Edits to different lines that depend on each other can so get `lines`.

**What following the advice then showed.** A file named as a changelog was excused from the comparison of the two edits, and four entries got one number. Only manifests and lockfiles are excused now.
One dependence cannot be seen in a race: a limit on the size shows only once it is reached. The advice for `append` and `changelog` states that as its condition, and `TestKnownAdviceCannotSeeALimitThatNoRunHasReached` shows it.
