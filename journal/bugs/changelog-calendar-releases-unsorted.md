# Releases with leading zeros were not sorted

- **Found by.** A tester, a model that wrote none of the code, suspected it from reading 9887434. A model that also wrote the fix showed it.
- **How it showed.** 24.04 could land above 24.07.
- **Cause.** They are not valid semantic versions, so all got one rank.
- **Fix.** The zeros are dropped first.
- **Test.** [faults/rules/changelog-calendar-releases-unsorted.sh](../../faults/merging/changelog-calendar-releases-unsorted.sh), which fails without the fix.
