package branch

import (
	"io"
	"slices"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/edit"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/merge"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Effects is what an attempt asks to commit.
type Effects struct {
	Fork  uint64
	Reads []keys.Key
	// Removals come first. Each PUT_FILE has a Body with only its size set, and an entry in Contents.
	Mutations []*pb.Mutation
	Contents  []Content
	// Merged lists the files changed by an edit, and Excused the files whose read a rule excuses.
	Merged, Excused []string
	Ignored         Ignored
	// OwnMailboxes has the first part of each short name that was used for one of the tenant's own mailboxes.
	OwnMailboxes []string
	// LoggedBytes is the size of the paths, edits and values, and FileBytes that of the contents.
	LoggedBytes, FileBytes int64

	// WritePrefixes are the tenant's, as they were when the changes were held against them.
	WritePrefixes []string

	// The files for which Base stands in for File, unless something reads them strictly after all.
	spared map[*entry]bool
	// The files that are left out, unless they replace one.
	scratch map[*entry]bool
}

// Content is the bytes of one written file: Data, or else Source. Data never changes.
// Source is valid until the branch is repaired or closed.
type Content struct {
	Mutation *pb.Mutation
	Data     []byte
	Source   io.ReaderAt
	// Replaced is what the path holds at the fork.
	Replaced *pb.Entry
}

// Seal works out the net effects. The branch then refuses every call until it is repaired.
func (b *Branch) Seal() (*Effects, error) {
	b.sync("")
	defer b.leave()
	if err := b.enter(nil); err != nil {
		return nil, err
	}
	b.endPause()
	if err := b.dropShown(); err != nil {
		return nil, err
	}
	effects, err := b.netEffects(false)
	if err != nil {
		return nil, err
	}
	if err := effects.CheckSize(); err != nil && !b.options.Oversize {
		return nil, err
	}
	b.sealed = effects
	return effects, nil
}

// netEffects works out what the branch would commit. Unfinished work may have files where the tenant may leave none.
func (b *Branch) netEffects(unfinished bool) (*Effects, error) {
	// What is read from here on is the runtime's own business, and takes no quota.
	defer b.liftQuota()()
	checking := b.checking
	defer func() { b.checking = checking }()
	b.checking = false

	s := sealer{Branch: b, unfinished: unfinished, effects: &Effects{Mutations: make([]*pb.Mutation, 0, 4)}}
	// This may read .gitignore files, which adds entries.
	var err error
	if s.scratch, s.effects.Ignored, err = b.findScratch(); err != nil {
		return nil, err
	}
	for again := true; again; again = s.limitMerges(checking) {
		s.effects, s.removals, s.created = &Effects{Mutations: s.effects.Mutations[:0], Ignored: s.effects.Ignored}, nil, nil
		for _, e := range b.entries {
			if err := s.settle(e); err != nil {
				return nil, err
			}
		}
	}
	effects := s.effects
	effects.scratch = s.scratch
	effects.Mutations = append(s.removals, effects.Mutations...)
	for _, m := range b.data.mutations {
		if m.Key != "" && (m.Op != pb.Mutation_ADD_COUNTER || m.Amount != 0) {
			effects.Mutations = append(effects.Mutations, m)
		}
	}
	s.stampEffects()
	s.validateSources()
	s.gatherReads()
	effects.Fork, effects.OwnMailboxes = b.version, b.data.ownNames()
	effects.WritePrefixes = b.rules.Tenant.GetWritePrefixes()
	effects.LoggedBytes += b.space.values
	return effects, nil
}

type sealer struct {
	*Branch
	effects  *Effects
	removals []*pb.Mutation
	scratch  map[*entry]bool
	created  []string

	unfinished bool
}

// settle adds the net effect at one path.
func (s *sealer) settle(e *entry) error {
	switch {
	case !e.changed:
		return s.settleRead(e)
	case e.file != nil && e.file.isSpecial():
		return nil
	case e.file != nil && e.wasFile():
		return s.settleRewrite(e)
	case e.file != nil && !s.scratch[e]:
		s.created = append(s.created, e.path)
		return s.put(e, true)
	case e.wasFile():
		s.removals = append(s.removals, &pb.Mutation{Op: pb.Mutation_DELETE_FILE, Key: e.path})
		return s.account(e.path, 0)
	}
	return nil
}

func (s *sealer) account(path string, logged int) error {
	if !s.unfinished && !s.rules.CanWrite(path) && !s.granted[path] {
		return s.forbid("change", path)
	}
	s.effects.LoggedBytes += int64(len(path) + logged)
	return nil
}

func (s *sealer) spare(e *entry) {
	if s.effects.spared == nil {
		s.effects.spared = map[*entry]bool{}
	}
	s.effects.spared[e] = true
}

func (s *sealer) settleRead(e *entry) error {
	if !s.mayBeExcused(e) {
		return nil
	}
	if e.reliance == excusable && !s.guess(e.path).Tolerate {
		return nil
	}
	match, err := s.match(e.path)
	if match.Tolerate || (e.reliance == served && match.Rule.Kind != merge.None) {
		s.spare(e)
	}
	return err
}

func (s *sealer) settleRewrite(e *entry) error {
	// A rewrite with the same bytes is only a read. An entry that a typed call set to its own value is still set.
	if f := e.file; f.mode == e.base.Mode && (!f.byEntry || e.reliance > served) {
		if same, err := s.sameContent(f, s.originOf(e)); same || err != nil {
			return err
		}
	}
	change, err := s.editOf(e)
	switch {
	case err != nil:
		return err
	case change != nil && len(change.Splices) == 0:
		return nil
	case change != nil:
		s.spare(e)
		s.effects.Merged = append(s.effects.Merged, e.path)
		s.effects.Mutations = append(s.effects.Mutations, &pb.Mutation{Op: pb.Mutation_EDIT_FILE, Key: e.path, Edit: change, RestsOnAll: e.setNames[""]})
		return s.account(e.path, change.SizeVT())
	case e.file.mode == e.base.Mode && e.file.byEntry:
		if same, err := s.sameContent(e.file, s.originOf(e)); same || err != nil {
			return err
		}
	}
	return s.put(e, false)
}

// editOf returns the change to a file as an edit under its rule, or nil if it can only be a replacement.
func (s *sealer) editOf(e *entry) (*pb.Edit, error) {
	f := e.file
	// A replacement can go in a chunk, and an edit cannot.
	if e.replaced || f.isLink() || f.mode != e.base.Mode || s.options.Oversize && s.effects.LoggedBytes > limits.LoggedBytes/2 {
		return nil, nil
	}
	match, err := s.match(e.path)
	if err != nil || match.Rule.Kind == merge.None {
		return nil, err
	}
	if f.edit != nil {
		return f.edit, nil
	}
	if f.draft == nil && f.origin.stored == e.base {
		if f.own.size == 0 || f.own.size > limits.EditSize {
			return nil, nil
		}
		if match.Rule.Kind == merge.Append {
			text := make([]byte, f.own.size)
			if change := edit.Append(e.base.Version, e.base.Size, text); edit.Validate(change) == nil {
				return change, f.own.read(&s.space, text, 0)
			}
			return nil, nil
		}
	}
	if (f.draft == nil || f.draftFor != e) && !s.space.fitsDraft(f.size()+int64(e.base.Size)) {
		return nil, nil
	}
	draft := f.draft
	if draft == nil || f.draftFor != e {
		draft, err = s.draftOf(f)
	}
	if err != nil || !draft.IsUnder(match.Rule) { // the branch has moved past a change of policy since it made that
		return nil, err
	}
	var valid *pb.Edit
	err = s.parseIfItFits(draft.EditCost(), func() {
		if change, err := draft.Edit(e.base.Version); err == nil && edit.Validate(change) == nil {
			valid = change
		}
	})
	return valid, err
}

func (s *sealer) put(e *entry, creates bool) error {
	f := e.file
	m := &pb.Mutation{Key: e.path, Creates: creates, Mode: f.mode, Body: &pb.Body{Size: uint64(f.size())}}
	m.Retypes = !creates && (f.mode^e.base.Mode)&agent.ModeType != 0
	m.RestsOnAll = !creates && len(e.setNames) > 0
	content := Content{Mutation: m, Replaced: e.base}
	if int64(len(f.own.memory)) == f.size() {
		content.Data = f.own.memory
		f.own.lent = true
	} else {
		content.Source = sealedFile{s.Branch, f}
	}
	s.effects.Mutations, s.effects.Contents = append(s.effects.Mutations, m), append(s.effects.Contents, content)
	s.effects.FileBytes += f.size()
	return s.account(e.path, 0)
}

// gatherReads lists the keys to validate.
func (s *sealer) gatherReads() {
	reads := make([]keys.Key, 0, s.readCount+len(s.effects.spared))
	for _, e := range s.entries {
		if s.effects.spared[e] {
			reads = append(reads, keys.Base(e.path))
		}
		if s.effects.spared[e] && e.reliance == excusable || s.excused[e.path] {
			s.effects.Excused = append(s.effects.Excused, e.path)
		}
		if e.reliance == strict || e.reliance != unread && !s.effects.spared[e] {
			reads = append(reads, keys.File(e.path))
		}
		if e.dirRead {
			reads = append(reads, keys.Dir(e.path))
		}
		if e.namesRead {
			reads = append(reads, keys.Names(e.path))
		}
	}
	reads = append(reads, s.otherReads...)
	for _, m := range s.effects.Mutations {
		if m.Op == pb.Mutation_EDIT_FILE {
			reads = appendFirmReads(reads, m)
		}
	}
	// The recorded reads imply these, but the sequencer cannot tell, and asks for them.
	for _, path := range s.created {
		reads = append(reads, keys.Dir(path))
		for ; path != ""; path = keys.Parent(path) {
			reads = append(reads, keys.File(path))
		}
	}
	if len(s.created) > 0 || len(s.effects.spared) > 0 {
		slices.Sort(reads)
		reads = slices.Compact(reads)
	}
	s.effects.Reads = reads
}

// appendFirmReads adds the entries that an edit reads and that no equal fact can excuse. The sequencer's rebase
// judges them in any case. Listing them puts them in the history, where verify can judge them again.
func appendFirmReads(reads []keys.Key, m *pb.Mutation) []keys.Key {
	facts := map[string]bool{}
	for _, splice := range m.Edit.Splices {
		for _, name := range splice.Writes {
			facts[name] = facts[name] || splice.Fact
		}
	}
	for _, splice := range m.Edit.Splices {
		for _, name := range splice.Reads {
			if !splice.Fact && !facts[name] {
				reads = append(reads, keys.Entry(m.Key, name))
			}
		}
	}
	return reads
}
