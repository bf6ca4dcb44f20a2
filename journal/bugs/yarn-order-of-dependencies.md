# Yarn rewrote a merged `package.json`

- **Found by.** A model that also wrote the fix showed it, following the lead of a tester, a model that wrote none of the code.
- **How it showed.** Two added dependencies were put in npm's order, and Yarn 4 sorted them again.
- **Cause.** npm compares names by locale, and Yarn by bytes.
- **Fix.** They are sorted by bytes if `packageManager` names Yarn.
- **Test.** `TestDependenciesSortAsTheProjectsManagerSortsThem`.

Without that field the file cannot tell, and has npm's order.
