// Package rejoinspec checks a model of the rejoin rule (internal/sequencer/consensus/rejoin.go) by visiting every state.
//
// The model is Raft cut down to two terms, in each of which a leader writes one entry. Once, at any moment, one
// voter restarts with any disk that it could have had, an empty one included. The search looks for a term with two
// leaders, and for a leader that lacks a committed entry.
//
// Messages are not queued. A leader's entries may arrive at any later time, even after its death. A response is
// counted when it is given, and the quorum is noticed at any later time. That covers a slow response, since a
// new round discards one in flight just as it does one that was counted.
package rejoinspec

import (
	"cmp"
	"fmt"
	"slices"
)

const (
	maxVoters  = 5
	candidates = 2 // only the first two voters stand
	lastTerm   = 2
)

// Rule says which parts of the rejoin rule are in force.
type Rule struct {
	// Witnesses is how many other voters must testify. With zero, a restarted voter acts at once, as in plain Raft.
	Witnesses int
	TermFloor bool
	LogFloor  bool
	Rounds    bool
}

// log holds a bit for each term whose entry it has. Of two logs, the greater is the more up to date.
type log uint8

func entryOf(term uint8) log { return 1 << (term - 1) }

type role uint8

const (
	follower role = iota
	candidate
	leader
)

// voter is made of bytes, so that states are compact and can be sorted.
type voter struct {
	term uint8
	vote uint8 // one more than the candidate's number
	log  log
	role role
	// Each of these has a bit for each candidate.
	heardBy   uint8 // it has heard this voter's changed stamp
	countedBy uint8 // it has counted this voter's vote or acknowledgement
	// stamp is 1 once the voter is the new life, or has seen it.
	stamp, testified uint8
}

type state struct {
	voters    [maxVoters]voter
	elected   [lastTerm + 1]log // the log of each term's leader
	committed log
	twice     bool // some term had two leaders

	restarted bool
	witnesses uint8
	floorTerm uint8
	floorLog  log
}

type model struct {
	Rule
	size, forgetful int
	visit           func(next state, action string, actor, other int)
}

type step struct {
	from         int32
	actor, other int8
	action       string
}

// Check visits every state of a group in which the voter numbered forgetful restarts.
// It returns how many it visited, and the shortest story that ends badly, if there is one.
// Voters 3 and 4 may swap numbers from one line of the story to the next.
func Check(size, forgetful int, rule Rule) (visited int, story []string) {
	states, steps, seen := []state{{}}, []step{{}}, map[state]struct{}{{}: {}}
	var current int32
	m := model{rule, size, forgetful, func(next state, action string, actor, other int) {
		// Voters that neither stand nor restart are interchangeable.
		slices.SortFunc(next.voters[candidates+1:size], compareVoters)
		if _, ok := seen[next]; !ok {
			seen[next] = struct{}{}
			states, steps = append(states, next), append(steps, step{current, int8(actor), int8(other), action})
		}
	}}
	for ; int(current) < len(states); current++ {
		if problem := states[current].problem(); problem != "" {
			for story = []string{problem}; current != 0; current = steps[current].from {
				story = append(story, fmt.Sprintf(steps[current].action, steps[current].actor, steps[current].other))
			}
			slices.Reverse(story)
			break
		}
		m.explore(states[current])
	}
	return len(states), story
}

func compareVoters(a, b voter) int {
	return cmp.Or(cmp.Compare(a.term, b.term), cmp.Compare(a.vote, b.vote), cmp.Compare(a.log, b.log), cmp.Compare(a.heardBy, b.heardBy),
		cmp.Compare(a.countedBy, b.countedBy), cmp.Compare(a.stamp, b.stamp), cmp.Compare(a.testified, b.testified))
}

func (s *state) problem() string {
	switch {
	case s.twice:
		return "a term has two leaders"
	case s.committed&entryOf(1) != 0 && s.elected[2] == entryOf(2):
		return "a leader lacks a committed entry"
	default:
		return ""
	}
}

func (m model) explore(s state) {
	m.restart(s)
	for v := range m.size {
		m.testify(s, v)
		if m.rejoining(&s, v) {
			continue
		}
		m.accept(s, v)
		for c := range candidates {
			m.vote(s, v, c)
		}
		if v < candidates {
			m.stand(s, v)
			m.conclude(s, v)
		}
	}
}

func (m model) rejoining(s *state, v int) bool {
	return s.restarted && v == m.forgetful && int(s.witnesses) < m.Witnesses
}

// mayBack is the floor.
func (m model) mayBack(s *state, v int, term uint8, candidateLog log) bool {
	return v != m.forgetful || term > s.floorTerm && candidateLog >= s.floorLog
}

