# The dashboard kept old facts, and left others out

- **Found by.** A tester of the dashboard, a model that wrote none of the code, found it in a browser at 9887434.
- **How it showed.** A row with the focus stayed `running`, a banner vanished, the header named the wrong viewer, and queued runs, ignored paths and the limit of `retain` were not shown.
- **Cause.** Only the page's main part was refreshed, a row with the focus was kept whole, and the templates lacked the rest.
- **Fix.** Each is refreshed or shown. An end is given as a time, and the links for `/` and for a name that ends in a space list the right runs.
- **Test.** `TestDashboardKeepsNoOldFacts`, in a browser. It fails on the old pages, where it stops at its first difference.

It does not cover queued runs, those two links or the layout.
