# New releases were sorted backwards

- **Who found it.** A tester who followed public reports of such merges, a model that wrote none of the code.
- **How it showed.** 1.5.0 landed above 1.6.0 in a file whose oldest entry has a higher number.
- **Cause.** The direction came from the first and last numbers alone, and a number could be the wrong part of a title.
- **Fix.** Most pairs of neighbours decide. Each edit names its direction, and conflicts with one that has another, or whose title shows none.
- **Test.** `TestTwoNewReleasesLandWholeAndInOrder`.
- **Cost.** The two newest entries of 682 Debian changelogs were merged as two new releases. Before, 388 merged, and 101 of those differed from the real file. Now 230 merge, and none differs. The corpus merges as many as before.