func (s *state) discardCount(c int) {
	for v := range s.voters {
		s.voters[v].countedBy &^= 1 << c
	}
}

func (s *state) adopt(v int, term uint8) {
	if term > s.voters[v].term {
		s.voters[v].term, s.voters[v].vote, s.voters[v].role = term, 0, follower
		s.discardCount(v)
	}
}

// hear has candidate c read v's stamp. Seeing the new life changes its own.
func (m model) hear(s *state, c, v int) {
	if !m.Rounds || c == v || s.voters[v].heardBy>>c&1 == s.voters[v].stamp {
		return
	}
	s.voters[v].heardBy |= 1 << c
	s.discardCount(c)
	if v == m.forgetful {
		s.voters[c].stamp = 1
	}
}

// count has c take a response from v. It keeps its own when a round begins, as the real node does.
func (m model) count(s *state, c, v int) {
	m.hear(s, c, v)
	s.voters[v].countedBy |= 1 << c
}

func (m model) stand(s state, c int) {
	self := &s.voters[c]
	for term := self.term + 1; term <= lastTerm; term++ {
		if m.mayBack(&s, c, term, self.log) {
			s.adopt(c, term)
			self.role, self.vote = candidate, uint8(c+1)
			m.visit(s, "voter %d stands in term %d", c, int(term))
		}
	}
}

func (m model) vote(s state, v, c int) {
	asker, self := s.voters[c], &s.voters[v]
	if v == c || asker.role != candidate || self.term > asker.term || !m.mayBack(&s, v, asker.term, asker.log) {
		return
	}
	s.adopt(v, asker.term)
	if self.vote != 0 && self.vote != uint8(c+1) || asker.log < self.log {
		m.visit(s, "voter %d refuses voter %d", v, c)
		return
	}
	self.vote = uint8(c + 1)
	m.visit(s, "voter %d votes for voter %d, who never hears of it", v, c)
	m.count(&s, c, v)
	m.visit(s, "voter %d votes for voter %d", v, c)
}

func (m model) accept(before state, v int) {
	for term := max(before.voters[v].term, 1); term <= lastTerm; term++ {
		s := before
		if s.elected[term] == 0 || s.voters[v].role == leader && s.voters[v].term == term {
			continue
		}
		s.adopt(v, term)
		s.discardCount(v)
		s.voters[v].role, s.voters[v].log = follower, s.elected[term]
		m.visit(s, "voter %d takes the entry of term %d, and is not heard", v, int(term))
		for c := range candidates {
			if s.voters[c].role == leader && s.voters[c].term == term {
				m.count(&s, c, v)
				m.visit(s, "voter %d acknowledges the entry of term %d", v, int(term))
			}
		}
	}
}

// conclude has a candidate win or a leader commit, if it has counted a majority.
func (m model) conclude(s state, c int) {
	count, self := 1, &s.voters[c]
	for _, v := range s.voters {
		count += int(v.countedBy >> c & 1)
	}
	switch {
	case count <= m.size/2:
	case self.role == candidate:
		self.role, self.log = leader, self.log|entryOf(self.term)
		s.twice, s.elected[self.term] = s.elected[self.term] != 0, self.log
		s.discardCount(c)
		m.visit(s, "voter %d leads term %d", c, int(self.term))
	case self.role == leader:
		s.committed |= self.log
		m.visit(s, "voter %d commits the entry of term %d", c, int(self.term))
	}
}

func (m model) restart(before state) {
	if before.restarted {
		return
	}
	old := before.voters[m.forgetful]
	for term := range old.term + 1 {
		for _, disk := range before.elected[:term+1] {
			s := before
			s.restarted = true
			s.voters[m.forgetful] = voter{term: term, log: disk, stamp: 1, countedBy: old.countedBy}
			s.discardCount(m.forgetful)
			m.visit(s, "voter %d restarts with a disk from term %d", m.forgetful, int(term))
		}
	}
}

func (m model) testify(s state, v int) {
	if v == m.forgetful || !m.rejoining(&s, m.forgetful) || s.voters[v].testified == 1 {
		return
	}
	if v < candidates {
		m.hear(&s, v, m.forgetful)
	}
	witness := &s.voters[v]
	witness.stamp, witness.testified = 1, 1
	s.witnesses++
	if m.LogFloor {
		s.floorLog = max(s.floorLog, witness.log)
	}
	if m.TermFloor {
		s.floorTerm = max(s.floorTerm, witness.term)
		s.adopt(m.forgetful, witness.term)
	}
	m.visit(s, "voter %d testifies to voter %d", v, m.forgetful)
}
