# What an agent did after `submit` landed

- **Found by.** A tester of branches, the mount, repairs and checks, a model that wrote none of the code, found it at 9887434.
- **How it showed.** With a check, runs committed an empty file, or none.
- **Cause.** The branch was sealed only once the sandbox had ended, and `submit` returned before that.
- **Fix.** `submit` seals first.
- **Test.** [faults/branch/work-after-submit-lands.sh](../../faults/agents/work-after-submit-lands.sh), which fails at 9887434.
