# A new worker's work fails on an old one

- **Who found it.** A tester of the operator's tools, a model that wrote none of the code.
- **How it showed.** During the upgrade, `apply --repair` or `run --from` ended `aborted` on a worker of 0.4. Nothing was lost.
- **Cause.** New workers keep dropped writes in formats that 0.4 refuses, and its gateways place runs anywhere.
- **Fix.** Release 0.5 stored such a body with [a translation](../translating-for-the-last-release.md) until the upgrade was complete. That left out kept changes with two forks. Later releases serve only beside 0.5, which reads both formats, so the translation and its two scripts are gone.
- **Test.** `TestEveryStoredFormOfKeptChangesIsRead`, for the bodies that 0.5 stored.
