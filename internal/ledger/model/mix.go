package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/branchyard/branchyard/internal/edit"
	"github.com/branchyard/branchyard/internal/keys"
	"github.com/branchyard/branchyard/internal/pb"
	"github.com/branchyard/branchyard/internal/trace"
)

type class int

const (
	ordinary class = iota
	appending
	locking
	long
	wide
	failing
	classes
)

const (
	changelog   = "CHANGELOG"
	lockfile    = "deps.lock"
	entrySize   = 50
	filesPerDir = 20
)

var (
	entryText = make([]byte, entrySize)
	emptyBody = &pb.Body{}
)

// A script is what a run does.
type script struct {
	class           class
	tenant          string
	think           time.Duration
	reads, rewrites []int32 // files
	listed          int32   // a file whose directory is listed
	entry           int     // of the lockfile
	others          []*pb.Mutation
}

// A mix draws scripts. Redraws and the flood have sources of their own, so that one seed gives every policy the same arrivals.
type mix struct {
	settings
	random, redraws *rand.Rand
	floods          *rand.Rand
	paths           []string
	fileKeys        []keys.Key
	read, written   ranking
	entries         int
	tenants         []trace.Tenant
	weights         map[string]int
	lots            []string // each tenant of the mix, as often as its weight
}

// A ranking draws files by a Zipf law.
type ranking struct {
	cumulative []float64
	files      []int
}

func newRanking(random *rand.Rand, files int, skew float64) ranking {
	r, total := ranking{files: random.Perm(files)}, 0.0
	for rank := range files {
		total += math.Pow(float64(rank+1), -skew)
		r.cumulative = append(r.cumulative, total)
	}
	return r
}

func (r ranking) draw(random *rand.Rand) int32 {
	rank, _ := slices.BinarySearch(r.cumulative, random.Float64()*r.cumulative[len(r.cumulative)-1])
	return int32(r.files[rank])
}

func newMix(s settings) *mix {
	m := &mix{settings: s, random: rand.New(rand.NewPCG(s.seed, 1)), redraws: rand.New(rand.NewPCG(s.seed, 2)), entries: int(20_000 * s.scale)}
	m.floods, m.weights = rand.New(rand.NewPCG(s.seed, 3)), map[string]int{}
	for i := range int(2e6 * s.scale / s.crowding) {
		path := fmt.Sprintf("src/%d/%d/%d.txt", i/filesPerDir/100, i/filesPerDir, i)
		m.paths, m.fileKeys = append(m.paths, path), append(m.fileKeys, keys.File(path))
	}
	m.read, m.written = newRanking(m.random, len(m.paths), 0.9), newRanking(m.random, len(m.paths), 0.2)
	for i, weight := range slices.Concat(slices.Repeat([]int{4}, 4), slices.Repeat([]int{2}, 12), slices.Repeat([]int{1}, 24)) {
		tenant := trace.Tenant{ID: "t" + strconv.Itoa(i), Weight: int64(weight)}
		m.weights[tenant.ID] = weight
		m.tenants, m.lots = append(m.tenants, tenant), append(m.lots, slices.Repeat([]string{tenant.ID}, weight)...)
	}
	m.tenants = append(m.tenants, trace.Tenant{ID: floodTenant, Weight: floodWeight})
	return m
}

func (m *mix) next(random *rand.Rand, id string) script {
	seconds := min(60, 3.3*math.Exp(0.8*random.NormFloat64()))
	s, reads := script{tenant: m.lots[random.IntN(len(m.lots))], entry: random.IntN(m.entries)}, 8
	switch lot := random.Float64(); {
	case lot < 0.03:
		s.class = appending
	case lot < 0.06:
		s.class = locking
	case lot < 0.0625:
		s.class = failing
	case lot < 0.065:
		s.class, seconds = failing, 20
	case lot < 0.065+m.wideShare:
		s.class = wide
	case lot < 0.065+m.wideShare+m.longShare:
		s.class, seconds, reads = long, 60, 300
	}
	s.think = time.Duration(seconds * float64(time.Second))
	s.reads = make([]int32, reads)
	for i := range s.reads {
		s.reads[i] = m.read.draw(random)
	}
	s.listed, s.rewrites = s.reads[0], []int32{m.written.draw(random), m.written.draw(random)}
	for s.class == wide && len(s.rewrites) < 800 {
		s.rewrites = append(s.rewrites, random.Int32N(int32(len(m.paths))))
	}
	s.tidy()
	s.others = append(s.others, &pb.Mutation{Op: pb.Mutation_ADD_COUNTER, Key: "runs", Amount: 1})
	if random.Float64() < 0.2 {
		s.others = append(s.others, &pb.Mutation{Op: pb.Mutation_PUT_CONTEXT, Key: "k" + strconv.Itoa(random.IntN(int(1e6*m.scale)))})
	}
	if random.Float64() < 0.1 {
		s.others = append(s.others, &pb.Mutation{Op: pb.Mutation_SEND, Key: s.tenant})
	}
	if random.Float64() < 0.02 {
		dir := keys.Parent(m.paths[random.IntN(len(m.paths))])
		s.others = append(s.others, &pb.Mutation{Op: pb.Mutation_PUT_FILE, Key: dir + "/" + id, Creates: true, Body: emptyBody})
	}
	return s
}

