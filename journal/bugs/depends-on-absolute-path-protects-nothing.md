# `--depends` with an absolute path protected nothing

- **Who found it.** A tester of the libraries, a model that wrote none of the code.
- **How it showed.** `apply --depends /workspace/api/schema` landed after that file had changed.
- **Cause.** The pattern was taken for `workspace/api/schema`, which matched nothing.
- **Fix.** Patterns of `--depends` and `--reserve` are cleaned as paths are, and may begin with `/workspace`. One that leads out with `..` is refused.
- **Test.** `faults/libraries/depends-on-absolute-path-protects-nothing.sh`, and `TestAPatternMatchesHoweverItIsSpelt` in `branch`.
