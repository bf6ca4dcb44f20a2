# A refused run could be accepted later

- **Found by.** It was on the list of known bugs, from a reading of the code.
- **How it showed.** In a test of the leader, a late copy started a run after 131,072 other refusals.
- **Cause.** Forgetting refusals was treated otherwise than a change of leader, which forgets them too.
- **Fix.** Both send old calls back once, with a new challenge.
- **Test.** `TestALateCopyStartsNoRunOnceItsRefusalIsForgotten`, which fails without the fix.
