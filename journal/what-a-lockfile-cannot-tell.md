# What a lockfile cannot tell

## The problem

Merged lockfiles had no dangling references, and still failed their tools. npm left a production package flagged `dev`.
Cargo had one git repository at two commits. A `go.mod` named a tool whose module was gone, and another did not build
because an upgrade needed a later version of the other side's new module. The oracle had shared the merger's idea of a
lockfile. So the judge is now each real tool, on generated registries and random pairs of its own operations.

| tool | before: merged, and distinct wrong results | now |
| --- | --- | --- |
| Go, 2,280 pairs | 419, 23 | 18, 0 |
| plain pins, 364 pairs before and 2,280 now | 214, 2 | 24, 0 |
| npm, 182 pairs before and 728 now | 46, 1 | 140, 0 |

## What the file does say

- **Flags follow from paths.** A changed entry was excused from reading a dependency if it recorded the same range as
  before. The range says nothing of flags, so the sort of need and the user's flags are now part of what must be the same.
- **Two cut paths.** An edit that dropped a need read one remaining user. That user may be `dev`, or be kept only by a
  cycle. Now both edits write a name for every package below the cut. This is one rule for all flags and formats, and it
  loses two of the real merges that the witness allowed.
- **A new package reads its users**, because an optional peer can be needed before it exists.
- A git repository is claimed by each of its packages, and a workspace member's `version` defines the member.

## What it does not

The hope was that `go.sum` would reveal a clash in `go.mod`, or that two additions were safe. Neither holds: with
pruning, a module's requirement appears in neither file until something imports it. So all requirement changes clash.
Plain `requirements.txt` is the same, while a compiled one has its graph in the `# via` comments.

Cargo lists a package's optional dependencies only while some user's feature turns them on. The generated pairs never hit
that, even with the old rules (831 merges in 1,900 pairs), but a pair made for it fails `--locked`, and is a test.

These clashes are names with one prefix. A rule's `check` removes them from an edit's reads, and leaves them in its
writes, so that an edit with no check still meets them. The policy alone does not waive them: the branch does, when it
knows that it can run the check. The first version waived them in the policy, and imports would have merged unchecked.

On the 286 real cases, of the 186 that git refuses and the 100 that it merges:

| | rescued | kept |
| --- | ---: | ---: |
| before | 47 | 70 |
| with no check | 27 | 47 |
| left to a check | 56 | 75 |

`policy suggest` names no check: in a sandbox that cannot fetch modules, it would abort every change to the file.

## Across two files

An npm override that changes no lockfile clashes with an update that changes no manifest, and no single file shows it.
Validated reads catch that unless the later run edited both. So an edit of that kind makes its run's reads of every
edited manifest and lockfile strict. Merging the generated pairs file by file, as `apply` and imports do, gave one wrong
result of this kind in 116 merges for npm.

## With projects judged whole

That last fault was [mended afterwards](projects-and-large-reverts.md). The figures were then these, from
`go test ./internal/merge -run GeneratedPairs -v -tools … -projects 2 -sides 12 -first-seed 40`.

| tool | merged, of 264 ordered pairs each | refused or changed by the tool |
| --- | ---: | ---: |
| npm, with lockfile versions 3, 2 and 1 | 176, 144, 0 | 0 |
| pnpm 9, Yarn 1 | 169, 8 | 0 |
| Cargo, Go | 90, 8 | 0 |
| uv, its `pip compile`, plain `requirements.txt` | 172, 66, 0 | 0 |
| Composer | 116 | 0 |

The pairs are merged as `apply` merges them, with no check.
The registry has only 14 packages, so many pairs do clash.

On 286 real merges of lockfiles, manifests and changelogs from 14 public projects, these are merged in both orders:

| | of the 186 that git cannot merge | of the 100 that it can |
| --- | ---: | ---: |
| with no check | 30 | 46 |
| left to a check to decide | 56 | 75 |

An independent reader finds no lost edit, repeated key, syntax error or dangling reference in any result. These cases
were used during development. `go test ./internal/merge -run RealMerges -v` prints the reason for each refusal of what
git merges. The cases are not in the repository, and the test is skipped without them.

## Running the comparisons

| against | command | results |
| --- | --- | --- |
| `git merge-file`, on folders that each hold a real merge's `base`, `ours` and `theirs` | `go test ./internal/workspace/merge -run Mined -v -mined 'DIR/*'` | [`lines` gives git's bytes, or conflicts](ambiguous-diffs.md) |
| each format's own tool, which must accept every merge of two random changes without changing a file | `go test ./internal/workspace/merge -run GeneratedPairs -v -tools npm,cargo,uv -projects 2 -sides 12 -first-seed 40` | [how many merge](what-a-lockfile-cannot-tell.md#with-projects-judged-whole) |

The tests run Go, npm and Cargo by default. `-tools` also takes `bun`, `pnpm-catalog`, `gradle`, `yarn-berry`, `bundler` and `poetry`, among others.
