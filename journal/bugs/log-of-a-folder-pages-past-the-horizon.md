# A page of a folder's log led to collected history

- **Found by.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** Under `retain`, a full page named a next one that was an error to ask for.
- **Cause.** Only a file's log compared its next version with the horizon.
- **Fix.** Every page does, in the one place that finishes a page.
- **Test.** `TestNoPageLeadsBelowTheKeptHistory`.
