package gateway

import (
	"cmp"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// describeRetention leaves keep_versions out under an age, since a client that knows of no ages would take it for the whole setting.
func describeRetention(config *pb.Config, status *api.Status) {
	if seconds := config.GetKeepSeconds(); seconds > 0 {
		status.KeepAge = &api.KeepAge{Seconds: seconds, Versions: config.KeepVersions}
	} else {
		status.KeepVersions = config.GetKeepVersions()
	}
}

// warningsOf has each thing once, though every replica of a file tells of it. The one with least room speaks.
func warningsOf(config *pb.Config, beats map[string]*pb.Heartbeat) (warnings []*api.Warning) {
	for _, n := range config.GetNodes() {
		if !n.Lost {
			warnings = append(warnings, beats[n.Name].GetWarnings()...)
		}
	}
	bySubject := func(a, b *api.Warning) int { return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Name, b.Name)) }
	slices.SortFunc(warnings, func(a, b *api.Warning) int { return cmp.Or(bySubject(a, b), cmp.Compare(a.BytesLeft, b.BytesLeft)) })
	return slices.CompactFunc(warnings, func(a, b *api.Warning) bool { return bySubject(a, b) == 0 })
}