func (m *mix) rate() float64 { return 4000 * m.scale }

// flooding returns a run of the flood, which only counts unless it is to be an ordinary one.
func (m *mix) flooding(id string) script {
	for m.floodThinks {
		if s := m.next(m.floods, id); s.class == ordinary {
			s.tenant = floodTenant
			return s
		}
	}
	return script{tenant: floodTenant, others: []*pb.Mutation{{Op: pb.Mutation_ADD_COUNTER, Key: "flood", Amount: 1}}}
}

func (s *script) tidy() {
	slices.Sort(s.reads)
	slices.Sort(s.rewrites)
	s.reads, s.rewrites = slices.Compact(s.reads), slices.Compact(s.rewrites)
}

// redrawPaths changes a script between attempts.
func (m *mix) redrawPaths(s *script) {
	if s.class != long && !m.redrawAll {
		return
	}
	for i := range s.reads {
		if m.redraws.Float64() < m.redraw {
			s.reads[i] = m.read.draw(m.redraws)
		}
	}
	for i := range s.rewrites {
		if m.redrawAll && m.redraws.Float64() < m.redraw {
			s.rewrites[i] = m.written.draw(m.redraws)
		}
	}
	s.tidy()
}

// earlyKeys returns what a script reads before it thinks.
func (m *mix) earlyKeys(s *script) []keys.Key {
	dir := keys.Parent(m.paths[s.listed])
	read := append(make([]keys.Key, 0, len(s.reads)+len(s.rewrites)+4), keys.Dir(dir), keys.Names(dir))
	for _, file := range s.reads {
		read = append(read, m.fileKeys[file])
	}
	return read
}

// lateKeys returns what a script only reads after it thinks, and what it reads and changes.
func (m *mix) lateKeys(s *script) (read, written []keys.Key) {
	for _, file := range s.rewrites {
		written = append(written, m.fileKeys[file])
	}
	for _, other := range s.others {
		if other.Op == pb.Mutation_PUT_CONTEXT {
			written = append(written, keys.Context(other.Key))
		} else if other.Creates {
			written, read = append(written, keys.File(other.Key)), append(read, keys.Dir(other.Key))
		}
	}
	switch s.class {
	case appending:
		read = append(read, keys.Policy(), keys.Base(changelog))
	case locking:
		read, written = append(read, keys.Policy(), keys.Base(lockfile)), append(written, s.entryKey())
	}
	return read, written
}

func (s *script) entryKey() keys.Key { return keys.Entry(lockfile, strconv.Itoa(s.entry)) }

// mutations returns a script's effects, given the lockfile's version in its snapshot.
func (m *mix) mutations(s *script, lockVersion uint64) []*pb.Mutation {
	mutations := append(make([]*pb.Mutation, 0, len(s.others)+len(s.rewrites)+1), s.others...)
	for _, file := range s.rewrites {
		mutations = append(mutations, &pb.Mutation{Key: m.paths[file], Body: emptyBody})
	}
	switch s.class {
	case appending:
		mutations = append(mutations, &pb.Mutation{Op: pb.Mutation_EDIT_FILE, Key: changelog, Edit: edit.Append(1, 0, entryText)})
	case locking:
		name := []string{strconv.Itoa(s.entry)}
		splice := &pb.Splice{Offset: uint64(s.entry * entrySize), Remove: entrySize, Insert: entryText, Reads: name, Writes: name}
		change := &pb.Edit{BaseVersion: lockVersion, BaseSize: uint64(m.entries * entrySize), Splices: []*pb.Splice{splice}}
		mutations = append(mutations, &pb.Mutation{Op: pb.Mutation_EDIT_FILE, Key: lockfile, Edit: change})
	}
	return mutations
}
