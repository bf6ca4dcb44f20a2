# A branch that could not commit spent the read quota

- **Found by.** A tester of checks, a model that wrote none of the code.
- **How it showed.** A Go step read the whole project, and ended every run `read_quota`. Earlier, a check ahead on a bad change used up a good run's quota.
- **Cause.** Such branches took their options from the run's.
- **Fix.** One function gives them options that share nothing with the run. The Go step's has no quota, since its reads do not count.
- **Test.** The finder's scripts.
