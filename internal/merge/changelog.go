package merge

import "github.com/branchyard/branchyard/internal/pb"

func diffChangelog(before, after string) ([]*pb.Splice, error) { return diffLines(before, after) }
