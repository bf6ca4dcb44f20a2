# Lists stopped early without a word

- **Who found it.** A tester, a model that wrote none of the code.
- **How it showed.** `runs --tenant` was empty once 65,536 versions had landed since that tenant's last run.
- **Cause.** The client asked for one page. Limits on live runs, campaigns and reservations, and `retain`, cut lists short as quietly.
- **Fix.** The client follows the pages, and each list says what it leaves out.
- **Test.** The script of this name, and `TestAListSaysWhatItLeavesOut`.
