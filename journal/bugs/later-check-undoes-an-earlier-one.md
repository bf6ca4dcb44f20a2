# A later check undid what an earlier one had passed on

**Who found it.** It was a tester's lead. The model that fixed it showed it first.

**How it showed.** `apply --check 'test -e f'` passed, the required check then removed `f`, and that landed. So it went with edits, modes, new files and context keys.

**Cause.** Only the required check, and the rules' checks of rewritten files, followed a check's changes.

**Fix.** A check's branch notes the names that the check looks at. A search, or a look at the run's commit, counts as all of them.
A check runs again if a later one leaves something at such a name that was not there when it began. An edit of a file that it only wrote does not count.
So a check can cost a second run, and what it appends or sends is then there twice.

**Test.** `TestAnEarlierCheckPassesOnWhatALaterOneLeaves`.

Two simpler rules were rejected on paper. Running every earlier check after any change never ends for two that each write a report.
Comparing names without contents never ends for a generator and a formatter, though the generator has by then passed on what lands.
