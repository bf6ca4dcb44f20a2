# Bun's lockfile, and catalogs

Unrelated additions conflicted in `bun.lock`, in pnpm's catalogs and in Gradle's, so their writers took turns. Each now has a parser for the `keys` rule.
The judge is `TestGeneratedPairs`: the real tool makes random changes to a project, and must then accept every merge of two without changing a file.

## Bun

The first version treated it as npm's lockfile. **That was a wrong guess.** npm leaves a package where it is. Bun lays out the whole tree again, and hoists whichever version it reaches first.

| version | projects | ordered pairs | merged | that Bun 1.5.0 rewrote |
| --- | ---: | ---: | ---: | ---: |
| as for npm | 60 | 7,920 | 24% | 4 |
| a dropped need clashes with any new copy of what it led to | 260 | 34,320 | 20% | 2 |
| **any changed need clashes with any other, at a package with several copies** | 600 | 79,200 | 17% | 0 |

The second covered the failures that we had read, and not their kind: a new need shortens a path just as a dropped one lengthens it.
All runs began at seed 500, so the last 340 projects were fresh. Few pairs merge, since the projects have 14 packages and many changes are overrides.
The cost is that two additions which both lead to a package with two versions conflict. A rule's `check` lifts that.

## Catalogs

| tool | ordered pairs | merged | wrong |
| --- | ---: | ---: | ---: |
| pnpm 10.34.11 | 864 | 439 | 0 |
| Gradle 9.3.1 | 126 | 42 | 0 |

pnpm's lockfile repeats the catalog entries that are used, so the rules for a manifest and its lockfile needed no change.

Gradle judged only that the catalog is valid and that its accessors compile. It resolved nothing. The file cannot tell which aliases the scripts use or whether two upgrades agree,
so only additions merge without a check.

## Left to conflict

`gradle.lockfile` lists versions and no edges, so it cannot show that two additions resolve together as they did apart. We did not run Bazel, so `MODULE.bazel.lock` has no judge.
