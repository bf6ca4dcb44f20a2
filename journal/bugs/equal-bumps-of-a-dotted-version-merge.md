# Equal bumps of `package.version` merged

- **Who found it.** A tester of merging, a model that wrote none of the code.
- **How it showed.** Two runs raised a dotted version, and one bump was lost.
- **Cause.** Only a key written as `version` counted.
- **Fix.** So does that key when it is dotted, or in an inline table, outside a requirement.
- **Test.** The case "equal bumps of a dotted version" of `TestCases`.
