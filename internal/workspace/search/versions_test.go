package search_test

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/search"
	"github.com/branchyard/branchyard/internal/workspace/search/searchtest"
)

func TestASearchForVersionsIsStoredAsOneForTimes(t *testing.T) {
	var versions searchtest.Versions
	for version := range uint64(2) {
		file := searchtest.File("text")
		file.Version, file.MtimeNs = 1+version, 7
		versions.Add(map[string]*pb.Entry{"a": file})
	}
	resultAt := func(query agent.Query, version uint64) *search.Result {
		spec := search.SpecOf(query)
		compiled, err := search.CompileNew(spec, query)
		if err != nil {
			t.Fatal(err)
		}
		result, _, err := search.Run(t.Context(), versions, compiled, spec, version)
		if err != nil {
			t.Fatal(err)
		}
		return result
	}
	result, times := resultAt(agent.Query{Versions: true}, 0), resultAt(agent.Query{Times: true}, 0).Spec
	if !reflect.DeepEqual(result.Spec.Query, times.Query) || !bytes.Equal(result.Spec.Sum, times.Sum) {
		t.Errorf("release 0.4 reads %v, and computes %v", result.Spec, times)
	}
	if later := resultAt(agent.Query{Versions: true}, 1).Spec; later.GetVersions() == result.Spec.GetVersions() {
		t.Error("the stored result is the same after a change that kept the file's time")
	}
	if err := result.Follow(t.Context(), versions, 1); err != nil || result.Differs() != "a" {
		t.Errorf("after that change it differs at %q, with error %v", result.Differs(), err)
	}
}
