# After a restore, an import swallowed an equal change

- **Who found it.** A tester of the operator's tools, a model that wrote none of the code.
- **How it showed.** Two pull requests each raised a count from 5 to 6. With a restore between their imports, both succeeded and the count was 6.
- **Cause.** Any revision passed for a copy of a restored file that had come from git.
- **Fix.** It is a copy only of a noted revision that has the same content, and only if it [stems from each of its commits](../equal-changes-in-an-import.md). The same rule holds under `retain`.
- **On the way.** Looking for notes of the restore's version found none, since a restore puts them back in later commits.
- **Test.** `TestImportsTellAnEqualChangeFromItsCopyAfterARestore`.
