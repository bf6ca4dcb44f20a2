# A review landed again under `retain`

- **Who found it.** A tester of the operator's tools, a model that wrote none of the code.
- **How it showed.** Once `retain` or a restore had forgotten an applied run, its review's import landed it again.
- **Cause.** The gateway passed over a run whose kept changes it could not find.
- **Fix.** It refuses, unless `--accept-lost-runs` is given. Keeping the marker's name in the abridged receipt would not do, since the run's other effects are gone too.
- **Test.** "a review of a run that is forgotten" in `TestImportsProveWhatTheyLand`.
