// Package searchtest is a workspace in memory, for tests of searches.
package searchtest

import (
	"context"
	"maps"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/search"
)

// Versions is a search.Source that has every path's entry at each version, with its content. Its scans try nothing themselves.
type Versions []map[string]*pb.Entry

// Add makes the next version, out of files and links.
func (v *Versions) Add(files map[string]*pb.Entry) {
	all := maps.Clone(files)
	for path := range files {
		for dir := keys.Parent(path); dir != ""; dir = keys.Parent(dir) {
			all[dir] = directory
		}
	}
	*v = append(*v, all)
}

var directory = &pb.Entry{Kind: pb.Entry_DIRECTORY}

// File returns the entry of a regular file.
func File(content string) *pb.Entry {
	return &pb.Entry{Kind: pb.Entry_FILE, Mode: agent.ModeFile | 0o644, Size: uint64(len(content)), Content: []byte(content)}
}

// Scan implements search.Source.
func (v Versions) Scan(_ context.Context, version uint64, spec *pb.Search) ([]*pb.ScanReply, error) {
	s, err := search.CompileScan(spec)
	page := &pb.ScanReply{}
	for path, entry := range v[version] {
		if err == nil && path != s.Path && s.Covers(path) {
			page.Untried = append(page.Untried, &pb.Entry{Name: path, Kind: entry.Kind, Mode: entry.Mode, Size: entry.Size, MtimeNs: entry.MtimeNs, Version: entry.Version})
		}
	}
	return []*pb.ScanReply{page}, err
}

// Changed implements search.Source.
func (v Versions) Changed(_ context.Context, from, to uint64, wanted func(string) bool, visit func(search.File) error) error {
	both := maps.Clone(v[from])
	maps.Copy(both, v[to])
	for path := range both {
		if v[from][path] != v[to][path] && wanted(path) {
			if err := visit(search.File{Path: path, Entry: v.at(to, path)}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (v Versions) at(version uint64, path string) *pb.Entry {
	if entry := v[version][path]; entry != nil {
		return entry
	}
	return &pb.Entry{}
}

// Lookup implements search.Source.
func (v Versions) Lookup(_ context.Context, version uint64, paths []string) (entries []*pb.Entry, err error) {
	for _, path := range paths {
		entries = append(entries, v.at(version, path))
	}
	return entries, nil
}

// Read implements search.Source.
func (v Versions) Read(_ context.Context, version uint64, file search.File, length uint64) ([]byte, error) {
	return v[version][file.Path].Content[:length], nil
}

// Worked implements search.Source.
func (Versions) Worked(int, int) {}
