# A set-up step and its check got different settings

- **Found by.** A tester of checks, a model that wrote none of the code.
- **How it showed.** The image was replaced while a step ran. The check ran in the new one, on what was built in the old, and refused a good change.
- **Cause.** Each command took the settings afresh, and only a pass was compared with them, by the leader.
- **Fix.** No command of a check starts once the settings differ from those by which the checks were listed, and a failure under older settings does not count. The checks run again. So they do for a new required check, which had ended the run `forbidden`.
- **Test.** `TestAFailureUnderOlderSettingsIsNoVerdict`.
