# A changelog's new subsection left its release

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** A run added "### Python 3.8 is dropped" under "Unreleased" while a rival released. It merged, and landed above every release.

**Cause.** A title with a number or a word such as "dev" is taken for a release, and so a child of the root. An old one had its enclosing release in its key, but a new one depended on nothing.

**Fix.** A release has such titles in its own key, so to add one replaces it, and conflicts with any other change to it. That alone would make any two new releases conflict under the title "Release notes", so a file's own title is left out.

**Cost.** A tester of the fix compared 1,152 merges in 32 shapes of changelog. Two new releases conflicted under a title such as "Release notes for Foo", or under a "Release notes" that follows a badge, so those count as a file's title too. They still conflict under any other title that looks like a release.

**Test.** `faults/rules/changelog-section-leaves-its-release.sh`.
