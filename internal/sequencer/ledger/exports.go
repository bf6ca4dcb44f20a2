package ledger

import (
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Exports
//
// Only a version that was exported can have a copy, so the log notes each. That makes no version.
// See journal/importing-an-exported-folder.md.

// rememberedExports is how many are kept. Beyond that, the tenant with the most loses its oldest.
const rememberedExports = 1024

func (t *term) exports(tenant string, request *api.ExportsRequest) *pb.Response {
	if request.Note == nil {
		return &pb.Response{Exports: t.state.exportsOf(request.Path)}
	}
	noted := &pb.NotedExport{Tenant: tenant, Dir: keys.Tree(request.Path), Version: *request.Note, UnixNs: t.now.UnixNano()}
	repeats := func(e *pb.NotedExport) bool { return e.Dir == noted.Dir && e.Version == noted.Version }
	if upgrade.Complete(t.state.config) && !slices.ContainsFunc(t.state.exports, repeats) {
		t.log(&pb.Record{Kind: &pb.Record_Exported{Exported: noted}})
	}
	return &pb.Response{}
}

func (s *State) exportsOf(dir string) (found []*api.Exported) {
	holders := map[keys.Key]bool{keys.Tree(""): true}
	for ; dir != ""; dir = keys.Parent(dir) {
		holders[keys.Tree(dir)] = true
	}
	for _, e := range s.exports {
		if holders[e.Dir] {
			found = append(found, &api.Exported{Version: e.Version, UnixNs: e.UnixNs})
		}
	}
	return found
}

// applyExported changes no item of the list in place, since a snapshot may share it.
func (s *State) applyExported(noted *pb.NotedExport) {
	if s.exports = append(s.exports, noted); len(s.exports) <= rememberedExports {
		return
	}
	counts, most := map[string]int{}, 0
	for _, e := range s.exports {
		counts[e.Tenant]++
		most = max(most, counts[e.Tenant])
	}
	oldest := slices.IndexFunc(s.exports, func(e *pb.NotedExport) bool { return counts[e.Tenant] == most })
	s.exports = slices.Concat(s.exports[:oldest], s.exports[oldest+1:])
}
