package main

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/branchyard/branchyard/internal/bench/trace"
	"github.com/branchyard/branchyard/internal/workspace/edit"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const perDir = 20

// A run's first draw says what it is. Most are none of these.
const (
	longBelow, wideBelow          = 0.0001, 0.0002
	lockfileAbove, changelogAbove = 0.94, 0.97
)

var (
	tree    = &trace.Tree{Root: "src", PerDir: perDir}
	tenants []string
	byTurn  []int // each tenant as often as its weight
	filler  = make([]byte, 128)
)

func weightOf(tenant int) uint32 {
	switch {
	case tenant < 4:
		return 4
	case tenant < 16:
		return 2
	}
	return 1
}

func init() {
	for i := range 40 {
		tenants = append(tenants, fmt.Sprintf("team-%02d", i))
		byTurn = append(byTurn, slices.Repeat([]int{i}, int(weightOf(i)))...)
	}
}

func (r *run) id() string     { return "b9411-" + strconv.FormatUint(r.number, 10) }
func (r *run) tenant() string { return tenants[byTurn[r.number*2654435761>>8%uint64(len(byTurn))]] }

// class seeds the generator for a run, and returns its first draw.
func (p *player) class(r *run) float64 {
	p.source.Seed(r.number*0x9e3779b97f4a7c15, r.number)
	return p.random.Float64()
}

func (p *player) zipf(skew float64, stride int64) int64 {
	rank := int64(math.Pow(p.random.Float64()*(math.Pow(float64(p.files), 1-skew)-1)+1, 1/(1-skew)))
	return rank * stride % p.files
}

func (p *player) reads(r *run) (read []keys.Key, class float64) {
	count := 8
	if class = p.class(r); class < longBelow {
		count = 300
	}
	read = make([]keys.Key, 0, count+5)
	for i := range count {
		path := tree.Path(p.zipf(0.9, 1_000_003))
		if read = append(read, keys.File(path)); i == 0 {
			read = append(read, keys.Dir(keys.Parent(path)), keys.Names(keys.Parent(path)))
		}
	}
	return read, class
}

// script returns what a run reads, of which the first so many before it thinks, and what it changes.
func (p *player) script(r *run) (read []keys.Key, early int, mutations []*pb.Mutation) {
	read, class := p.reads(r)
	early, now := len(read), time.Now().UnixNano()
	writes := 2
	if class >= longBelow && class < wideBelow {
		writes = 800
	}
	for range writes {
		path := tree.Path(p.zipf(0.2, 7_654_337))
		if key := keys.File(path); !slices.Contains(read[early:], key) {
			delta := make([]byte, 0, 16)
			for _, number := range []uint64{1, r.number % 500_000, 2048, 1, 0, 1, 1, '1'} {
				delta = binary.AppendUvarint(delta, number)
			}
			read = append(read, key)
			mutations = append(mutations, &pb.Mutation{Key: path, Mode: 0o100644, MtimeNs: now, Body: &pb.Body{Size: 2048, Delta: delta, Sha256: filler[:32]}})
		}
	}
	mutations = append(mutations, &pb.Mutation{Op: pb.Mutation_ADD_COUNTER, Key: "landed/" + r.tenant(), Amount: 1})
	if p.random.Float64() < 0.2 {
		key := "note/" + strconv.FormatInt(p.random.Int64N(p.files/2), 10)
		read, mutations = append(read, keys.Context(key)), append(mutations, &pb.Mutation{Op: pb.Mutation_PUT_CONTEXT, Key: key, Value: filler[:18]})
	}
	if p.random.Float64() < 0.1 {
		mutations = append(mutations, &pb.Mutation{Op: pb.Mutation_SEND, Key: tenants[p.random.IntN(len(tenants))], Value: filler[:22]})
	}
	if p.random.Float64() < 0.02 {
		path := tree.Dir(p.random.Int64N(p.files)) + "/" + r.id() + ".txt"
		mutations = append(mutations, &pb.Mutation{Key: path, Creates: true, Mode: 0o100644, MtimeNs: now, Body: &pb.Body{Size: 64, Inline: filler[:64], Sha256: filler[:32]}})
	}
	switch lines := p.files / 100; {
	case class > changelogAbove:
		mutations = append(mutations, &pb.Mutation{Op: pb.Mutation_EDIT_FILE, Key: "CHANGELOG", MtimeNs: now, Edit: edit.Append(1, 0, filler[:60])})
	case class > lockfileAbove:
		line := p.random.Int64N(lines)
		name := []string{"pkg" + strconv.FormatInt(1_000_000+line, 10)}
		splice := &pb.Splice{Offset: uint64(line * 50), Remove: 50, Insert: filler[:50], Reads: name, Writes: name}
		change := &pb.Edit{BaseVersion: max(r.lockfile, 1), BaseSize: uint64(lines * 50), Splices: []*pb.Splice{splice}}
		mutations = append(mutations, &pb.Mutation{Op: pb.Mutation_EDIT_FILE, Key: "deps.lock", MtimeNs: now, Edit: change})
	}
	return read, early, mutations
}
