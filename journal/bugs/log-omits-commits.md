# `log PATH` left out commits

- **Found by.** A tester of the clients and the API, a model that wrote none of the code, found it at 9887434.
- **How it showed.** A link had taken a directory's name.
- **Cause.** Only the file's versions were followed.
- **Fix.** A name that has ever been a directory is searched as one.
- **Test.** [faults/clients/log-omits-commits.sh](../../faults/commands/log-omits-commits.sh), which fails at 9887434.
