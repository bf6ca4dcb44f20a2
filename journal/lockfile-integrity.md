# How much of a lockfile may merge

[What a lockfile cannot tell](what-a-lockfile-cannot-tell.md) later tightened these rules.

## The problem

A merge by entry handles 92 of the 186 real cases in which git conflicts, by the corpus's own rough count, and some
of those results refer to packages that are gone. The sequencer cannot check the merged file, since it parses nothing.
So each check has to be stated in advance, as names that an edit reads and writes.

## What was chosen

One comparison of two trees serves every format, the changelog included. A parser only says where entries lie, how they
sort, and which package names they define and refer to. Names leave versions out: with them, two different upgrades
look like one removal and two additions.

The first version merged 36 of the 186, and 55 of the 100 that git merges. These changes, made together, gave 46 and 69:

- A fact that the other side already made is checked only against its own entry.
- A file-wide setting is a name that every change reads, instead of forcing a replacement, so equal changes to it merge.
- An upgraded package does not depend anew on a range that its old version recorded too.
- The project's own package stays one entry when its version changes.
- Two new releases in a changelog are sorted by version, unless they have compare links.

Those counts are for one order. Requiring both, with the bugs below fixed, gave 45. Treating pnpm's overrides per package,
and letting an unlinked "Unreleased" go in beside a release, gave 47 and 70.
All of these were prompted by reading why real cases were refused, so an unseen corpus may do less well.

## What the race tests found

Neither showed on the 286 real cases.

- Two releases that each emptied "Unreleased" in the same way were taken for one fact, and every item appeared under both.
  Removing from a changelog is no longer a fact.
- Two edits left a package with no users. The read that prevents this was attached to a splice that was dropped as a
  duplicate. Such reads now belong to the edit as a whole.

## What was left out

- **go.sum as a union.** It would merge up to 13 more cases, and is what people do. But the first of two commits has already
  removed its lines when the second arrives needing them, and the file does not say who needs what. So removals conflict with
  additions. Runs that only add, as `go get` does, merge.
- **Two runs that add the same new heading.** Merging them means dropping one heading and keeping its items, which a third
  edit can then separate from it. The loser's retry finds the heading and merges.
- **Content hashes.** Poetry and Composer digest the manifest, which no splice can recompute.
- **Equal changes to a `version`.** One real case that git merges is refused for it: two releases that chose one number.
